package dev.freezeframe.artifact.store;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The fsyncs of one file or directory, which concurrent callers share. Thread-safe.
 *
 * <p>The kernel reports a write-back error once, and may drop the pages. A later fsync then
 * succeeds without writing them, so a change counts as durable only if no fsync has failed since it
 * was made.
 */
final class SharedSync {
  interface Operation {
    void sync() throws IOException;
  }

  private final Path path;
  private final Operation operation;
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private long syncedRequestCount;

  SharedSync(Path path, Operation operation) {
    this.path = path;
    this.operation = operation;
  }

  long getFailureCount() {
    return failureCount.get();
  }

  /** Makes the changes durable that began when {@link #getFailureCount} had the given value. */
  void syncChanges(long expectedFailureCount) throws IOException {
    long request = requestCount.incrementAndGet();
    synchronized (this) {
      if (failureCount.get() != expectedFailureCount) {
        throw new SyncFailedException("an earlier fsync of " + path + " failed");
      }
      if (syncedRequestCount < request) {
        long coveredCount = requestCount.get();
        try {
          operation.sync();
        } catch (IOException e) {
          failureCount.incrementAndGet();
          throw e;
        }
        syncedRequestCount = coveredCount;
      }
    }
  }
}
