package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Compiles the C programs among this package's resources. */
public final class TestPrograms {
  private TestPrograms() {}

  /**
   * Returns the executable of the resource {@code name}.c, which is created in {@code directory}.
   */
  public static Path compileProgram(Path directory, String name) throws Exception {
    return compileProgram(directory, name, "-pthread");
  }

  public static Path compileProgram(Path directory, String name, String options) throws Exception {
    try (InputStream source = TestPrograms.class.getResourceAsStream(name + ".c")) {
      Files.copy(source, directory.resolve(name + ".c"));
    }
    runScript(directory, "cc %2$s %1$s.c -o %1$s".formatted(name, options));
    return directory.resolve(name);
  }

  static void runScript(Path directory, String script) throws Exception {
    var builder = new ProcessBuilder("sh", "-ec", script).directory(directory.toFile());
    builder.environment().put("PATH", "/usr/bin:/bin");
    assertThat(builder.inheritIO().start().waitFor()).as(script).isZero();
  }
}
