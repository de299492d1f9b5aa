package dev.freezeframe.ninja.manifest;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.ShellQuoting;

/** Ninja's textual treatment of paths. */
public final class NinjaPaths {
  private NinjaPaths() {}

  /**
   * Returns the one name of a file that may be written both relatively and absolutely: relative to
   * {@code buildDirectory} if it lies inside it, and otherwise absolute.
   */
  public static String unifyPath(String buildDirectory, String path) {
    String canonical = FileTrees.canonicalizePath(path);
    if (FileTrees.isWithin(canonical, "..")) {
      canonical = FileTrees.canonicalizePath(buildDirectory + "/" + canonical);
    }
    if (!FileTrees.isWithin(canonical, buildDirectory)) {
      return canonical;
    }
    return canonical.equals(buildDirectory)
        ? "."
        : canonical.substring(buildDirectory.length() + 1);
  }

  public static String quoteForShell(String path) {
    int index = 0;
    while (index < path.length() && isShellSafe(path.charAt(index))) {
      index++;
    }
    return index > 0 && index == path.length() ? path : ShellQuoting.quoteWord(path);
  }

  private static boolean isShellSafe(char character) {
    return (character < 128 && Character.isLetterOrDigit(character))
        || "/._-+".indexOf(character) >= 0;
  }
}
