package dev.freezeframe.bazel;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.UploadPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputUploaderTest {
  private static final String FIRST_KEY = "first";
  private static final int MAX_CALL_COUNT = 10;
  private static final Digest SMALL_BLOB = Digests.computeDigest(ByteString.copyFromUtf8("small"));
  private static final Digest LARGE_BLOB = Digests.computeDigest(ByteString.copyFromUtf8("large"));

  @Test
  void callsThatKeepGettingDifferentWorkersMoveToAnotherKey(@TempDir Path parent)
      throws IOException, InterruptedException {
    try (BlobSpool spool = new BlobSpool(SpoolDirectory.create(parent), 1 << 20)) {
      InputUploader uploader = new NearlyFullStore(spool).uploader;

      assertThat(uploader.findMissingBlobs(List.of(LARGE_BLOB))).isEmpty();

      assertThat(uploader.listHolders(LARGE_BLOB)).containsExactly("worker-1", "worker-3");
      assertThat(uploader.listHolders(SMALL_BLOB)).containsExactly("worker-1", "worker-3");
    }
  }

  /**
   * The first key selects worker-2, which has space only for the small blob. A call for that blob
   * overtakes each call for the large one.
   */
  private static final class NearlyFullStore implements InputStore {
    final InputUploader uploader;
    private int largeCallCount;

    NearlyFullStore(BlobSpool spool) {
      uploader = new InputUploader(this, spool, FIRST_KEY);
    }

    @Override
    public UploadPlan stageBlobs(String placementKey, List<Digest> digests) throws IOException {
      boolean isLarge = digests.contains(LARGE_BLOB);
      if (isLarge) {
        largeCallCount++;
        assertThat(largeCallCount).as("calls for the large blob").isLessThan(MAX_CALL_COUNT);
        try {
          uploader.findMissingBlobs(List.of(SMALL_BLOB));
        } catch (InterruptedException e) {
          throw new AssertionError(e);
        }
      }
      return UploadPlan.newBuilder()
          .addWorkers("worker-1")
          .addWorkers(placementKey.equals(FIRST_KEY) && !isLarge ? "worker-2" : "worker-3")
          .build();
    }

    @Override
    public String uploadEntries(List<FileEntry> entries, BlobSource blobs, UploadPlan plan) {
      throw new AssertionError("unexpected upload of " + entries);
    }
  }
}
