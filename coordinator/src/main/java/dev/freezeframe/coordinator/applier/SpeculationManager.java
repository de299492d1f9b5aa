package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Applies the records that move or duplicate a late attempt.
 *
 * <p>A duplicate freezes with its run, but nothing reads its outputs, log or variables. It ends in
 * one of two ways. It is <em>promoted</em> to the current attempt if it succeeds first, or if the
 * current attempt's worker is lost. In every other case it is <em>discarded</em>: if it fails, if
 * the current attempt ends or is suspended, or if an engineer debugs the task.
 */
public final class SpeculationManager {
  private SpeculationManager() {}

  /** Returns whether the task has a live attempt that another one may replace. */
  public static boolean canReplaceAttempt(Run run, int task) {
    TaskState state = run.getTask(task);
    return RunStates.isRunning(run.getHeader())
        && state.getPhase() == TaskState.Phase.ASSIGNED
        && !state.hasDuplicate()
        && run.haveDependenciesSucceeded(task)
        && !TaskStates.isSuspended(state)
        && !isBeingDebugged(run, task);
  }

  public static boolean isBeingDebugged(Run run, int task) {
    AttemptState attempt = run.getTask(task).getCurrent();
    return attempt.getIsDebugged()
        || attempt.getCommittedHitOrdinal() > 0
        || RunStates.hasBreakpoint(run.getHeader(), run.getGraph().getTaskName(task));
  }

  /** Returns the tasks that have started from the unsaved outputs of the current attempt. */
  public static List<Integer> listEarlyConsumers(Run run, int task) {
    return Arrays.stream(run.getGraph().getDependents(task))
        .filter(run::hasUncommittedInputs)
        .boxed()
        .toList();
  }

  /** Returns whether two attempts of the task may execute at once. */
  public static boolean allowsDuplicates(TaskGraph graph, int task) {
    TaskPlan plan = graph.getTask(task);
    return (plan.getCacheable()
            || plan.getSpeculate()
            || graph.hasSharedWorkspace()
            // An action that its client does not cache may have side effects.
            || plan.getRemoteAction().getCacheKeysCount() > 0)
        && !graph.hasChannels(task)
        // A pool may exist for mutual exclusion.
        && !plan.getRequirements().hasPool();
  }

  /** Each attempt gets at most one duplicate. */
  public static boolean canDuplicateAttempt(Run run, int task) {
    TaskState state = run.getTask(task);
    return allowsDuplicates(run.getGraph(), task)
        && canReplaceAttempt(run, task)
        && !state.hasUnreapedLoser()
        && !state.getCurrent().getWasDuplicated();
  }

  static void applyDuplicateAssigned(Run run, AttemptAssigned assigned, ClusterState cluster) {
    int task = assigned.getAttempt().getTask();
    if (!run.getGraph().hasTask(task)
        || !canDuplicateAttempt(run, task)
        || assigned.getAttempt().getNumber()
            != TaskStates.getNextAttemptNumber(run.getTask(task))) {
      throw createRefusal(assigned.getAttempt(), "start as a duplicate");
    }
    TaskState state = run.getTask(task);
    WorkerId worker = WorkerId.of(assigned.getWorker());
    if (!cluster.isLive(assigned.getWorker())
        || cluster.isDrained(worker)
        || worker.equals(WorkerId.of(state.getCurrent().getWorker()))) {
      throw createRefusal(assigned.getAttempt(), "start on worker " + worker);
    }
    long nowMs = cluster.getRunningTimeMs(run);
    run.setTask(
        task,
        state.toBuilder()
            .setCurrent(state.getCurrent().toBuilder().setWasDuplicated(true))
            .setLastDuplicateNumber(assigned.getAttempt().getNumber())
            .setDuplicate(
                AttemptState.newBuilder()
                    .setNumber(assigned.getAttempt().getNumber())
                    .setWorker(assigned.getWorker())
                    .setCreatedAtRunningTimeMs(nowMs)
                    .setAssignedAtRunningTimeMs(nowMs)
                    .setAssignedEpoch(run.getHeader().getEpoch())));
  }

  static void applyMoved(Run run, AttemptId attempt, ClusterState cluster) {
    run.checkCurrent(attempt, TaskState.Phase.ASSIGNED);
    if (!canReplaceAttempt(run, attempt.getTask())) {
      throw createRefusal(attempt, "be moved");
    }
    Supersession.supersedeWithConsumers(
        run, List.of(attempt.getTask()), AttemptState.SupersessionCause.MOVED, cluster);
  }

  /** Keeps the attempt from being moved or overtaken. */
  static void applyDebugged(Run run, AttemptId attempt) {
    run.checkCurrent(attempt, TaskState.Phase.ASSIGNED);
    discardDuplicate(run, attempt.getTask());
    run.updateAttempt(attempt.getTask(), state -> state.setIsDebugged(true));
  }

  /** Does nothing if the task has no duplicate. */
  static void discardDuplicate(Run run, int task) {
    TaskState state = run.getTask(task);
    if (state.hasDuplicate()) {
      run.setTask(
          task,
          state.toBuilder()
              .clearDuplicate()
              .setUnreapedLoser(Supersession.createUnreapedAttempt(run, state.getDuplicate())));
    }
  }

  static void discardDuplicates(Run run, IntPredicate taskFilter) {
    Arrays.stream(run.listTasksWithDuplicates())
        .filter(taskFilter)
        .forEach(task -> discardDuplicate(run, task));
  }

  /** A drain waits only for current attempts, so no duplicate may be promoted there later. */
  static void discardDrainedDuplicates(ClusterState cluster) {
    for (Run run : cluster.getActiveRuns()) {
      discardDuplicates(
          run,
          task -> cluster.isDrained(WorkerId.of(run.getTask(task).getDuplicate().getWorker())));
    }
  }

  /** Makes the duplicate the current attempt, and supersedes that for {@code cause}. */
  static void promoteDuplicate(
      Run run, int task, AttemptState.SupersessionCause cause, ClusterState cluster) {
    Supersession.supersedeWithConsumers(
        run,
        listEarlyConsumers(run, task),
        AttemptState.SupersessionCause.UPSTREAM_SUPERSEDED,
        cluster);
    TaskState state = run.getTask(task);
    AttemptState loser = state.getCurrent();
    TaskState.Builder next =
        state.toBuilder()
            .clearDuplicate()
            .setCurrent(state.getDuplicate())
            .addEarlier(
                loser.toBuilder()
                    .setSupersessionCause(cause)
                    .setEndedAtRunningTimeMs(cluster.getRunningTimeMs(run)));
    if (cluster.isLive(loser.getWorker())) {
      next.setUnreapedLoser(Supersession.createUnreapedAttempt(run, loser));
    }
    run.setTask(task, next);
  }

  private static RefusalException createRefusal(AttemptId attempt, String action) {
    return new RefusalException(
        RefusalException.Code.CONFLICT,
        "attempt " + Identifiers.toBundleId(attempt) + " cannot " + action);
  }
}
