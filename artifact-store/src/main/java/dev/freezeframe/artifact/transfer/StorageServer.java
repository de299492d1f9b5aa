package dev.freezeframe.artifact.transfer;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.BundleIdList;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PrefetchRequest;
import dev.freezeframe.protocol.ReplicationRequest;
import dev.freezeframe.protocol.StorageStatus;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.RpcStream;
import dev.freezeframe.transport.rpc.StreamMethod;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Serves a worker's blobs and pins to other nodes. */
public final class StorageServer {

  private final BlobStore store;
  private final PinnedBundles pins;
  private final BlobFetcher fetcher;
  private final BlobSender sender;
  private final AtomicInteger largeUploadCount = new AtomicInteger();
  private volatile int withheldCpuPercent;

  /** Computes the last reply of a stream. */
  @FunctionalInterface
  public interface ReplyHandler<Q> {
    MessageLite computeReply(Q request, RpcStream stream) throws IOException, InterruptedException;
  }

  /** While {@code isBusy} holds, the worker forwards no large blobs between other workers. */
  public StorageServer(
      BlobStore store, PinnedBundles pins, BlobFetcher fetcher, BooleanSupplier isBusy) {
    this.store = store;
    this.pins = pins;
    this.fetcher = fetcher;
    this.sender = new BlobSender(store, fetcher, isBusy);
  }

  public void setWithheldCpuPercent(int percent) {
    withheldCpuPercent = percent;
  }

  public void registerMethods(RpcServer server) {
    server.registerStream(
        StorageMethods.GET_BLOBS, (_, request, stream) -> sender.sendBlobs(request, stream));
    server.registerStream(
        StorageMethods.GET_RANGES, (_, request, stream) -> sender.sendRanges(request, stream));
    server.registerMethod(
        StorageMethods.PING,
        (_, _) ->
            StorageStatus.newBuilder()
                .setAvailableBytes(store.getSpace().getAvailableBytes())
                .setHeadroomBytes(store.getSpace().getHeadroomBytes())
                .setIncomingBytes(store.getSpace().getIncomingBytes())
                .setWithheldCpuPercent(withheldCpuPercent)
                .build());
    registerHandler(
        server,
        StorageMethods.PUT_BLOBS,
        (request, stream) ->
            new BundleReceiver(store, fetcher.getClient(), request, stream, largeUploadCount)
                .receiveBundle(pins));
    registerHandler(server, StorageMethods.PREFETCH, (request, _) -> prefetchInputs(request));
    registerHandler(
        server, StorageMethods.FIND_MISSING, (request, _) -> findMissing(request.getDigestsList()));
    registerHandler(server, StorageMethods.REPLICATE, (request, _) -> replicateBundle(request));
    registerHandler(server, StorageMethods.SHARE_PINS, (request, _) -> pins.sharePins(request));
    registerHandler(server, StorageMethods.LIST_PINS, (_, _) -> pins.getInventory());
    registerHandler(server, StorageMethods.CHECK_PINS, (request, _) -> checkPins(request));
    registerHandler(
        server,
        StorageMethods.UNPIN,
        (garbage, _) -> {
          pins.unpinBundles(garbage);
          return Empty.getDefaultInstance();
        });
  }

  /** Registers a method with one reply. A storage failure reaches the caller with its message. */
  public static <Q extends MessageLite> void registerHandler(
      RpcServer server, StreamMethod<Q> method, ReplyHandler<Q> handler) {
    server.registerStream(
        method,
        (_, request, stream) -> {
          try {
            handler.computeReply(request, stream).writeDelimitedTo(stream.getOutputStream());
          } catch (IOException e) {
            throw e instanceof RpcException
                ? e
                : new RpcException(
                    RpcErrorCode.FAILED_PRECONDITION, String.valueOf(e.getMessage()), e);
          }
        });
  }

  private Empty prefetchInputs(PrefetchRequest request) throws IOException, InterruptedException {
    Map<Digest, List<WorkerAddress>> holdersByBlob = new LinkedHashMap<>();
    for (InputHandle input : request.getInputsList()) {
      holdersByBlob.put(
          input.getEntry().getFile(),
          input.getHoldersList().stream().map(request::getWorkers).toList());
    }
    long sizeBytes = FetchBatch.sumSizes(holdersByBlob.keySet());
    if (store.getSpace().getAvailableBytes() - sizeBytes < store.getSpace().getHeadroomBytes()) {
      throw new IOException("a prefetch of " + sizeBytes + " bytes would use the disk's headroom");
    }
    if (request.getEarlierBytes() + sizeBytes > store.getSpace().getCacheCapacityBytes()) {
      throw new IOException(
          "a prefetch of %d bytes after %d would exceed the disk quota"
              .formatted(sizeBytes, request.getEarlierBytes()));
    }
    try (Reservation reservation = store.createReservation()) {
      fetcher.fetchBlobs(holdersByBlob, reservation);
    }
    return Empty.getDefaultInstance();
  }

  private DigestList findMissing(Collection<Digest> digests) throws IOException {
    DigestList.Builder missing = DigestList.newBuilder();
    for (Digest digest : digests) {
      if (!store.verifyBlob(digest)) {
        missing.addDigests(digest);
      }
    }
    return missing.build();
  }

  private PinInventory checkPins(BundleIdList request) throws IOException {
    Set<String> bundleIds = new HashSet<>(request.getBundleIdsList());
    for (Bundle bundle : request.getExpectedBundlesList()) {
      // A pin of a directory includes its descendants, so the roots decide.
      Set<Digest> roots = new HashSet<>(bundle.getBlobsList());
      bundle.getEntriesList().forEach(entry -> FileTrees.findBlob(entry).ifPresent(roots::add));
      pins.listBlobs(bundle.getId()).forEach(roots::remove);
      if (!roots.isEmpty()) {
        bundleIds.remove(bundle.getId());
      }
    }
    return pins.checkPins(List.copyOf(bundleIds));
  }

  private Incarnation replicateBundle(ReplicationRequest request)
      throws IOException, InterruptedException {
    Bundle bundle = request.getBundle();
    List<RemoteTree> trees =
        Stream.concat(
                bundle.getEntriesList().stream(),
                bundle.getBlobsList().stream()
                    .map(blob -> FileEntry.newBuilder().setFile(blob).build()))
            .map(entry -> new RemoteTree(entry, request.getSourcesList()))
            .toList();
    try (Reservation reservation = store.createReservation()) {
      fetcher.fetchTrees(trees, reservation);
      // Blobs that were already here may be corrupt, and a receipt must not vouch for those.
      if (findMissing(FileTrees.listBlobs(bundle, store)).getDigestsCount() > 0) {
        fetcher.fetchTrees(trees, reservation);
      }
      return pins.pinBundle(bundle);
    }
  }
}
