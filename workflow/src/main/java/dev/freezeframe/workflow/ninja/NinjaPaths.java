package dev.freezeframe.workflow.ninja;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Pattern;

/** Ninja's textual treatment of paths. */
public final class NinjaPaths {
  private static final Pattern SHELL_SAFE = Pattern.compile("[A-Za-z0-9_+./-]+");

  private NinjaPaths() {}

  /** Removes empty components, "." and each ".." that follows a name, without resolving links. */
  public static String canonicalizePath(String path) {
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

  public static String quoteForShell(String path) {
    return SHELL_SAFE.matcher(path).matches() ? path : "'" + path.replace("'", "'\\''") + "'";
  }
}
