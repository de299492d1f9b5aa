package dev.freezeframe.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputTimestampsTest {
  @ParameterizedTest
  @CsvSource({
    "ar qcD out.a odd a-member-with-a-long-name && ranlib -D out.a, false",
    "ar qcDT out.a odd a-member-with-a-long-name, false",
    "ar qcU out.a odd, true",
    "ar qcD out.a a-member-with-a-long-name && ar qU out.a odd, true",
    "ar qcUT out.a a-member-with-a-long-name odd, true"
  })
  void findsTheDateOfAnyMember(String command, boolean expected, @TempDir Path directory)
      throws Exception {
    Files.writeString(directory.resolve("odd"), "odd");
    Files.writeString(directory.resolve("a-member-with-a-long-name"), "x");
    Process archiver =
        new ProcessBuilder("sh", "-c", command).directory(directory.toFile()).start();
    assertThat(archiver.waitFor()).isZero();

    try (InputStream archive = Files.newInputStream(directory.resolve("out.a"))) {
      assertThat(OutputTimestamps.hasTimestamp(archive)).isEqualTo(expected);
    }
  }
}
