package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.protocol.AttemptTiming;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.List;

/**
 * Where the time of one completed freeze went, on the leader's clock.
 *
 * @param pauseCommit from proposing the epoch until it was applied
 * @param halfCollected from then until half of the workers had acknowledged
 * @param ninetyPercentCollected from then until 90% had
 * @param collection from then until the last acknowledgement
 * @param frozenCommit from then until {@code frozen} was applied
 * @param slowestWorkers the last workers to acknowledge, slowest first
 */
public record FreezeTiming(
    Duration pauseCommit,
    Duration halfCollected,
    Duration ninetyPercentCollected,
    Duration collection,
    Duration frozenCommit,
    List<WorkerTiming> slowestWorkers) {
  /**
   * One worker's share of the collection. What its slowest attempt does not account for was spent
   * in the broadcast and the acknowledgement.
   */
  public record WorkerTiming(WorkerId worker, Duration roundTrip, AttemptTiming slowestAttempt) {}
}
