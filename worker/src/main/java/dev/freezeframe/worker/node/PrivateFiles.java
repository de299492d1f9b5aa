package dev.freezeframe.worker.node;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.worker.sandbox.LauncherOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Optional;

/**
 * The worker's own directory, and the entries beside it whose names match {@code siblingMatcher}.
 * On a local cluster those are the other nodes' directories and the tokens.
 */
record PrivateFiles(Path nodeDirectory, Optional<PathMatcher> siblingMatcher)
    implements LauncherOptions.HiddenPaths {
  static PrivateFiles create(Path nodeDirectory, Optional<String> siblingGlob) {
    return new PrivateFiles(
        nodeDirectory,
        siblingGlob.map(glob -> nodeDirectory.getFileSystem().getPathMatcher("glob:" + glob)));
  }

  @Override
  public List<Path> listPaths() throws IOException {
    Path directory = nodeDirectory.toRealPath();
    Path parent = directory.getParent();
    if (siblingMatcher.isEmpty() || parent == null) {
      return List.of(directory);
    }
    PathMatcher matcher = siblingMatcher.get();
    List<Path> entries = LocalFiles.listChildren(parent);
    List<Path> privateEntries =
        entries.stream()
            .filter(entry -> entry.equals(directory) || matcher.matches(entry.getFileName()))
            .toList();
    // Each path costs a mount in each sandbox, so one covers all unless the user has files there.
    return privateEntries.size() == entries.size() ? List.of(parent) : privateEntries;
  }
}
