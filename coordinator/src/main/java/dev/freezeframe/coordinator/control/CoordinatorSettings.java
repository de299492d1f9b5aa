package dev.freezeframe.coordinator.control;

import java.time.Duration;

/**
 * The tunable parts of the control protocol.
 *
 * @param fenceTimeout the lease duration plus the watchdog's grace period and the drift margin
 * @param relayGroupSize how many workers share one relay, the relay included
 * @param minRelayedWorkerCount a run on fewer workers gets its directives by flat broadcast
 */
public record CoordinatorSettings(
    Duration fenceTimeout, int relayGroupSize, int minRelayedWorkerCount) {
  public static final int DEFAULT_RELAY_GROUP_SIZE = 16;
  public static final int DEFAULT_MIN_RELAYED_WORKER_COUNT = 256;

  public CoordinatorSettings(Duration fenceTimeout) {
    this(fenceTimeout, DEFAULT_RELAY_GROUP_SIZE, DEFAULT_MIN_RELAYED_WORKER_COUNT);
  }
}
