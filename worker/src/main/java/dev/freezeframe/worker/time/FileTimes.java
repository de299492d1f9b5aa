package dev.freezeframe.worker.time;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Maps the times on disk, which stay real, to the task's wall clock and back. The mapping keeps
 * their order, and changes no time before the first hidden interval. All values are nanoseconds
 * since 1970. Thread-safe.
 */
final class FileTimes {
  /** A time that is this far ahead was not read from a clock, and keeps its value on disk. */
  private static final Duration MAX_LEAD = Duration.ofDays(365);

  /** A hidden interval that ends at {@code endNanos}, after which the clock has this offset. */
  private record Interval(long endNanos, long offsetNanos) {}

  /**
   * The part of the mapping that the {@link StatStub} applies. A time before {@code
   * oldLimitSeconds} is unchanged, and one from {@code newStartSeconds} until {@code
   * newLimitSeconds} loses {@code offsetNanos}.
   */
  record Bounds(
      long offsetNanos, long oldLimitSeconds, long newStartSeconds, long newLimitSeconds) {}

  private final LongSupplier wallClock;
  private final NavigableMap<Long, Interval> intervalsByRealStart = new TreeMap<>();
  private final NavigableMap<Long, Interval> intervalsByVirtualStart = new TreeMap<>();

  /** How far the host's clock has stepped back into the intervals, which move with it. */
  private long stepNanos;

  private long limitNanos;

  FileTimes(LongSupplier wallClock) {
    this.wallClock = wallClock;
  }

  synchronized void addInterval(long endNanos, long durationNanos) {
    long startNanos = endNanos - durationNanos;
    long previousOffsetNanos = 0;
    if (intervalsByRealStart.isEmpty()) {
      limitNanos = endNanos + MAX_LEAD.toNanos();
    } else {
      followClockStep(startNanos);
      previousOffsetNanos = intervalsByRealStart.lastEntry().getValue().offsetNanos();
    }
    var interval = new Interval(endNanos + stepNanos, previousOffsetNanos + durationNanos);
    intervalsByRealStart.put(startNanos + stepNanos, interval);
    intervalsByVirtualStart.put(startNanos + stepNanos - previousOffsetNanos, interval);
  }

  synchronized Bounds getBounds() {
    if (intervalsByRealStart.isEmpty()) {
      return new Bounds(0, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    }
    followClockStep(wallClock.getAsLong());
    Interval last = intervalsByRealStart.lastEntry().getValue();
    return new Bounds(
        last.offsetNanos(),
        Math.floorDiv(intervalsByRealStart.firstKey() - stepNanos, Timespec.NANOS_PER_SECOND),
        Math.ceilDiv(last.endNanos() - stepNanos, Timespec.NANOS_PER_SECOND),
        Math.floorDiv(limitNanos, Timespec.NANOS_PER_SECOND));
  }

  /** A time within a hidden interval becomes the time at which the task's clock stood. */
  synchronized long convertToVirtual(long realNanos) {
    return findInterval(intervalsByRealStart, realNanos)
        .map(last -> Math.max(realNanos, last.endNanos() - stepNanos) - last.offsetNanos())
        .orElse(realNanos);
  }

  /** A time that lay in the future when it was set keeps its lead, whatever stops follow. */
  synchronized long convertModificationTime(long realNanos, long changeNanos) {
    return realNanos <= changeNanos || realNanos >= limitNanos
        ? convertToVirtual(realNanos)
        : convertToVirtual(changeNanos) + (realNanos - changeNanos);
  }

  synchronized long convertToReal(long virtualNanos) {
    return virtualNanos
        + findInterval(intervalsByVirtualStart, virtualNanos).map(Interval::offsetNanos).orElse(0L);
  }

  /** Returns the last interval that starts before {@code nanos}. */
  private Optional<Interval> findInterval(NavigableMap<Long, Interval> intervals, long nanos) {
    if (nanos >= limitNanos) {
      return Optional.empty();
    }
    followClockStep(wallClock.getAsLong());
    return Optional.ofNullable(intervals.lowerEntry(nanos + stepNanos)).map(Map.Entry::getValue);
  }

  /** Keeps the last interval before {@code nowNanos}, so that new files get the whole offset. */
  private void followClockStep(long nowNanos) {
    stepNanos =
        Math.max(stepNanos, intervalsByRealStart.lastEntry().getValue().endNanos() - nowNanos);
  }
}
