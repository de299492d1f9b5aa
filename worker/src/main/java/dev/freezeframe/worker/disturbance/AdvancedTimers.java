package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.KernelTimers.Timer;
import dev.freezeframe.worker.linux.ProcessTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Adds up the stopped time that each kernel timer has counted. A timer that has counted too much
 * disturbs the command only if it expires.
 */
final class AdvancedTimers {
  private record Key(int ownerId, String description) {}

  private record Entry(Timer timer, Duration stoppedTime) {
    boolean isAdvanced() {
      return timer.exact() || stoppedTime.compareTo(DisturbanceDetector.TOLERANCE) > 0;
    }
  }

  private final Map<Key, Entry> entries = new HashMap<>();

  /** Records that {@code timers} were running during another {@code stoppedTime}. */
  void addStoppedTime(List<Timer> timers, Duration stoppedTime) {
    Map<Key, Entry> previousEntries = Map.copyOf(entries);
    entries.values().removeIf(entry -> !entry.isAdvanced());
    for (Timer timer : timers) {
      var key = new Key(timer.ownerId(), timer.description());
      Entry previous = previousEntries.get(key);
      if (previous == null) {
        if (timer.exact() || !timer.timeout().isPollingInterval()) {
          entries.merge(key, new Entry(timer, stoppedTime), AdvancedTimers::selectEarlier);
        }
      } else if (!previous.isAdvanced()) {
        var entry = new Entry(timer, previous.stoppedTime().plus(stoppedTime));
        entries.merge(key, entry, AdvancedTimers::selectEarlier);
      }
    }
  }

  private static Entry selectEarlier(Entry first, Entry second) {
    return getExpiryNanos(first) - getExpiryNanos(second) <= 0 ? first : second;
  }

  private static long getExpiryNanos(Entry entry) {
    return entry.timer().timeout().earliestExpiryNanos();
  }

  boolean hasAdvancedTimer() {
    return entries.values().stream().anyMatch(Entry::isAdvanced);
  }

  /** Describes an advanced timer that can have expired by now. */
  Optional<String> findExpiredTimer() {
    return entries.values().stream()
        .filter(entry -> entry.isAdvanced() && isExpired(entry))
        .findAny()
        .map(entry -> entry.timer().description());
  }

  /** Removes the timers whose owners have ended before the expiry. */
  void removeCancelledTimers() {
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
