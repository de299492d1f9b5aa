package dev.freezeframe.client.toolchain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Asks the compiler drivers of this machine for the programs and libraries that they use. */
final class CompilerParts {
  /** With an optional target before the name and version after it. */
  private static final Pattern DRIVER =
      Pattern.compile(
          "(?:.*-)?(?:(cc|gcc|clang)|(c\\+\\+|g\\+\\+|clang\\+\\+)|gfortran)(?:-[\\d.]+)?");

  private static final byte[] ELF_MAGIC = {0x7F, 'E', 'L', 'F'};

  private CompilerParts() {}

  /**
   * Returns names and absolute paths, or none if {@code program} is no compiler. A script is not
   * run, since nothing is known about its effects.
   *
   * @param file the real path of {@code program}
   */
  static List<String> listParts(String program, Path file, Optional<String> searchPath) {
    Matcher driver = DRIVER.matcher(CommandPrograms.getFileName(program));
    try {
      return driver.matches() && isBinary(file)
          ? runQueries(file, listQueries(driver), searchPath)
          : List.of();
    } catch (IOException _) {
      // The driver itself is still compared.
      return List.of();
    }
  }

  /** The C and C++ libraries stand for the system headers, which are installed with them. */
  private static List<String> listQueries(Matcher driver) {
    List<String> queries =
        new ArrayList<>(
            List.of("-print-prog-name=as", "-print-prog-name=ld", "-print-file-name=libc.so.6"));
    if (driver.group(1) != null) {
      queries.add("-print-prog-name=cc1");
    } else if (driver.group(2) != null) {
      queries.addAll(List.of("-print-prog-name=cc1plus", "-print-file-name=libstdc++.so"));
    } else {
      queries.add("-print-prog-name=f951");
    }
    return queries;
  }

  private static boolean isBinary(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return Arrays.equals(input.readNBytes(ELF_MAGIC.length), ELF_MAGIC);
    }
  }

  /** A driver answers one query per run, so they all start at once. */
  private static List<String> runQueries(
      Path file, List<String> queries, Optional<String> searchPath) throws IOException {
    List<Process> processes = new ArrayList<>();
    for (String query : queries) {
      ProcessBuilder builder =
          new ProcessBuilder(file.toString(), query).redirectError(ProcessBuilder.Redirect.DISCARD);
      searchPath.ifPresent(path -> builder.environment().put("PATH", path));
      processes.add(builder.start());
      processes.getLast().getOutputStream().close();
    }
    List<String> parts = new ArrayList<>();
    for (Process process : processes) {
      try (InputStream output = process.getInputStream()) {
        parts.addAll(CommandPrograms.listPrograms(new String(output.readAllBytes(), UTF_8)));
      }
    }
    return parts;
  }
}
