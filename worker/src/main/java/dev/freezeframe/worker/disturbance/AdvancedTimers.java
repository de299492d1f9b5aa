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

  /**
   * A stop in which the timers were examined.
   *
   * @param earlierTime the total length of the {@code earlierStopCount} unsampled stops before it
   * @param addsUpSleeps whether its sleeps continue the total of those that have expired
   */
  record Sample(
      long stopNanos,
      Duration stopLength,
      Duration earlierTime,
      int earlierStopCount,
      boolean addsUpSleeps) {}

  private record Key(int ownerId, String description) {}

  /** With {@code addsUp}, the expiry passes {@code stoppedTime} on to later sleeps. */
  private record Entry(Timer timer, Duration stoppedTime, long latestExpiryNanos, boolean addsUp) {
    /** A thread that has begun another wait does not continue this entry. */
    boolean hasEndedBefore(Timer next, long stopNanos) {
      return timer.endsWithCall()
          && ((isPollingSleep() && stopNanos - getExpiryNanos(this) >= 0)
              || stopNanos - latestExpiryNanos > 0
              || next.timeout().earliestExpiryNanos() - latestExpiryNanos > 0);
    }

    boolean isPollingSleep() {
      return addsUp && timer.timeout().isPollingInterval();
    }

    boolean isAdvanced() {
      return timer.kind() == TimerKind.EXACT
          || stoppedTime.compareTo(DisturbanceDetector.TOLERANCE) > 0;
    }
  }

  private final Map<Key, Entry> entries = new HashMap<>();

  /** The stopped time that successive sleeps have counted. Concurrent ones do not add up. */
  private Duration expiredSleepTime = Duration.ZERO;

  /** Records that {@code timers} were running during the stops of {@code sample}. */
  void addStoppedTime(List<Timer> timers, Sample sample) {
    Map<Key, Entry> previousEntries = Map.copyOf(entries);
    entries.values().removeIf(entry -> !entry.isAdvanced());
    for (Entry entry : previousEntries.values()) {
      if (entry.addsUp()
          && !entry.isAdvanced()
          && sample.stopNanos() - getExpiryNanos(entry) >= 0) {
        expiredSleepTime = Collections.max(List.of(expiredSleepTime, entry.stoppedTime()));
      }
    }
    for (Timer timer : timers) {
      var key = new Key(timer.ownerId(), timer.description());
      Optional<Entry> previous = Optional.ofNullable(previousEntries.get(key));
      if (previous.filter(Entry::isAdvanced).isEmpty()) {
        createEntry(
                timer, sample, previous.filter(it -> !it.hasEndedBefore(timer, sample.stopNanos())))
            .ifPresent(entry -> entries.merge(key, entry, AdvancedTimers::selectEarlier));
      }
    }
  }

  /** {@code continued} is the entry that an earlier sample has made for the same timer. */
  private Optional<Entry> createEntry(Timer timer, Sample sample, Optional<Entry> continued) {
    boolean addsUp = timer.isSleep() && sample.addsUpSleeps();
    boolean isPolling =
        continued.map(Entry::isPollingSleep).orElse(true)
            && timer.kind() != TimerKind.EXACT
            && timer.timeout().isPollingInterval();
    if (isPolling && !addsUp) {
      return Optional.empty();
    }
    Duration previousTime =
        Collections.max(
            List.of(
                continued.map(Entry::stoppedTime).orElse(Duration.ZERO),
                addsUp ? expiredSleepTime : Duration.ZERO));
    Duration remaining = timer.timeout().maxRemaining();
    Duration countedTime =
        isPolling ? getPollingTime(remaining, sample) : getCountedTime(timer, sample);
    return Optional.of(
        new Entry(
            timer,
            previousTime.plus(countedTime),
            sample.stopNanos() + EXPIRY_MARGIN.toNanos() + remaining.toNanos(),
            addsUp));
  }

  /** Within the tolerance, a wait counts only the part of a stop that precedes its expiry. */
  private static Duration getCountedTime(Timer timer, Sample sample) {
    Duration stopLength = sample.stopLength();
    return sample
        .earlierTime()
        .plus(
            !timer.endsWithCall() || stopLength.compareTo(DisturbanceDetector.TOLERANCE) > 0
                ? stopLength
                : Collections.min(List.of(stopLength, timer.timeout().maxRemaining())));
  }

  /** A stop of any length takes only the {@code remaining} part of one interval from a loop. */
  private static Duration getPollingTime(Duration remaining, Sample sample) {
    Duration maxTime = Collections.max(List.of(remaining, Duration.ZERO));
    return Collections.min(List.of(sample.stopLength(), maxTime))
        .plus(
            Collections.min(
                List.of(sample.earlierTime(), maxTime.multipliedBy(sample.earlierStopCount()))));
  }

  private static Entry selectEarlier(Entry first, Entry second) {
    return getExpiryNanos(first) - getExpiryNanos(second) <= 0 ? first : second;
  }

  private static long getExpiryNanos(Entry entry) {
    return entry.timer().timeout().earliestExpiryNanos();
  }

  boolean hasPendingTimer() {
    return entries.values().stream()
        .anyMatch(entry -> (entry.isAdvanced() || entry.addsUp()) && !isExpired(entry));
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
    entries
        .values()
        .removeIf(
            entry -> ProcessTable.readGroupId(entry.timer().ownerId()) < 0 && !isExpired(entry));
  }

  private static boolean isExpired(Entry entry) {
    return System.nanoTime() - getExpiryNanos(entry) >= 0;
  }
}
