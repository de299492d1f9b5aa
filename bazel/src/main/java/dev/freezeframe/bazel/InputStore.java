package dev.freezeframe.bazel;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.UploadPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/** The calls with which {@link InputUploader} saves inputs on the workers. */
interface InputStore {
  /**
   * Returns two workers that have fetched the outputs among {@code digests}, and what they lack.
   */
  UploadPlan stageBlobs(String placementKey, List<Digest> digests) throws IOException;

  /** Returns the upload ID. */
  String uploadEntries(List<FileEntry> entries, BlobSource blobs, UploadPlan plan)
      throws IOException, InterruptedException;

  /** Calls the HTTP API. */
  record Remote(ClusterConnection connection) implements InputStore {
    private static final Duration SERVER_WAIT = Duration.ofMinutes(10);

    @Override
    public UploadPlan stageBlobs(String placementKey, List<Digest> digests) throws IOException {
      return UploadPlan.parseFrom(
          connection.send(
              ApiCall.post("/v1/blobs/stage")
                  .withQuery("key", placementKey)
                  .withServerWait(SERVER_WAIT)
                  .withBody(
                      MediaTypes.PROTOBUF,
                      DigestList.newBuilder().addAllDigests(digests).build().toByteArray())));
    }

    @Override
    public String uploadEntries(List<FileEntry> entries, BlobSource blobs, UploadPlan plan)
        throws IOException, InterruptedException {
      try {
        return new UploadClient(connection).uploadToWorkers(entries, blobs, plan);
      } catch (UncheckedIOException e) {
        throw requireNonNull(e.getCause());
      }
    }
  }
}
