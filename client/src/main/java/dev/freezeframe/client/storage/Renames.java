package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Deque;

/** A sequence of renames that can be undone. Not thread-safe. */
final class Renames {
  private interface Step {
    void undoStep() throws IOException;
  }

  private final Deque<Step> steps = new ArrayDeque<>();

  /** Also creates the parents of {@code target}, which must not exist. */
  void moveEntry(Path source, Path target) throws IOException {
    createDirectory(requireNonNull(target.getParent()));
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    steps.push(() -> Files.move(target, source, StandardCopyOption.ATOMIC_MOVE));
  }

  void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory, NOFOLLOW_LINKS)) {
      createDirectory(requireNonNull(directory.getParent()));
      Files.createDirectory(directory);
      steps.push(() -> Files.delete(directory));
    }
  }

  void undoAll() throws IOException {
    while (!steps.isEmpty()) {
      steps.pop().undoStep();
    }
  }
}
