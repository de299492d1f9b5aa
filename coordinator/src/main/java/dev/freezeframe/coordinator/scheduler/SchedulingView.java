package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * What the unfinished tasks of one run are waiting for.
 *
 * @param activities by task index; meaningful for assigned tasks
 * @param blockingReasons why ready tasks with those requirements are not being placed
 * @param startableCounts how many of those tasks would start if workers had the capacity
 * @param isQueued whether a task is among those ready tasks
 * @param isDeferred whether a task is held back until the tasks that it receives from have started
 * @param unreachablePeers the live workers to which a worker cannot connect
 */
public record SchedulingView(
    List<ActivityReport.Activity> activities,
    Map<Requirements, BlockingReason> blockingReasons,
    Map<Requirements, Integer> startableCounts,
    IntPredicate isQueued,
    IntPredicate isDeferred,
    Map<WorkerId, List<WorkerId>> unreachablePeers,
    Set<WorkerId> workersLowOnDiskSpace) {
  public static final SchedulingView EMPTY =
      new SchedulingView(List.of(), Map.of(), Map.of(), _ -> false, _ -> false, Map.of(), Set.of());

  /** Why a ready task has no worker. */
  public enum BlockingReason {
    /** Every suitable worker is busy. */
    FREE_CAPACITY,
    /** No worker has the labels and the memory that the task requires. */
    MATCHING_WORKER,
    /** Tasks that wait for each other need more memory at once than the workers have. */
    CYCLE_MEMORY,
    POOL,
    JOB_LIMIT,
    /** The runs of the user have all slots of the user's quota. */
    QUOTA
  }
}
