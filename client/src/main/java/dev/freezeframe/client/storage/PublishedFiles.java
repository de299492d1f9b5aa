package dev.freezeframe.client.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Finds the files that only resemble secrets, because everybody with the sources has them, such as
 * the keys of a project's tests. Thread-safe.
 */
final class PublishedFiles {
  private final Map<Path, Optional<Set<String>>> trackedNamesByDirectory =
      new ConcurrentHashMap<>();

  /**
   * Without Git, as in an extracted archive, a key counts as published if everybody may read it.
   */
  boolean isPublished(Path path, CredentialKind kind) {
    return trackedNamesByDirectory
        .computeIfAbsent(path.toAbsolutePath().resolveSibling(""), PublishedFiles::listTrackedNames)
        .map(names -> names.contains(String.valueOf(path.getFileName())))
        .orElseGet(() -> kind == CredentialKind.FOREIGN_KEY && isWorldReadable(path));
  }

  /** Returns the entries of {@code directory} that Git tracks, or nothing if Git cannot tell. */
  private static Optional<Set<String>> listTrackedNames(Path directory) {
    try {
      Process git =
          new ProcessBuilder("git", "-C", directory.toString(), "ls-files", "-z")
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      String paths = new String(git.getInputStream().readAllBytes(), UTF_8);
      return git.onExit().join().exitValue() == 0
          ? Optional.of(
              Arrays.stream(paths.split("\0"))
                  .map(path -> path.split("/", 2)[0])
                  .collect(Collectors.toSet()))
          : Optional.empty();
    } catch (IOException _) {
      // Git is not installed.
      return Optional.empty();
    }
  }

  private static boolean isWorldReadable(Path file) {
    try {
      return Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ);
    } catch (IOException _) {
      return false;
    }
  }
}
