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

  /** For each glob, a text that every path which it matches contains. */
  private final List<String> requiredTexts;

  public ScratchPaths(BuildWorkspace workspace) {
    this.buildDirectory = Path.of(workspace.getBuildDirectory());
    this.matchers =
        workspace.getScratchGlobsList().stream()
            .map(glob -> FileSystems.getDefault().getPathMatcher("glob:" + glob))
            .toList();
    this.requiredTexts =
        workspace.getScratchGlobsList().stream().map(ScratchPaths::findRequiredText).toList();
  }

  /** {@code path} is normalized, and absolute or relative to the build directory. */
  public boolean containsPath(String path) {
    if (!mayMatch(path)) {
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

  private boolean mayMatch(String path) {
    for (String text : requiredTexts) {
      if (path.contains(text)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the last characters of {@code glob} before any final stars that stand for themselves.
   */
  private static String findRequiredText(String glob) {
    int end = glob.length();
    while (end > 0 && glob.charAt(end - 1) == '*') {
      end--;
    }
    int start = end;
    while (start > 0 && "*?[]{}\\/".indexOf(glob.charAt(start - 1)) < 0) {
      start--;
    }
    return glob.substring(start, end);
  }
}
