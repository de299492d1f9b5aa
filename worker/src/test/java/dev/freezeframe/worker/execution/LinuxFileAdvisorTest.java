package dev.freezeframe.worker.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.protocol.Digest;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinuxFileAdvisorTest {
  private static final int BLOB_BYTES = 40 * 1024;

  @TempDir private Path directory;

  @Test
  void evictingSmallBlobsFreesTheirBlocksAndSparesTheirNeighbor() throws Exception {
    BlobStore store = BlobStore.open(directory, /* quotaBytes= */ 0, new LinuxFileAdvisor());
    try (Reservation kept = store.createReservation()) {
      Digest neighbor;
      try (Reservation released = store.createReservation()) {
        store.addContent(createContent("a"), released);
        neighbor = store.addContent(createContent("b"), kept);
        store.addContent(createContent("c"), released);
      }
      assertThat(measureAllocatedBytes()).isEqualTo(3 * BLOB_BYTES);

      store.getSpace().evictBlobs(0);

      assertThat(measureAllocatedBytes()).isEqualTo(BLOB_BYTES);
      assertThat(store.readContent(neighbor)).isEqualTo(createContent("b"));
    }
  }

  private static ByteString createContent(String character) {
    return ByteString.copyFromUtf8(character.repeat(BLOB_BYTES));
  }

  private long measureAllocatedBytes() throws Exception {
    Process stat =
        new ProcessBuilder("stat", "--format=%b", directory.resolve("tmp/small-blobs").toString())
            .start();
    return 512 * Long.parseLong(stat.inputReader(UTF_8).readLine());
  }
}
