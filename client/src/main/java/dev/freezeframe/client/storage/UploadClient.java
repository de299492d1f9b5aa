package dev.freezeframe.client.storage;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.storage.UploadResult;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.client.ParallelCalls;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.UploadPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;

/** Saves source files on two machines, sending only the blobs that those lack. */
public final class UploadClient {
  private static final Duration SERVER_WAIT = Duration.ofMinutes(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final int MAX_RETRIES = 8;

  /** Every node handles a stream on one thread, and a worker creates a file for each blob. */
  private static final int STREAM_COUNT = 4;

  /** Fewer blobs take less time than the handshakes and the second sync. */
  private static final int MIN_PARALLEL_BLOB_COUNT = 1024;

  private final ClusterConnection connection;

  public UploadClient(ClusterConnection connection) {
    this.connection = connection;
  }

  /**
   * Uploads {@code entries} and returns the upload ID.
   *
   * @param sourceDirectory uploads from the same directory go to the same workers
   */
  public String uploadSources(List<FileEntry> entries, BlobSource blobs, Path sourceDirectory)
      throws IOException, InterruptedException {
    Set<Digest> digests =
        FileTrees.listBlobs(Bundle.newBuilder().addAllEntries(entries).build(), blobs);
    return uploadSources(entries, blobs, digests, sourceDirectory, /* edgeCount= */ 0);
  }

  /**
   * Also announces that {@code edgeCount} Ninja edges are going to mount the directories.
   *
   * @param digests every blob that {@code entries} refer to
   */
  public String uploadSources(
      List<FileEntry> entries,
      BlobSource blobs,
      Set<Digest> digests,
      Path sourceDirectory,
      int edgeCount)
      throws IOException, InterruptedException {
    SourceBundle sources = SourceBundle.create(entries, blobs);
    DigestList digestList =
        DigestList.newBuilder().addDigests(sources.manifestDigest()).addAllDigests(digests).build();
    int directoryHash = sourceDirectory.toAbsolutePath().normalize().toString().hashCode();
    for (int retryCount = 0; ; retryCount++) {
      try {
        // A retry uses another key, because a chosen worker may have a full disk.
        return uploadBundle(sources, digestList, directoryHash + "." + retryCount, edgeCount);
      } catch (ClientException e) {
        if (retryCount == MAX_RETRIES || !e.getError().hasCode(ErrorCode.WORKER_UNAVAILABLE)) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      } catch (UncheckedIOException e) {
        throw new IOException(
            "cannot upload the sources: " + requireNonNull(e.getCause()).getMessage(), e);
      }
    }
  }

  private String uploadBundle(
      SourceBundle sources, DigestList digests, String placementKey, int edgeCount)
      throws IOException, InterruptedException {
    UploadPlan plan =
        UploadPlan.parseFrom(
            connection.send(
                ApiCall.post("/v1/uploads/plan")
                    .withQuery("key", placementKey)
                    .withBody(MediaTypes.PROTOBUF, digests.toByteArray())
                    .withServerWait(SERVER_WAIT)));
    if (plan.getMissingCount() >= MIN_PARALLEL_BLOB_COUNT) {
      sendParts(sources, plan);
      plan = plan.toBuilder().clearMissing().build();
    }
    return sendBundle(sources, plan, edgeCount);
  }

  /** Sends the missing blobs as uploads of their own, which no run refers to and which expire. */
  private void sendParts(SourceBundle sources, UploadPlan plan) throws InterruptedException {
    List<Callable<String>> uploads = new ArrayList<>();
    for (int partIndex = 0; partIndex < STREAM_COUNT; partIndex++) {
      List<FileEntry> entries = new ArrayList<>();
      for (int index = partIndex; index < plan.getMissingCount(); index += STREAM_COUNT) {
        entries.add(
            FileEntry.newBuilder()
                .setPath(Integer.toString(index))
                .setFile(plan.getMissing(index))
                .build());
      }
      SourceBundle part = SourceBundle.create(entries, sources);
      UploadPlan.Builder partPlan =
          plan.toBuilder().clearMissing().addMissing(part.manifestDigest());
      entries.forEach(entry -> partPlan.addMissing(entry.getFile()));
      uploads.add(() -> sendBundle(part, partPlan.build(), /* edgeCount= */ 0));
    }
    for (Future<String> upload : ParallelCalls.runAll(uploads)) {
      if (upload.state() == Future.State.FAILED) {
        throw upload.exceptionNow() instanceof RuntimeException cause
            ? cause
            : new IllegalStateException("a part of the upload failed", upload.exceptionNow());
      }
    }
  }

  private String sendBundle(SourceBundle sources, UploadPlan plan, int edgeCount) {
    ApiCall upload =
        ApiCall.post("/v1/uploads")
            .withQuery("edge_count", edgeCount)
            .withServerWait(SERVER_WAIT)
            .withBody(
                MediaTypes.PROTOBUF, output -> sources.writeFrames(plan.getMissingList(), output));
    for (String worker : plan.getWorkersList()) {
      upload = upload.withQuery("worker", worker);
    }
    return connection.send(upload, UploadResult.class).uploadId();
  }
}
