package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.MachineId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The latest large saves in which one machine was the producer, or those in which it was the peer.
 */
final class SaveHistory {
  private static final int MAX_SAVE_COUNT = 4;

  /** The bytes and the time of one or more saves. */
  record Sum(double sizeBytes, double durationMs) {
    double getRate() {
      return sizeBytes / durationMs;
    }
  }

  private record Save(Optional<MachineId> otherEnd, Sum sum) {}

  private final Deque<Save> saves = new ArrayDeque<>();
  private long saveCount;

  /** Returns the new {@link #getSaveCount}. */
  long addSave(Optional<MachineId> otherEnd, long sizeBytes, long durationMs) {
    if (saves.size() == MAX_SAVE_COUNT) {
      saves.removeFirst();
    }
    saves.addLast(
        new Save(otherEnd, new Sum((double) sizeBytes, (double) Math.max(1, durationMs))));
    return ++saveCount;
  }

  long getSaveCount() {
    return saveCount;
  }

  /**
   * Sums the saves whose other end is unknown or passes {@code otherEndFilter}. Each save halves
   * the weight of the earlier ones.
   */
  Sum sumSaves(Predicate<MachineId> otherEndFilter) {
    double sizeBytes = 0;
    double durationMs = 0;
    for (Save save : saves) {
      if (save.otherEnd().map(otherEndFilter::test).orElse(true)) {
        sizeBytes = sizeBytes / 2 + save.sum().sizeBytes();
        durationMs = durationMs / 2 + save.sum().durationMs();
      }
    }
    return new Sum(sizeBytes, durationMs);
  }

  /** Counts the distinct other ends of the saves that pass {@code isSlow}. */
  long countSlowEnds(Predicate<Sum> isSlow) {
    return saves.stream()
        .filter(save -> isSlow.test(save.sum()))
        .map(Save::otherEnd)
        .distinct()
        .count();
  }
}
