package dev.freezeframe.worker.observation;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Remembers the working directory of the thread that made the last call. Not thread-safe. */
final class WorkingDirectoryCache {
  /** Far less than the kernel takes to reuse the ID of a thread whose exit was not observed. */
  private static final long TIMEOUT_NANOS = 10_000_000;

  /**
   * The threads whose last call can change the path of any thread's working directory. Such a call
   * is known to have returned only when its thread makes the next one.
   */
  private final Set<Integer> changingThreadIds = new HashSet<>();

  private Optional<String> directory = Optional.empty();
  private int currentThreadId;
  private long expiryNanos;

  /** Must precede the other methods for each call. */
  void beginCall(ObservedCall call, int threadId) {
    if (threadId != currentThreadId) {
      currentThreadId = threadId;
      directory = Optional.empty();
    }
    switch (call) {
      case CHDIR, FCHDIR, RENAME, RENAMEAT, RENAMEAT2, RMDIR, UNLINKAT -> {
        changingThreadIds.add(threadId);
        directory = Optional.empty();
      }
      default -> {
        if (!changingThreadIds.isEmpty()) {
          changingThreadIds.remove(threadId);
        }
      }
    }
  }

  Optional<String> findDirectory() {
    return System.nanoTime() - expiryNanos < 0 ? directory : Optional.empty();
  }

  /** Offers the {@code path} that procfs has reported during the current call. */
  void storeDirectory(Optional<String> path) {
    if (changingThreadIds.isEmpty()) {
      directory = path;
      expiryNanos = System.nanoTime() + TIMEOUT_NANOS;
    }
  }

  /** Discards what was read while the caller may not have been waiting. */
  void invalidateDirectory() {
    directory = Optional.empty();
  }
}
