package dev.freezeframe.worker.observation;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.PathResolver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects the accesses of a live task to the sources that a restart has replaced. It follows only
 * the symbolic links that the task started with, so the task's observations still decide whether
 * its result counts. Thread-safe.
 */
public final class ReplacedSourceGuard {
  private record Sources(Set<String> paths, FileView roots, Runnable onAccess) {
    boolean mayContainPath(String path) {
      try {
        return !Collections.disjoint(paths, PathResolver.tracePath(roots, Path.of(path)));
      } catch (IOException | RuntimeException _) {
        return true;
      }
    }
  }

  private final List<String> accessedPaths = new ArrayList<>();
  private boolean isIncomplete;
  private @Nullable Sources sources;
  private volatile boolean refusesCalls;

  /**
   * Runs {@code onAccess} before it returns if the task may have accessed one of the absolute
   * {@code paths} in {@code roots}, and on the recorder's thread if it tries to later.
   */
  public synchronized void guardSources(List<String> paths, FileView roots, Runnable onAccess) {
    Set<String> normalizedPaths =
        paths.stream()
            .map(path -> Path.of(path).normalize().toString())
            .collect(Collectors.toSet());
    sources = new Sources(normalizedPaths, roots, onAccess);
    if (isIncomplete || accessedPaths.stream().anyMatch(sources::mayContainPath)) {
      onAccess.run();
    }
  }

  /** Precedes the call that accesses {@code path}, which is absolute but not normalized. */
  synchronized void recordAccess(String path) {
    accessedPaths.add(path);
    if (sources != null && sources.mayContainPath(path)) {
      beginRefusal(sources);
    }
  }

  /** Precedes a call after which the task can access any file without a record. */
  synchronized void markIncomplete() {
    isIncomplete = true;
    if (sources != null) {
      beginRefusal(sources);
    }
  }

  /** Returns whether the current call and all later ones must not execute. */
  boolean refusesCalls() {
    return refusesCalls;
  }

  private void beginRefusal(Sources guarded) {
    if (!refusesCalls) {
      refusesCalls = true;
      guarded.onAccess().run();
    }
  }
}
