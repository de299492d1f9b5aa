package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.protocol.WorkerId;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What the leader knows about the attempts of a run that is paused or stepping.
 *
 * @param missingTasks the attempts that may be executing. During a step, those that were missing
 *     when it began.
 * @param lostTasks the assigned tasks that are known to be dead
 * @param unreachableWorkers the workers that do not answer, and whose tasks may be alive
 * @param blockedCalls the calls of stopped attempts that have yet to return
 * @param isCutReplicated whether every part and message in flight is on its worker and elsewhere
 * @param timing present if this leader completed the freeze of the current epoch
 * @param acknowledgements a live view, which can also have those of other epochs
 */
public record FreezeStatus(
    List<MissingTask> missingTasks,
    Set<Integer> lostTasks,
    List<UnreachableWorker> unreachableWorkers,
    List<BlockedCall> blockedCalls,
    boolean isCutReplicated,
    Optional<FreezeTiming> timing,
    Acknowledgements acknowledgements) {
  /** The status of a run that is running or finished. */
  public static final FreezeStatus NONE =
      new FreezeStatus(
          List.of(),
          Set.of(),
          List.of(),
          List.of(),
          false,
          Optional.empty(),
          new Acknowledgements(0));

  /** A call in which a stopped thread sleeps uninterruptibly. */
  public record BlockedCall(int task, int attemptNumber, WorkerId worker, String description) {}

  /** A worker and the number of its live tasks in the run. */
  public record UnreachableWorker(WorkerId worker, int taskCount, boolean isFenced) {}
}
