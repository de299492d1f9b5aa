package dev.freezeframe.worker.observation;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells while a task runs whether it has accessed certain files. It follows no symbolic link, so it
 * can miss an access that the task's observations will have. Thread-safe.
 */
public final class AccessedPaths {
  private final List<String> paths = new ArrayList<>();
  private boolean isIncomplete;

  /**
   * The last argument of {@link #mayContainAny}, and how many paths are known to differ from it.
   */
  private List<String> lastFiles = List.of();

  private int checkedCount;

  /** {@code path} is absolute, but not normalized. */
  synchronized void addPath(String path) {
    paths.add(path);
  }

  synchronized void markIncomplete() {
    isIncomplete = true;
  }

  /** A repeated call with the same absolute {@code files} visits only the new accesses. */
  public synchronized boolean mayContainAny(List<String> files) {
    if (!files.equals(lastFiles)) {
      lastFiles = List.copyOf(files);
      checkedCount = 0;
    }
    List<String> suffixes =
        files.stream().map(file -> file.substring(file.lastIndexOf('/'))).toList();
    for (; checkedCount < paths.size(); checkedCount++) {
      String path = paths.get(checkedCount);
      if (suffixes.stream().anyMatch(path::endsWith) && isAmong(path, files)) {
        return true;
      }
    }
    return isIncomplete;
  }

  private static boolean isAmong(String path, List<String> files) {
    try {
      return files.contains(Path.of(path).normalize().toString());
    } catch (InvalidPathException _) {
      return false;
    }
  }
}
