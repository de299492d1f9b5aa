package dev.freezeframe.artifact.store;

import static dev.freezeframe.artifact.store.BlobChecksum.STRIPE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobVerifierTest {
  private final byte[] content = new byte[2 * STRIPE_BYTES + 5];
  private Digest digest;
  private long checksum;

  @BeforeEach
  void hashContent() throws IOException {
    new Random(1).nextBytes(content);
    appendCrc32(100);
    digest = Digests.computeDigest(ByteString.copyFrom(content));
    checksum = verifyContent(OptionalLong.empty(), content.length);
  }

  @Test
  void computesTheSameChecksumForAnyChunkSize() throws IOException {
    assertThat(verifyContent(OptionalLong.of(checksum), 77_777)).isEqualTo(checksum);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, STRIPE_BYTES - 1, STRIPE_BYTES, 2 * STRIPE_BYTES + 4})
  void detectsAFlippedBit(int index) {
    content[index] ^= 1;

    assertCorrupt();
  }

  @Test
  void detectsSwappedStripes() {
    byte[] firstStripe = Arrays.copyOf(content, STRIPE_BYTES);
    System.arraycopy(content, STRIPE_BYTES, content, 0, STRIPE_BYTES);
    System.arraycopy(firstStripe, 0, content, STRIPE_BYTES, STRIPE_BYTES);

    assertCorrupt();
  }

  /** Such a change, as of a chunk in a PNG file, leaves the CRC-32 of the whole file the same. */
  @Test
  void detectsAChangedRecordThatEndsWithItsOwnCrc32() {
    content[0] ^= 1;
    appendCrc32(100);

    assertCorrupt();
  }

  private void appendCrc32(int recordBytes) {
    var crc32 = new CRC32();
    crc32.update(content, 0, recordBytes);
    ByteBuffer.wrap(content).putInt(recordBytes, Integer.reverseBytes((int) crc32.getValue()));
  }

  private void assertCorrupt() {
    for (OptionalLong expected : List.of(OptionalLong.of(checksum), OptionalLong.empty())) {
      assertThatThrownBy(() -> verifyContent(expected, STRIPE_BYTES))
          .isInstanceOf(CorruptBlobException.class);
    }
  }

  private long verifyContent(OptionalLong expectedChecksum, int chunkBytes) throws IOException {
    var verifier = new BlobVerifier(digest, expectedChecksum);
    for (int offset = 0; offset < content.length; offset += chunkBytes) {
      verifier.handleChunk(
          ByteBuffer.wrap(content, offset, Math.min(chunkBytes, content.length - offset)));
    }
    return verifier.verifyContent();
  }
}
