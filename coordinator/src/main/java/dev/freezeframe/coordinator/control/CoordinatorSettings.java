package dev.freezeframe.coordinator.control;

import java.time.Duration;

/**
 * The tunable parts of the control protocol.
 *
 * @param fenceTimeout the lease duration plus the watchdog's grace period and the drift margin
 * @param relayGroupSize how many workers share one relay, the relay included
 * @param minRelayedWorkerCount a run on fewer workers gets its directives by flat broadcast
 * @param pacedFramesPerInterval see {@link DesiredStatePublisher}
 * @param maxUnfinishedPlanBytes the limit on the serialized plans of all unfinished runs
 * @param maxTasksPerStep more tasks are changed in slices, or off the control thread
 * @param replacesLateAttempts false only for comparisons in the simulator; see
 *     journal/late-attempts.md
 */
public record CoordinatorSettings(
    Duration fenceTimeout,
    int relayGroupSize,
    int minRelayedWorkerCount,
    int pacedFramesPerInterval,
    long maxUnfinishedPlanBytes,
    int maxTasksPerStep,
    boolean replacesLateAttempts) {
  public static final int DEFAULT_RELAY_GROUP_SIZE = 16;
  public static final int DEFAULT_MIN_RELAYED_WORKER_COUNT = 256;

  /** About 20,000 frames per second, which is what a virtual machine can send. */
  public static final int DEFAULT_PACED_FRAMES_PER_INTERVAL = 64;

  public static final long DEFAULT_MAX_UNFINISHED_PLAN_BYTES = 1L << 30;

  /** A few milliseconds of work. */
  public static final int DEFAULT_MAX_TASKS_PER_STEP = 2048;

  /** A run takes several times its serialized plan in memory, and finished runs are kept too. */
  public static final int HEAP_BYTES_PER_PLAN_BYTE = 8;

  public CoordinatorSettings(
      Duration fenceTimeout,
      int relayGroupSize,
      int minRelayedWorkerCount,
      int pacedFramesPerInterval,
      long maxUnfinishedPlanBytes) {
    this(
        fenceTimeout,
        relayGroupSize,
        minRelayedWorkerCount,
        pacedFramesPerInterval,
        maxUnfinishedPlanBytes,
        DEFAULT_MAX_TASKS_PER_STEP,
        /* replacesLateAttempts= */ true);
  }

  public CoordinatorSettings(Duration fenceTimeout, int relayGroupSize, int minRelayedWorkerCount) {
    this(
        fenceTimeout,
        relayGroupSize,
        minRelayedWorkerCount,
        DEFAULT_PACED_FRAMES_PER_INTERVAL,
        DEFAULT_MAX_UNFINISHED_PLAN_BYTES);
  }

  public CoordinatorSettings(Duration fenceTimeout) {
    this(fenceTimeout, DEFAULT_RELAY_GROUP_SIZE, DEFAULT_MIN_RELAYED_WORKER_COUNT);
  }
}
