package dev.freezeframe.cli.demo;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.cli.command.CommandException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The C project in examples/waveplot, which the build bundles as resources. */
final class DemoProject {
  private static final List<String> REQUIRED_PROGRAMS = List.of("cc", "python3");
  private static final List<String> FILES =
      List.of(
          "workflow.yaml",
          "include/canvas.h",
          "include/wave.h",
          "src/canvas.c",
          "src/main.c",
          "src/wave.c",
          "test/app_test.sh",
          "test/canvas_test.c",
          "tools/monitor.py",
          "tools/report.py",
          "tools/send_results.py");

  private DemoProject() {}

  static void checkRequiredPrograms() {
    for (String program : REQUIRED_PROGRAMS) {
      if (!isInstalled(program)) {
        throw CommandException.forInvalidInput(
            "the demo needs "
                + program
                + " on PATH; on Debian or Ubuntu run 'apt install build-essential python3'");
      }
    }
  }

  static boolean isInstalled(String program) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
  }

  /** Writes the project into {@code directory} and returns its workflow file. */
  static Path extractTo(Path directory) throws IOException {
    extractFiles("waveplot", FILES, directory);
    return directory.resolve(FILES.getFirst());
  }

  static void extractFiles(String example, List<String> names, Path directory) throws IOException {
    for (String name : names) {
      Path file = directory.resolve(name);
      Files.createDirectories(file.getParent());
      try (InputStream content = DemoProject.class.getResourceAsStream(example + "/" + name)) {
        Files.copy(requireNonNull(content, name), file);
      }
    }
  }
}
