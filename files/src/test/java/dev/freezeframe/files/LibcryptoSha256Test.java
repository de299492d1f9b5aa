package dev.freezeframe.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LibcryptoSha256Test {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 55, 56, 64, 131_072, 131_073, 1_000_003})
  void agreesWithTheJdkHoweverTheInputIsSplit(int sizeBytes) throws Exception {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    byte[] expected = MessageDigest.getInstance("SHA-256").digest(content);
    MessageDigest hash = LibcryptoSha256.loadFactory("libcrypto.so.3").get();

    assertThat(hash.digest(content)).isEqualTo(expected);

    int prefixBytes = Math.min(sizeBytes, 3);
    for (int i = 0; i < prefixBytes; i++) {
      hash.update(content[i]);
    }
    hash.update(content, prefixBytes, sizeBytes - prefixBytes);
    assertThat(hash.digest()).isEqualTo(expected);

    hash.update(ByteBuffer.wrap(content).asReadOnlyBuffer());
    assertThat(hash.digest()).isEqualTo(expected);
  }
}
