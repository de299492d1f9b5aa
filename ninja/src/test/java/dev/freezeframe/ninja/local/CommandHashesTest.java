package dev.freezeframe.ninja.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandHashesTest {
  private static final String TEXT = ":" + " abcdefghijklmnopqrstuvwxyz".repeat(9);

  /** The hashes are from the logs of Ninja 1.11.1, 1.12.1 and 1.13.2. */
  @ParameterizedTest
  @CsvSource({
    "1, 2e49d2477c6737f0, a2da22321247804b",
    "3, f2d1360f1675bfb3, bae980166742c4ce",
    "4, ec018324a11ce21, 97e0d095040aee0d",
    "7, 50c2e91ed79a6745, 6aad14337fb38b85",
    "8, 61593a6fe38ba7e8, 8f507c8ac2677406",
    "16, 6cf406fe306b52f8, 8732a2ee5bb4306c",
    "17, c7c6fa710cc5a22e, 4fa7e7782158064d",
    "33, 439ec8a7945b9086, 65e41d3b988dd58d",
    "48, a7b343272ebd71d1, 40b822ca09ec1e3f",
    "49, 32aaa8b611eb24e7, 9df40cc95768a43f",
    "96, 6c46cc999647382c, 4a304a47bba25eb4",
    "113, dbc8617358fdd8b0, adc756dd2d77bba2",
    "200, b2012f8b6026553a, 2f8e13a21bf8ee40",
  })
  void hashesEqualThoseOfNinja(int length, String murmurHash, String rapidHash) {
    String command = TEXT.substring(0, length);

    assertThat(Long.toHexString(CommandHashes.hashCommand(command, 5))).isEqualTo(murmurHash);
    assertThat(Long.toHexString(CommandHashes.hashCommand(command, 6))).isEqualTo(murmurHash);
    assertThat(Long.toHexString(CommandHashes.hashCommand(command, 7))).isEqualTo(rapidHash);
  }
}
