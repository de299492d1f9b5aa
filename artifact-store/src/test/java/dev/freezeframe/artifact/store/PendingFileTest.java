package dev.freezeframe.artifact.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingFileTest {
  private static final int PART_BYTES = 100_000;

  @TempDir Path directory;
  private final byte[] content = new byte[3 * PART_BYTES];
  private BlobStore store;
  private Digest digest;

  @BeforeEach
  void openStore() throws IOException {
    store = BlobStore.open(directory, Long.MAX_VALUE);
    new Random(1).nextBytes(content);
    digest = Digests.computeDigest(ByteString.copyFrom(content));
  }

  @Test
  void verifiesPartsThatArriveInAnyOrder() throws IOException {
    try (PendingFile pending = store.createPendingFile(content.length)) {
      writePart(pending, 1);
      writePart(pending, 0);
      pending.completePrefix(2 * PART_BYTES);
      writePart(pending, 2);
      pending.installBlob(digest);
    }

    assertThat(store.verifyBlob(digest)).isTrue();
  }

  @Test
  void aCorruptRepetitionDoesNotReplaceBytesThatHaveBeenHashed() throws IOException {
    try (PendingFile pending = store.createPendingFile(content.length)) {
      writePart(pending, 0);
      content[0]++;
      pending.writeChunk(0, ByteBuffer.wrap(content));
      pending.installBlob(digest);
    }

    assertThat(store.verifyBlob(digest)).isTrue();
  }

  @Test
  void refusesACorruptPartThatArrivedEarly() throws IOException {
    content[PART_BYTES]++;
    try (PendingFile pending = store.createPendingFile(content.length)) {
      writePart(pending, 1);
      writePart(pending, 2);
      writePart(pending, 0);

      assertThatThrownBy(() -> pending.installBlob(digest))
          .isInstanceOf(CorruptBlobException.class);
    }
    assertThat(store.containsBlob(digest)).isFalse();
  }

  private void writePart(PendingFile pending, int index) throws IOException {
    pending.writeChunk(
        (long) index * PART_BYTES, ByteBuffer.wrap(content, index * PART_BYTES, PART_BYTES));
  }
}
