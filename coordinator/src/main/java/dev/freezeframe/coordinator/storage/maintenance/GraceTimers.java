package dev.freezeframe.coordinator.storage.maintenance;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Measures for how long each key has been in some condition without interruption. Free of I/O. */
final class GraceTimers<K> {
  private final Duration gracePeriod;
  private final Map<K, Long> startNanos = new HashMap<>();

  GraceTimers(Duration gracePeriod) {
    this.gracePeriod = gracePeriod;
  }

  /**
   * Takes all keys that are in the condition now, and returns those whose grace period has passed.
   */
  List<K> selectExpired(Set<K> keys, long nowNanos) {
    startNanos.keySet().retainAll(keys);
    return keys.stream()
        .filter(
            key ->
                nowNanos - startNanos.computeIfAbsent(key, _ -> nowNanos) >= gracePeriod.toNanos())
        .toList();
  }

  /** {@code key} must have been in the last call of {@link #selectExpired}. */
  long getStartNanos(K key) {
    return Objects.requireNonNull(startNanos.get(key));
  }

  void restartTimer(K key) {
    startNanos.remove(key);
  }
}
