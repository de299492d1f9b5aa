package dev.freezeframe.workflow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Operations on the relative, slash-separated paths of inputs and outputs. */
public final class WorkflowPaths {
  /** The normal form of the directory that paths are relative to. */
  static final String ROOT = ".";

  private WorkflowPaths() {}

  /**
   * Removes {@code .} and {@code ..} segments and redundant slashes.
   *
   * @throws IllegalArgumentException if the path is empty, absolute or leaves the directory
   */
  public static String normalizePath(String path) {
    WorkflowLimits.checkText("a path", path, WorkflowLimits.MAX_PATH_BYTES);
    if (path.isEmpty()) {
      throw new IllegalArgumentException("a path is empty");
    }
    if (path.startsWith("/")) {
      throw new IllegalArgumentException(
          "path " + Diagnostics.quoteValue(path) + " is absolute, so it leaves the directory");
    }
    boolean normal =
        !path.contains("./") && !path.contains("//") && !path.endsWith(".") && !path.endsWith("/");
    return normal ? path : resolveSegments(path);
  }

  /** Returns the parent of a normalized path, which is {@link #ROOT} for a single name. */
  static String getParent(String path) {
    int separatorIndex = path.lastIndexOf('/');
    return separatorIndex < 0 ? ROOT : path.substring(0, separatorIndex);
  }

  /** Returns the member of {@code paths} that is {@code path} or its nearest ancestor. */
  public static Optional<String> findEnclosing(String path, Set<String> paths) {
    for (String current = path; !current.equals(ROOT); current = getParent(current)) {
      if (paths.contains(current)) {
        return Optional.of(current);
      }
    }
    return Optional.empty();
  }

  /** Returns the members of {@code paths} that are not inside another member. */
  static List<String> removeNested(Set<String> paths) {
    List<String> outermost = new ArrayList<>(paths);
    if (paths.size() > 1) {
      outermost.removeIf(path -> findEnclosing(getParent(path), paths).isPresent());
    }
    return outermost;
  }

  private static String resolveSegments(String path) {
    Deque<String> segments = new ArrayDeque<>();
    for (String segment : path.split("/", -1)) {
      switch (segment) {
        case "", "." -> {}
        case ".." -> {
          if (segments.pollLast() == null) {
            throw new IllegalArgumentException(
                "path " + Diagnostics.quoteValue(path) + " leaves the directory");
          }
        }
        default -> segments.addLast(segment);
      }
    }
    return segments.isEmpty() ? ROOT : String.join("/", segments);
  }
}
