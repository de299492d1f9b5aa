package dev.freezeframe.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlobHasherTest {
  private static final int SIZE_BYTES = 300_001;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16, 17, 131_072, 131_073, 1_000_003})
  void theMacAgreesWithTheJdkHoweverTheInputIsSplit(int sizeBytes) throws GeneralSecurityException {
    byte[] key = createContent(LibcryptoMac.KEY_BYTES);
    byte[] content = createContent(sizeBytes);
    ByteBuffer direct = ByteBuffer.allocateDirect(sizeBytes).put(content).flip();
    Cipher reference = Cipher.getInstance("ChaCha20-Poly1305");
    reference.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(key, "ChaCha20"),
        new IvParameterSpec(new byte[LibcryptoMac.NONCE_BYTES]));
    reference.updateAAD(content);
    LibcryptoMac libcrypto = LibcryptoMac.loadFactory("libcrypto.so.3").orElseThrow().apply(key);

    for (int offset = 0; offset < sizeBytes; ) {
      int length = 1 + random.nextInt(sizeBytes - offset);
      ByteBuffer chunk =
          random.nextBoolean()
              ? direct.slice(offset, length)
              : ByteBuffer.wrap(content, offset, length).asReadOnlyBuffer();
      libcrypto.addChunk(chunk);
      offset += length;
    }

    assertThat(libcrypto.computeTag()).isEqualTo(reference.doFinal());
  }

  @Test
  void anAbsentLibraryYieldsNoMac() {
    assertThat(LibcryptoMac.loadFactory("libabsent.so")).isEmpty();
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
