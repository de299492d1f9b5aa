package dev.freezeframe.bazel;

import java.io.InterruptedIOException;
import java.time.Duration;

/** Lets one operation wait until a worker that has stopped answering is back or fenced. */
final class WorkerRetries {
  /** Several times the time in which a silent worker is fenced by default. */
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  private static final Duration DELAY = Duration.ofMillis(250);

  private static final int MAX_DELAY_FACTOR = 8;

  private long deadlineNanos;
  private int count;

  /** Returns when the next try is due, or throws {@code failure} once that is too late. */
  void awaitRetry(RuntimeException failure) throws InterruptedIOException {
    if (count++ == 0) {
      deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    } else if (System.nanoTime() - deadlineNanos > 0) {
      throw failure;
    }
    try {
      Thread.sleep(DELAY.multipliedBy(Math.min(count, MAX_DELAY_FACTOR)));
    } catch (InterruptedException _) {
      throw new InterruptedIOException("the wait for a worker was interrupted");
    }
  }

  int getCount() {
    return count;
  }
}
