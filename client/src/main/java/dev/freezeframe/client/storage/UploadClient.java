package dev.freezeframe.client.storage;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.storage.UploadResult;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ClusterConnection;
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
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** Saves source files on two machines, sending only the blobs that those lack. */
public final class UploadClient {
  private static final Duration SERVER_WAIT = Duration.ofMinutes(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final int MAX_RETRIES = 8;

  /** From this size on, the blobs pass through followers. */
  private static final long MIN_BULK_BYTES = 32 << 20;

  /** Fewer blobs take less time than the handshakes and the second sync. */
  private static final int MIN_PARALLEL_BLOB_COUNT = 1024;

  /** The leader unpins an upload after ten minutes, and the other parts may take longer. */
  private static final Duration PART_RENEWAL_INTERVAL = Duration.ofMinutes(2);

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
        // A chosen worker may be unable to store blobs. The first retry uses a second fixed key,
        // whose
        // workers keep the sources for later submissions, and the others use random ones.
        String suffix =
            retryCount < 2 ? Integer.toString(retryCount) : UUID.randomUUID().toString();
        return uploadBundle(sources, digestList, directoryHash + "." + suffix, edgeCount);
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
    return sendPlannedBundle(sources, plan, edgeCount);
  }

  /**
   * Uploads {@code entries} to the workers of {@code plan} without a retry, and returns the upload
   * ID.
   */
  public String uploadToWorkers(List<FileEntry> entries, BlobSource blobs, UploadPlan plan)
      throws InterruptedException {
    SourceBundle sources = SourceBundle.create(entries, blobs);
    return sendPlannedBundle(
        sources, plan.toBuilder().addMissing(sources.manifestDigest()).build(), /* edgeCount= */ 0);
  }

  private String sendPlannedBundle(SourceBundle sources, UploadPlan plan, int edgeCount)
      throws InterruptedException {
    boolean isBulk =
        plan.getMissingList().stream().mapToLong(Digest::getSizeBytes).sum() >= MIN_BULK_BYTES;
    if (isBulk || plan.getMissingCount() >= MIN_PARALLEL_BLOB_COUNT) {
      sendParts(sources, plan, isBulk);
      plan = plan.toBuilder().clearMissing().build();
    }
    return sendBundle(sources, plan, edgeCount);
  }

  /** Sends the missing blobs as uploads of their own, which no run refers to and which expire. */
  private void sendParts(SourceBundle sources, UploadPlan plan, boolean isBulk)
      throws InterruptedException {
    List<FileEntry> files =
        IntStream.range(0, plan.getMissingCount())
            .mapToObj(
                index ->
                    FileEntry.newBuilder()
                        .setPath(Integer.toString(index))
                        .setFile(plan.getMissing(index))
                        .build())
            .toList();
    TransferParts.transferInParts(
        files,
        entries -> {
          SourceBundle part = SourceBundle.create(entries, sources);
          UploadPlan partPlan =
              plan.toBuilder()
                  .clearMissing()
                  .addMissing(part.manifestDigest())
                  .addAllMissing(entries.stream().map(FileEntry::getFile).toList())
                  .build();
          if (!isBulk || !trySendToFollower(part, partPlan)) {
            sendBundle(part, partPlan, /* edgeCount= */ 0);
          }
          return part;
        },
        part -> sendBundle(part, plan.toBuilder().clearMissing().build(), /* edgeCount= */ 0),
        PART_RENEWAL_INTERVAL);
  }

  private boolean trySendToFollower(SourceBundle part, UploadPlan plan) {
    return connection
        .getFollowers()
        .tryUpload(
            createCall("/v1/bulk/uploads", plan),
            output -> part.writeFrames(plan.getMissingList(), output));
  }

  private String sendBundle(SourceBundle sources, UploadPlan plan, int edgeCount) {
    ApiCall upload =
        createCall("/v1/uploads", plan)
            .withQuery("edge_count", edgeCount)
            .withServerWait(SERVER_WAIT)
            .withBody(
                MediaTypes.PROTOBUF, output -> sources.writeFrames(plan.getMissingList(), output));
    return connection.send(upload, UploadResult.class).uploadId();
  }

  private static ApiCall createCall(String path, UploadPlan plan) {
    ApiCall call = ApiCall.post(path);
    for (String worker : plan.getWorkersList()) {
      call = call.withQuery("worker", worker);
    }
    return call;
  }
}
