package dev.freezeframe.client.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/** A sequence of renames that can be undone. Not thread-safe. */
final class Renames {
  private interface Step {
    void undoStep() throws IOException;
  }

  private final Deque<Step> steps = new ArrayDeque<>();

  /** The directories whose entries have changed since the last sync. */
  private final Set<Path> changedDirectories = new HashSet<>();

  private final LongPaths files;

  Renames(LongPaths files) {
    this.files = files;
  }

  /** Also creates the parents of {@code target}, which must not exist. */
  void moveEntry(Path source, Path target) throws IOException {
    createDirectory(requireNonNull(target.getParent()));
    renameEntry(source, target);
    steps.push(() -> renameEntry(target, source));
  }

  void createDirectory(Path directory) throws IOException {
    if (!files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectory(files.shortenPath(directory));
      changedDirectories.add(parent);
      steps.push(() -> Files.delete(files.shortenPath(directory)));
    }
  }

  /** Makes the steps so far durable, so that a power loss cannot keep only later ones. */
  void syncSteps() throws IOException {
    FileSyncs.syncEntries(changedDirectories, files);
    changedDirectories.clear();
  }

  private void renameEntry(Path source, Path target) throws IOException {
    Files.move(
        files.shortenPath(source), files.shortenPath(target), StandardCopyOption.ATOMIC_MOVE);
    changedDirectories.add(requireNonNull(source.getParent()));
    changedDirectories.add(requireNonNull(target.getParent()));
  }

  void undoAll() throws IOException {
    while (!steps.isEmpty()) {
      steps.pop().undoStep();
    }
  }
}
