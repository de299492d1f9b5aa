package dev.freezeframe.action;

import dev.freezeframe.protocol.BuildWorkspace;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;

/**
 * The paths of a build that are neither outputs nor observed. A glob has the syntax of {@link
 * java.nio.file.FileSystem#getPathMatcher}. Like any path of a plan, it is relative to the build
 * directory if it lies inside it, and absolute otherwise. Thread-safe.
 */
public final class ScratchPaths {
  private final Path buildDirectory;
  private final List<PathMatcher> matchers;

  public ScratchPaths(BuildWorkspace workspace) {
    this.buildDirectory = Path.of(workspace.getBuildDirectory());
    this.matchers =
        workspace.getScratchGlobsList().stream()
            .map(glob -> FileSystems.getDefault().getPathMatcher("glob:" + glob))
            .toList();
  }

  /** {@code path} is normalized, and absolute or relative to the build directory. */
  public boolean containsPath(String path) {
    if (matchers.isEmpty()) {
      return false;
    }
    Path file = buildDirectory.resolve(path);
    Path planPath = file.startsWith(buildDirectory) ? buildDirectory.relativize(file) : file;
    for (Path ancestor = planPath; ancestor != null; ancestor = ancestor.getParent()) {
      for (PathMatcher matcher : matchers) {
        if (matcher.matches(ancestor)) {
          return true;
        }
      }
    }
    return false;
  }
}
