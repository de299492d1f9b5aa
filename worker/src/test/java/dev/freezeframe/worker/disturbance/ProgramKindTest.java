package dev.freezeframe.worker.disturbance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProgramKindTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "/build/gen-cpp",
        "/usr/bin/gen-cpp",
        "/usr/bin/protoc-gen-cpp",
        "/usr/local/bin/opt",
        "/build/bin/make",
        "/build/node",
        "/build/python",
        "/build/bin/sh",
        "/build/bin/java",
        "/build/bin/cmake"
      })
  void nameOfAToolDoesNotClassifyAnotherProgram(String path) {
    assertThat(ProgramKind.classifyExecutable(path, Path.of("/usr/bin/true")))
        .isEqualTo(ProgramKind.OTHER);
  }

  @Test
  void proxyOfRustupIsTheCompilerThatItIsNamedFor(@TempDir Path directory) throws IOException {
    Path proxy = Files.writeString(directory.resolve("rustup"), "\0RUSTUP_FORCE_ARG0\0");

    assertThat(ProgramKind.classifyExecutable("/opt/cargo/bin/rustc", proxy))
        .isEqualTo(ProgramKind.BUILD_TOOL);
  }

  @ParameterizedTest
  @CsvSource({
    "gcc, BUILD_TOOL",
    "as, BUILD_TOOL",
    "ld, BUILD_TOOL",
    "ar, BUILD_TOOL",
    "make, BUILD_TOOL",
    "ninja, BUILD_TOOL",
    "bash, SHELL",
    "sh, SHELL",
    "python3, PYTHON",
    "cmake, CMAKE",
    "ctest, EVENT_LOOP"
  })
  void toolKeepsItsKindInAnotherDirectory(String name, ProgramKind expectedKind) {
    assertThat(ProgramKind.classifyExecutable("/opt/tools/bin/" + name, Path.of("/usr/bin", name)))
        .isEqualTo(expectedKind);
  }
}
