package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.KernelClock;

/**
 * When a timer expires, on the task's {@code CLOCK_MONOTONIC}.
 *
 * @param deadlineNanos is at most {@code errorNanos} too late, and never too early
 * @param intervalNanos 0 unless the timer is periodic
 */
record TimerSetting(long deadlineNanos, long errorNanos, long intervalNanos) {
  /**
   * Interprets an {@code itimerspec} or {@code itimerval} that the kernel has filled in between
   * {@code startNanos} and now.
   */
  static TimerSetting decodeSetting(long[] words, long unit, long startNanos, long offsetNanos) {
    long nowNanos = System.nanoTime();
    return new TimerSetting(
        nowNanos - offsetNanos + Timespec.getNanos(words, 2, unit) + unit,
        nowNanos - startNanos + unit,
        Timespec.getNanos(words, 0, unit));
  }

  static boolean isArmed(long[] words) {
    return words[2] != 0 || words[3] != 0;
  }

  /** Keeps the errors of successive stops from adding up in a timer that has not been changed. */
  TimerSetting alignWith(TimerSetting previous) {
    if (intervalNanos != previous.intervalNanos) {
      return this;
    }
    long driftNanos = deadlineNanos - previous.deadlineNanos;
    if (intervalNanos > 0) {
      driftNanos = Math.floorMod(driftNanos, intervalNanos);
    }
    return driftNanos >= 0 && driftNanos <= errorNanos + previous.errorNanos
        ? new TimerSetting(deadlineNanos - driftNanos, 0, intervalNanos)
        : this;
  }

  /** Moves the deadline back, so that the kernel repeats expirations that it discards. */
  TimerSetting rewindPeriods(long periodCount) {
    return new TimerSetting(deadlineNanos - periodCount * intervalNanos, errorNanos, intervalNanos);
  }

  TimerSetting withError(long nanos) {
    return new TimerSetting(deadlineNanos, nanos, intervalNanos);
  }

  /** Returns an {@code itimerspec} for {@code TIMER_ABSTIME} on the clock {@code clockId}. */
  long[] encodeAbsolute(int clockId, long offsetNanos) {
    long monotonicNanos = System.nanoTime();
    long epochNanos =
        clockId == KernelClock.MONOTONIC ? 0 : KernelClock.readNanos(clockId) - monotonicNanos;
    return encodeWords(deadlineNanos + offsetNanos + epochNanos, Timespec.NANOSECONDS);
  }

  /** Returns an {@code itimerval}. */
  long[] encodeRelative(long offsetNanos) {
    return encodeWords(deadlineNanos + offsetNanos - System.nanoTime(), Timespec.MICROSECONDS);
  }

  private long[] encodeWords(long valueNanos, long unit) {
    long[] words = new long[4];
    Timespec.setNanos(words, 0, unit, intervalNanos);
    // A value of 0 would disarm the timer.
    Timespec.setNanos(words, 2, unit, Math.max(valueNanos, 1));
    return words;
  }
}
