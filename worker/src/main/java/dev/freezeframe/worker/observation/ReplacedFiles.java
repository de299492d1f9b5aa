package dev.freezeframe.worker.observation;

import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The paths whose initial content a task has discarded without reading it, as {@code tar} and
 * {@code cp} do with their destinations and a formatter does not.
 */
final class ReplacedFiles {
  private final InitialFiles files;
  private final Set<String> inspectedPaths = new HashSet<>();

  /** The task has read these paths, or what is below them. */
  private final Set<String> readPaths = new HashSet<>();

  private final Set<String> replacedPaths = new HashSet<>();

  private final Set<String> modifiedPaths = new HashSet<>();

  /** The task has deleted, truncated or renamed over these paths, possibly after reading them. */
  private final Set<String> discardedPaths = new HashSet<>();

  ReplacedFiles(InitialFiles files) {
    this.files = files;
  }

  /** Call it in the order of the accesses, with a resolved {@code path}. */
  void addAccess(FileAccess.Operation operation, String path) throws IOException {
    if (files.isHostPath(path) || replacedPaths.contains(path)) {
      return;
    }
    switch (operation) {
      case INSPECT -> inspectedPaths.add(path);
      case READ, EXECUTE -> readPaths.add(path);
      case READ_TREE -> readPaths.add(path + "/");
      case DELETE, START_EMPTY -> {
        discardedPaths.add(path);
        addReplacement(path);
      }
      case OVERWRITE, MOVE, START_EMPTY_AFTER_TEST -> {
        discardedPaths.add(path);
        // "test -e FILE || generate >FILE" would have kept an existing file.
        if (!inspectedPaths.contains(path) || files.selectView(path).findEntry(path).isPresent()) {
          addReplacement(path);
        }
      }
      case MODIFY -> modifiedPaths.add(path);
      case LIST, CREATE_DIRECTORY, CREATE_LINK -> {}
    }
  }

  Set<String> getPaths() {
    return replacedPaths;
  }

  /** Returns the initial files that the task has written in place, as {@code >>} does. */
  List<String> listUpdatedFiles() throws IOException {
    List<String> paths = new ArrayList<>();
    for (String path : modifiedPaths) {
      if (!discardedPaths.contains(path)
          && !files.isOmitted(path)
          && !files.isBelowLink(path)
          && files.selectView(path).findEntry(path).filter(FileEntry::hasFile).isPresent()) {
        paths.add(path);
      }
    }
    return paths;
  }

  private void addReplacement(String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      if (readPaths.contains(path.substring(0, end) + "/")) {
        return;
      }
    }
    if (!readPaths.contains(path)) {
      replacedPaths.add(path);
    }
  }
}
