package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.KernelTimers.Timer;
import dev.freezeframe.worker.disturbance.KernelTimers.TimerKind;
import dev.freezeframe.worker.linux.ProcessTable;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Adds up the stopped time that each kernel timer has counted. A timer that has counted too much
 * disturbs the command only if it expires.
 */
final class AdvancedTimers {
  /** Covers the error of converting a deadline between clocks, and a thread that stops late. */
  private static final Duration EXPIRY_MARGIN = Duration.ofMillis(100);

  private record Key(int ownerId, String description) {}

  private record Entry(Timer timer, Duration stoppedTime, long latestExpiryNanos) {
    Entry(Timer timer, long stopNanos, Duration stoppedTime) {
      this(
          timer,
          stoppedTime,
          stopNanos + EXPIRY_MARGIN.toNanos() + timer.timeout().maxRemaining().toNanos());
    }

    /** A thread that has begun another wait counts its stopped time from zero. */
    boolean hasEndedBefore(Timer next, long stopNanos) {
      return timer.kind() == TimerKind.WAIT
          && (stopNanos - latestExpiryNanos > 0
              || next.timeout().earliestExpiryNanos() - latestExpiryNanos > 0);
    }

    boolean isAdvanced() {
      return timer.kind() == TimerKind.EXACT
          || stoppedTime.compareTo(DisturbanceDetector.TOLERANCE) > 0;
    }
  }

  private final Map<Key, Entry> entries = new HashMap<>();

  /**
   * Records that {@code timers}, found in the stop that began at {@code stopNanos}, were running
   * during that stop, which took {@code stopLength}, and during {@code earlierTime} of unsampled
   * stops.
   */
  void addStoppedTime(
      List<Timer> timers, long stopNanos, Duration stopLength, Duration earlierTime) {
    Map<Key, Entry> previousEntries = Map.copyOf(entries);
    entries.values().removeIf(entry -> !entry.isAdvanced());
    for (Timer timer : timers) {
      var key = new Key(timer.ownerId(), timer.description());
      Entry previous = previousEntries.get(key);
      Duration stoppedTime = earlierTime.plus(getCountedTime(timer, stopLength));
      if (previous == null
          || (!previous.isAdvanced() && previous.hasEndedBefore(timer, stopNanos))) {
        if (timer.kind() == TimerKind.EXACT || !timer.timeout().isPollingInterval()) {
          entries.merge(
              key, new Entry(timer, stopNanos, stoppedTime), AdvancedTimers::selectEarlier);
        }
      } else if (!previous.isAdvanced()) {
        var entry = new Entry(timer, stopNanos, previous.stoppedTime().plus(stoppedTime));
        entries.merge(key, entry, AdvancedTimers::selectEarlier);
      }
    }
  }

  /** Within the tolerance, a wait counts only the part of a stop that precedes its expiry. */
  private static Duration getCountedTime(Timer timer, Duration stopLength) {
    return timer.kind() != TimerKind.WAIT || stopLength.compareTo(DisturbanceDetector.TOLERANCE) > 0
        ? stopLength
        : Collections.min(List.of(stopLength, timer.timeout().maxRemaining()));
  }

  private static Entry selectEarlier(Entry first, Entry second) {
    return getExpiryNanos(first) - getExpiryNanos(second) <= 0 ? first : second;
  }

  private static long getExpiryNanos(Entry entry) {
    return entry.timer().timeout().earliestExpiryNanos();
  }

  boolean hasPendingTimer() {
    return entries.values().stream().anyMatch(entry -> entry.isAdvanced() && !isExpired(entry));
  }

  /** Returns when the first advanced timer that matches {@code filter} can expire. */
  OptionalLong findEarliestExpiry(Predicate<Timer> filter) {
    return entries.values().stream()
        .filter(entry -> entry.isAdvanced() && filter.test(entry.timer()))
        .mapToLong(AdvancedTimers::getExpiryNanos)
        .min();
  }

  /** Describes an advanced timer that can have expired by now. */
  Optional<String> findExpiredTimer() {
    for (Entry entry : entries.values()) {
      if (entry.isAdvanced() && isExpired(entry)) {
        return Optional.of(entry.timer().description());
      }
    }
    return Optional.empty();
  }

  /** Removes the timers whose owners have ended before the expiry. */
  void removeCancelledTimers() {
    if (entries.isEmpty()) {
      return;
    }
    var table = new ProcessTable();
    entries
        .values()
        .removeIf(
            entry -> table.readStatus(entry.timer().ownerId()).isEmpty() && !isExpired(entry));
  }

  private static boolean isExpired(Entry entry) {
    return System.nanoTime() - getExpiryNanos(entry) >= 0;
  }
}
