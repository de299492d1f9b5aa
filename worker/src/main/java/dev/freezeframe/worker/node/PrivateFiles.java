package dev.freezeframe.worker.node;

import dev.freezeframe.protocol.files.LocalFiles;
import dev.freezeframe.worker.sandbox.LauncherOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Optional;

/**
 * The worker's own directory, and the entries beside it whose names match {@code siblingGlob}. On a
 * local cluster those are the other nodes' directories and the tokens.
 */
record PrivateFiles(Path nodeDirectory, Optional<String> siblingGlob)
    implements LauncherOptions.HiddenPaths {
  @Override
  public List<Path> listPaths() throws IOException {
    Path directory = nodeDirectory.toRealPath();
    Path parent = directory.getParent();
    if (siblingGlob.isEmpty() || parent == null) {
      return List.of(directory);
    }
    PathMatcher matcher = parent.getFileSystem().getPathMatcher("glob:" + siblingGlob.get());
    List<Path> entries = LocalFiles.listChildren(parent);
    List<Path> privateEntries =
        entries.stream()
            .filter(entry -> entry.equals(directory) || matcher.matches(entry.getFileName()))
            .toList();
    // Each path costs a mount in each sandbox, so one covers all unless the user has files there.
    return privateEntries.size() == entries.size() ? List.of(parent) : privateEntries;
  }
}
