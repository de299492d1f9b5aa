package dev.freezeframe.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlobHasherTest {
  private static final int SIZE_BYTES = 300_001;

  private final Random random = new Random(1);

  /** A worker with OpenSSL verifies the MAC of one without it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16, 17, 131_072, 131_073, 1_000_003})
  void bothImplementationsAgreeHoweverTheInputIsSplit(int sizeBytes) {
    byte[] key = createContent(StreamingMac.KEY_BYTES);
    byte[] content = createContent(sizeBytes);
    ByteBuffer direct = ByteBuffer.allocateDirect(sizeBytes).put(content).flip();
    var reference = new JdkMac(key);
    reference.addChunk(direct);
    StreamingMac libcrypto = LibcryptoMac.loadFactory("libcrypto.so.3").orElseThrow().apply(key);
    var jdk = new JdkMac(key);

    for (int offset = 0; offset < sizeBytes; ) {
      int length = 1 + random.nextInt(sizeBytes - offset);
      ByteBuffer chunk =
          random.nextBoolean()
              ? direct.slice(offset, length)
              : ByteBuffer.wrap(content, offset, length).asReadOnlyBuffer();
      libcrypto.addChunk(chunk);
      jdk.addChunk(chunk);
      offset += length;
    }

    assertThat(reference.computeTag())
        .isEqualTo(libcrypto.computeTag())
        .isEqualTo(jdk.computeTag());
  }

  @Test
  void eachHashOfTheSameContentHasItsOwnKey() throws CorruptBlobException {
    byte[] content = createContent(SIZE_BYTES);

    BlobFingerprint first = hashContent(BlobHasher.createForUnknownContent(), content);
    BlobFingerprint second = hashContent(BlobHasher.createForUnknownContent(), content);

    assertThat(first.digest())
        .isEqualTo(second.digest())
        .isEqualTo(Digests.computeDigest(ByteString.copyFrom(content)));
    assertThat(first.mac()).isNotEqualTo(second.mac());
    assertThat(hashContent(BlobHasher.createVerifier(first), content)).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesChangedTruncatedAndPaddedContent(boolean knowsMac) throws CorruptBlobException {
    byte[] content = createContent(SIZE_BYTES);
    BlobFingerprint actual = hashContent(BlobHasher.createForUnknownContent(), content);
    BlobFingerprint expected = knowsMac ? actual : BlobFingerprint.fromDigest(actual.digest());
    byte[] changed = content.clone();
    changed[SIZE_BYTES - 1] ^= 1;

    for (byte[] other :
        new byte[][] {
          changed, Arrays.copyOf(content, SIZE_BYTES - 1), Arrays.copyOf(content, SIZE_BYTES + 1)
        }) {
      assertThatThrownBy(() -> hashContent(BlobHasher.createVerifier(expected), other))
          .isInstanceOf(CorruptBlobException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 47, 49})
  void usesSha256IfTheMacHasAnotherLength(int macBytes) throws CorruptBlobException {
    byte[] content = createContent(SIZE_BYTES);
    Digest digest = Digests.computeDigest(ByteString.copyFrom(content));
    var expected = new BlobFingerprint(digest, ByteString.copyFrom(new byte[macBytes]));

    assertThat(hashContent(BlobHasher.createVerifier(expected), content).hasMac()).isTrue();
  }

  private static BlobFingerprint hashContent(BlobHasher hasher, byte[] content)
      throws CorruptBlobException {
    hasher.handleChunk(ByteBuffer.wrap(content));
    return hasher.computeFingerprint();
  }

  private byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return content;
  }
}
