package dev.freezeframe.worker.observation;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Finds a file that a task has looked for in its private {@code /tmp} or {@code /dev/shm}, and that
 * the host has there. Outside the sandbox the command would have used it, as a compiler uses a
 * header in {@code -I/tmp/sdk} instead of the system's.
 */
final class HiddenReads {
  private final InitialFiles files;
  private final Set<String> readPaths = new LinkedHashSet<>();
  private final Set<String> changedPaths = new HashSet<>();

  HiddenReads(InitialFiles files) {
    this.files = files;
  }

  void addAccess(FileAccess.Operation operation, String path) {
    if (files.isHiddenHostPath(path)) {
      switch (operation) {
        case INSPECT, READ, EXECUTE, LIST, READ_TREE -> readPaths.add(path);
        default -> changedPaths.add(path);
      }
    }
  }

  /** Ignores the task's own temporary files, of which the host can have leftovers. */
  Optional<String> findPath() {
    return readPaths.stream()
        .filter(path -> !changedPaths.contains(path))
        .filter(path -> Files.exists(Path.of(path), NOFOLLOW_LINKS))
        .filter(
            path ->
                changedPaths.stream()
                    .noneMatch(
                        changed ->
                            FileTrees.isWithin(path, changed) || FileTrees.isWithin(changed, path)))
        .findFirst();
  }
}
