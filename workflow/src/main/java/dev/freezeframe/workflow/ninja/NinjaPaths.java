package dev.freezeframe.workflow.ninja;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.ShellQuoting;
import java.util.ArrayDeque;
import java.util.Deque;

/** Ninja's textual treatment of paths. */
public final class NinjaPaths {
  private NinjaPaths() {}

  /** Removes empty components, "." and each ".." that follows a name, without resolving links. */
  public static String canonicalizePath(String path) {
    if (!path.isEmpty()
        && !path.contains("./")
        && !path.contains("//")
        && !path.endsWith(".")
        && !path.endsWith("/")) {
      return path;
    }
    Deque<String> components = new ArrayDeque<>();
    for (String component : path.split("/", -1)) {
      if (component.equals("..") && !components.isEmpty() && !components.getLast().equals("..")) {
        components.removeLast();
      } else if (!component.isEmpty() && !component.equals(".")) {
        components.add(component);
      }
    }
    String canonical = (path.startsWith("/") ? "/" : "") + String.join("/", components);
    return canonical.isEmpty() ? "." : canonical;
  }

  /**
   * Returns the one name of a file that may be written both relatively and absolutely: relative to
   * {@code buildDirectory} if it lies inside it, and otherwise absolute.
   */
  public static String unifyPath(String buildDirectory, String path) {
    String canonical = canonicalizePath(path);
    if (FileTrees.isWithin(canonical, "..")) {
      canonical = canonicalizePath(buildDirectory + "/" + canonical);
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
