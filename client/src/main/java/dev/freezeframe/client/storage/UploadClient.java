package dev.freezeframe.client.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.storage.UploadResult;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.protocol.UploadPlan;
import dev.freezeframe.protocol.files.BlobFrames;
import dev.freezeframe.protocol.files.BlobSource;
import dev.freezeframe.protocol.files.Digests;
import dev.freezeframe.protocol.files.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Saves source files on two machines, sending only the blobs that those lack. */
public final class UploadClient {
  private static final Duration SERVER_WAIT = Duration.ofMinutes(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final int MAX_RETRIES = 8;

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
    ByteString manifest =
        Directory.newBuilder()
            .addAllEntries(
                entries.stream()
                    .distinct()
                    .sorted(Comparator.comparing(FileEntry::getPath))
                    .toList())
            .build()
            .toByteString();
    Digest manifestDigest = Digests.computeDigest(manifest);
    BlobSource allBlobs =
        (digest, output) -> {
          if (digest.equals(manifestDigest)) {
            manifest.writeTo(output);
          } else {
            blobs.copyBlob(digest, output);
          }
        };
    Bundle bundle =
        Bundle.newBuilder().addEntries(FileEntry.newBuilder().setDirectory(manifestDigest)).build();
    int directoryHash = sourceDirectory.toAbsolutePath().normalize().toString().hashCode();
    for (int retryCount = 0; ; retryCount++) {
      try {
        // A retry uses another key, because a chosen worker may have a full disk.
        return uploadBundle(bundle, allBlobs, directoryHash + "." + retryCount);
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

  private String uploadBundle(Bundle bundle, BlobSource blobs, String placementKey)
      throws IOException {
    DigestList digests =
        DigestList.newBuilder().addAllDigests(FileTrees.listBlobs(bundle, blobs)).build();
    UploadPlan plan =
        UploadPlan.parseFrom(
            connection.send(
                ApiCall.post("/v1/uploads/plan")
                    .withQuery("key", placementKey)
                    .withBody(MediaTypes.PROTOBUF, digests.toByteArray())
                    .withServerWait(SERVER_WAIT)));
    ApiCall upload =
        ApiCall.post("/v1/uploads")
            .withServerWait(SERVER_WAIT)
            .withBody(
                MediaTypes.PROTOBUF,
                output -> {
                  for (Digest digest : plan.getMissingList()) {
                    BlobFrames.writeBlob(digest, blobs, output);
                  }
                  PutFrame.newBuilder().setPin(bundle).build().writeDelimitedTo(output);
                });
    for (String worker : plan.getWorkersList()) {
      upload = upload.withQuery("worker", worker);
    }
    return connection.send(upload, UploadResult.class).uploadId();
  }
}
