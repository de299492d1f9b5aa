package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Stopwatch;
import java.time.Duration;
import java.util.Optional;

/**
 * Measures how long an attempt has been allowed to execute, and how much of that it spent
 * receiving.
 */
final class ExecutionClock {
  /** The two thresholds differ so that a task near one of them does not flood the leader. */
  private static final double RECEIVING_SHARE = 0.9;

  private static final double EXECUTING_SHARE = 0.5;

  private static final Duration MIN_STALL_LENGTH = Duration.ofSeconds(1);

  private final ControlThread thread;
  private final Stopwatch stopwatch;
  private final long maxGapNanos;
  private long lastReadNanos;
  private long stalledNanos;
  private long sampledElapsedNanos;
  private long sampledWaitNanos;

  /** A gap between two readings that exceeds {@code tickInterval} shows a stall of the worker. */
  ExecutionClock(ControlThread thread, Duration tickInterval) {
    this.maxGapNanos = tickInterval.plus(MIN_STALL_LENGTH).toNanos();
    this.lastReadNanos = thread.getNanoTime();
    this.thread = thread;
    this.stopwatch = new Stopwatch(this::readUnstalledNanos);
  }

  /** Must be called once per tick, whatever the attempt does. */
  void onTick() {
    readUnstalledNanos();
  }

  /** A stalled worker can block its task, and does not learn when that task has exited. */
  private long readUnstalledNanos() {
    long nowNanos = thread.getNanoTime();
    if (nowNanos - lastReadNanos > maxGapNanos) {
      stalledNanos += nowNanos - lastReadNanos;
    }
    lastReadNanos = nowNanos;
    return nowNanos - stalledNanos;
  }

  void setRunning(boolean running) {
    stopwatch.setRunning(running);
  }

  Duration getElapsed() {
    return Duration.ofNanos(stopwatch.getElapsedNanos());
  }

  /** Returns what the task has mostly done since the last sample, if that is clear. */
  Optional<ActivityReport.Activity> sampleActivity(long totalWaitNanos, boolean isPolling) {
    long elapsedNanos = getElapsed().toNanos() - sampledElapsedNanos;
    long waitNanos = totalWaitNanos - sampledWaitNanos;
    sampledElapsedNanos += elapsedNanos;
    sampledWaitNanos = totalWaitNanos;
    if (waitNanos > elapsedNanos * RECEIVING_SHARE) {
      return Optional.of(ActivityReport.Activity.RECEIVING);
    }
    if (isPolling) {
      return Optional.of(ActivityReport.Activity.POLLING);
    }
    return waitNanos < elapsedNanos * EXECUTING_SHARE
        ? Optional.of(ActivityReport.Activity.EXECUTING)
        : Optional.empty();
  }
}
