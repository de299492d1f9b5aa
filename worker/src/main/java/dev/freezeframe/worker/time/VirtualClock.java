package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.KernelClock;
import java.time.Duration;
import java.util.Optional;

/**
 * A task's clocks: the kernel's, minus one offset, which is the sum of the hidden intervals. Only
 * the tracer thread changes it, and only while the task is stopped.
 */
final class VirtualClock {
  /** The set of the IDs of all clocks that the kernel has for elapsed and wall time. */
  private static final int VIRTUAL_CLOCK_IDS = 0xbf3;

  private static final Duration INPUT_AGE_LIMIT = Duration.ofDays(1);

  /** A moment on {@code CLOCK_MONOTONIC} and {@code CLOCK_MONOTONIC_RAW}, whose rates differ. */
  private record Reading(long monotonicNanos, long rawNanos) {}

  private final FileTimes fileTimes =
      new FileTimes(() -> (System.currentTimeMillis() + 1) * Timespec.NANOS_PER_MILLI);
  private volatile long offsetNanos;
  private volatile Optional<Reading> stopTime = Optional.empty();

  static boolean isVirtual(int clockId) {
    return clockId >= 0 && clockId < Integer.SIZE && (VIRTUAL_CLOCK_IDS >> clockId & 1) == 1;
  }

  FileTimes getFileTimes() {
    return fileTimes;
  }

  long getOffsetNanos() {
    return offsetNanos;
  }

  /** Returns the task's {@code CLOCK_MONOTONIC}. */
  long readNanos() {
    return stopTime.map(Reading::monotonicNanos).orElseGet(System::nanoTime) - offsetNanos;
  }

  /** Stops the clock at the present moment, also if it has been stopped at an earlier one. */
  void stop() {
    stopTime =
        Optional.of(
            new Reading(System.nanoTime(), KernelClock.readNanos(KernelClock.MONOTONIC_RAW)));
  }

  /** Lets the clock continue with a jump over the stop. */
  void startAfterVisibleStop() {
    stopTime = Optional.empty();
  }

  /**
   * Lets the clock continue where it has stopped. Up to one timer tick stays visible, because the
   * coarse clocks must not run backwards either.
   */
  void startAfterHiddenStop() {
    Reading start = stopTime.orElseThrow();
    long coarseNanos = KernelClock.readNanos(KernelClock.MONOTONIC_COARSE);
    long rawNanos = KernelClock.readNanos(KernelClock.MONOTONIC_RAW);
    hideInterval(Math.min(coarseNanos - start.monotonicNanos(), rawNanos - start.rawNanos()));
    stopTime = Optional.empty();
  }

  /**
   * Sets back the stopped clock of a task that has not started, as if by an earlier stop. The
   * task's inputs are new, and keep their ages.
   */
  void inheritOffset(long nanos) {
    long endNanos = KernelClock.readNanos(KernelClock.REALTIME) - INPUT_AGE_LIMIT.toNanos();
    // No clock may become negative.
    offsetNanos = Math.min(nanos, System.nanoTime() / 100 * 99);
    fileTimes.addInterval(endNanos, offsetNanos);
  }

  private synchronized void hideInterval(long durationNanos) {
    if (durationNanos > 0) {
      fileTimes.addInterval(KernelClock.readNanos(KernelClock.REALTIME_COARSE), durationNanos);
      offsetNanos = offsetNanos + durationNanos;
    }
  }
}
