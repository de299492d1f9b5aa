package dev.freezeframe.coordinator.control;

import dev.freezeframe.protocol.ControlThread;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Spaces the early rounds of all {@link RunClock}s, so that together they send few frames. */
final class RoundPacer {
  private static final int MAX_WORKERS_PER_INTERVAL = 2000;

  /**
   * A timeout asks for its round that long ahead, so more rounds would not make it more punctual.
   */
  private static final int MAX_ROUNDS_PER_INTERVAL = 20;

  private final ControlThread thread;
  private final long intervalNanos;

  /** The runs that have needed an early round since {@link #windowStartNanos}. */
  private final Map<String, Integer> workerCountsByRun = new HashMap<>();

  private long windowStartNanos;
  private long workerCount;
  private long previousWorkerCount;

  /** {@code interval} is the time between two rounds that no timeout waits for. */
  RoundPacer(ControlThread thread, Duration interval) {
    this.thread = thread;
    this.intervalNanos = interval.toNanos();
    this.windowStartNanos = thread.getNanoTime();
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /** Returns how long after its previous round {@code run} may begin an early one. */
  long computeSpacingNanos(String run, int runWorkerCount) {
    long ageNanos = thread.getNanoTime() - windowStartNanos;
    if (ageNanos > intervalNanos) {
      previousWorkerCount = ageNanos > 2 * intervalNanos ? 0 : workerCount;
      workerCount = 0;
      workerCountsByRun.clear();
      windowStartNanos += ageNanos;
    }
    if (workerCountsByRun.putIfAbsent(run, runWorkerCount) == null) {
      workerCount += runWorkerCount;
    }
    return Math.clamp(
        intervalNanos / MAX_WORKERS_PER_INTERVAL * Math.max(workerCount, previousWorkerCount),
        intervalNanos / MAX_ROUNDS_PER_INTERVAL,
        intervalNanos);
  }
}
