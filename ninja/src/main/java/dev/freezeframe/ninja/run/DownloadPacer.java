package dev.freezeframe.ninja.run;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Decides when to download the results of a running build. Each download costs time in proportion
 * to the plan, so they are rare until few tasks remain. Thread-safe.
 */
final class DownloadPacer {
  /** A download starts at once if the remaining tasks are at most this many times its results. */
  private static final int MAX_REMAINING_PER_PENDING = 8;

  private final Duration maxDelay;
  private int succeededCount;
  private int remainingCount;
  private int pendingCount;
  private boolean finished;

  /** {@code maxDelay} is how long a known result waits for further ones. */
  DownloadPacer(Duration maxDelay) {
    this.maxDelay = maxDelay;
  }

  synchronized void recordProgress(int newSucceededCount, int taskCount) {
    pendingCount += Math.max(0, newSucceededCount - succeededCount);
    succeededCount = newSucceededCount;
    remainingCount = taskCount - newSucceededCount;
    notifyAll();
  }

  synchronized void markFinished() {
    finished = true;
    notifyAll();
  }

  /** Returns true when a download is due, and false once the run has finished. */
  synchronized boolean awaitDownload() throws InterruptedException {
    while (!finished && pendingCount == 0) {
      wait();
    }
    long deadlineNanos = System.nanoTime() + maxDelay.toNanos();
    while (!finished
        && pendingCount * MAX_REMAINING_PER_PENDING < remainingCount
        && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    pendingCount = 0;
    return !finished;
  }
}
