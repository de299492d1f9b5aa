package dev.freezeframe.coordinator.storage;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.reuse.SharedTableCache;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Locates and reads the copies of bundles. */
final class Holders {
  /** An operation that any holder can serve. */
  interface HolderCall<T> {
    T callHolder(WorkerAddress holder) throws IOException;
  }

  private static final SharedTableCache SHARED_TABLES = new SharedTableCache();

  private Holders() {}

  /** Returns the holders that are not fenced or, if all are, those. */
  static List<WorkerAddress> resolveAddresses(
      List<Incarnation> holders, Map<WorkerId, WorkerState> workers) {
    List<WorkerAddress> live = new ArrayList<>();
    List<WorkerAddress> fenced = new ArrayList<>();
    for (Incarnation holder : holders) {
      WorkerState worker = workers.get(WorkerId.of(holder));
      if (worker != null) {
        (worker.getFenced() ? fenced : live).add(worker.getRegistration().getAddress());
      }
    }
    return live.isEmpty() ? fenced : live;
  }

  /**
   * Returns the first successful result. Otherwise the exception names {@code subject} and each
   * failure.
   */
  static <T> T callAnyHolder(
      StorageClient client, List<WorkerAddress> holders, String subject, HolderCall<T> call) {
    List<String> failures = new ArrayList<>();
    for (WorkerAddress holder : client.sortByHealth(holders)) {
      try {
        return call.callHolder(holder);
      } catch (IOException e) {
        failures.add(
            e instanceof RpcException error && error.getCode() == RpcErrorCode.UNAVAILABLE
                ? holder.getWorker() + " is unreachable"
                : holder.getWorker() + ": " + e.getMessage());
      }
    }
    throw new ApiException(
        ErrorCode.WORKER_UNAVAILABLE,
        "cannot read %s (%s)"
            .formatted(
                subject, failures.isEmpty() ? "every copy is lost" : String.join("; ", failures)));
  }

  /** Returns a source of blobs that are small enough to hold in memory. */
  static BlobSource createBlobSource(
      StorageClient client, List<WorkerAddress> holders, String subject) {
    return (digest, output) -> readContent(client, holders, subject, digest).writeTo(output);
  }

  /** Returns a reader that fails with an {@link IOException} if no holder answers. */
  static BundleReader createBundleReader(StorageClient client, Map<WorkerId, WorkerState> workers) {
    BundleReader reader =
        saved ->
            (digest, output) -> {
              List<WorkerAddress> holders = resolveAddresses(saved.getHoldersList(), workers);
              try {
                readContent(client, holders, "bundle " + saved.getBundle().getId(), digest)
                    .writeTo(output);
              } catch (ApiException e) {
                throw new IOException(e.getMessage(), e);
              }
            };
    return SHARED_TABLES.decorateReader(reader);
  }

  static ByteString readContent(
      StorageClient client, List<WorkerAddress> holders, String subject, Digest digest) {
    return callAnyHolder(
        client,
        holders,
        subject,
        holder -> {
          ByteString.Output content = ByteString.newOutput();
          client.copyBlob(holder, digest, content);
          return content.toByteString();
        });
  }
}
