package dev.freezeframe.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElfSectionsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "Debian clang version 14.0.6, true, true",
    "Debian clang version 14.0.6, false, false",
    "clang version 17.0.6, true, false"
  })
  void prefixMapOfClangBefore17IsIncomplete(String compiler, boolean hasPrefixMap, boolean expected)
      throws IOException, InterruptedException {
    Files.writeString(directory.resolve("a.s"), ".ident \"" + compiler + "\"\n");
    Process assembler = new ProcessBuilder("cc", "-c", "a.s").directory(directory.toFile()).start();
    assertThat(assembler.waitFor()).isZero();
    ByteBuffer object = ByteBuffer.wrap(Files.readAllBytes(directory.resolve("a.o")));

    assertThat(ElfSections.hasEncodedSection(object, hasPrefixMap)).isEqualTo(expected);
    assertThat(ElfSections.hasEncodedSection(object.limit(70), hasPrefixMap)).isTrue();
  }
}
