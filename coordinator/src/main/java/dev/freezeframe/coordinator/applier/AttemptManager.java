package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LocalOutputs;
import dev.freezeframe.protocol.Revalidation;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskAbandoned;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the records that start and finish attempts. A paused run refuses both. */
public final class AttemptManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttemptManager.class);
  private static final int REQUIRED_MACHINE_COUNT = 2;

  /** The first release retried a failure after a freeze this often, and its logs must replay. */
  private static final int MAX_STORED_FREEZE_RETRIES = 5;

  /** Without a bound, a task that fits on no disk or fails every worker would run forever. */
  private static final int MAX_LOST_RETRIES = 10;

  private final ClusterState cluster;
  private final RunManager runs;

  public AttemptManager(ClusterState cluster, RunManager runs) {
    this.cluster = cluster;
    this.runs = runs;
  }

  public void applyAssigned(Run run, AttemptAssigned assigned, long timeMs) {
    int task = assigned.getAttempt().getTask();
    run.checkCurrent(assigned.getAttempt(), TaskState.Phase.PENDING);
    if (!RunStates.mayAdvance(run.getHeader(), task)) {
      throw run.createStateRefusal("start a task");
    }
    List<LocalOutputs> uncommittedInputs =
        UncommittedInputs.removeCommitted(run, assigned.getUncommittedInputsList());
    if (!UncommittedInputs.canStart(run, task, uncommittedInputs)
        || !cluster.isLive(assigned.getWorker())) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT, "a dependency was superseded or the worker was lost");
    }
    if (!cluster.followsRule(ReleasedRule.DRAINS_ARE_IGNORED)
        && mayBeReportedAsDrained(run, WorkerId.of(assigned.getWorker()))) {
      throw new RefusalException(RefusalException.Code.CONFLICT, "the worker's machine is drained");
    }
    TaskState.Builder next = run.getTask(task).toBuilder().setPhase(TaskState.Phase.ASSIGNED);
    next.getCurrentBuilder()
        .setWorker(cluster.getRegistration(WorkerId.of(assigned.getWorker())).getIncarnation())
        .addAllUncommittedInputs(uncommittedInputs)
        .setAssignedAtRunningTimeMs(RunStates.getRunningTimeMs(run.getHeader(), timeMs));
    if (!cluster.followsRule(ReleasedRule.ATTEMPT_HISTORY_IS_OMITTED)) {
      next.getCurrentBuilder().setAssignedEpoch(run.getHeader().getEpoch());
    }
    run.setTask(task, next);
  }

  /** A drain is still in progress while the run has a live attempt on the worker's machine. */
  private boolean mayBeReportedAsDrained(Run run, WorkerId worker) {
    return cluster.isDrained(worker)
        && run.getWorkers().stream()
            .filter(other -> getMachine(other).equals(getMachine(worker)))
            .flatMap(other -> run.getPlacements(other).values().stream())
            .noneMatch(
                placement ->
                    placement.disposition() == Assignment.Disposition.EXECUTE
                        && cluster.isLive(placement.incarnation()));
  }

  private String getMachine(WorkerId worker) {
    return cluster.getRegistration(worker).getAddress().getMachine();
  }

  public void applyWaitExpired(Run run, AttemptId attempt) {
    run.checkCurrent(attempt, TaskState.Phase.ASSIGNED);
    run.updateAttempt(attempt.getTask(), state -> state.setHasExpiredWait(true));
  }

  public void applyAbandoned(Run run, TaskAbandoned abandoned, long timeMs) {
    int task = abandoned.getAttempt().getTask();
    run.checkCurrent(abandoned.getAttempt(), TaskState.Phase.PENDING);
    if (!RunStates.isRunning(run.getHeader()) || !run.isReady(task)) {
      throw run.createStateRefusal("abandon task " + task);
    }
    Replays.endReplay(run, task, /* hasSucceeded= */ false, cluster);
    AttemptResult.Builder result = AttemptResult.newBuilder();
    result
        .getTerminationBuilder()
        .setCause(Termination.Cause.LOST)
        .setMessage(abandoned.getMessage());
    storeResult(run, task, TaskState.Phase.FAILED, result.build(), /* isRestored= */ false);
    Suspension.supersedeDescendants(run, task, cluster);
    applyFailurePolicy(run, task, timeMs);
    if (!RunStates.isFinished(run.getHeader())) {
      InferredOrder.orderSequence(run, task, cluster);
    }
    runs.finishIfDone(run, timeMs);
  }

  public void applyFinished(Run run, AttemptFinished finished, long timeMs) {
    int task = finished.getAttempt().getTask();
    boolean isDuplicate = run.isDuplicate(finished.getAttempt());
    if (!isDuplicate) {
      run.checkCurrent(finished.getAttempt(), TaskState.Phase.ASSIGNED);
    }
    if (finished.getEpoch() != run.getHeader().getEpoch()
        || TaskStates.isSuspended(run.getTask(task))
        || !RunStates.mayAdvance(run.getHeader(), task)) {
      throw new RefusalException(
          RefusalException.Code.STALE_EPOCH,
          "the result was reported in epoch " + finished.getEpoch());
    }
    if (run.getTask(task).getCurrent().getUncommittedInputsCount() > 0) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT, "a producer of task " + task + " has not succeeded yet");
    }
    AttemptResult result =
        RemoteActionRules.discardChangedSuccess(
            run, task, WriteConflicts.keepRepeatedFailure(run.getTask(task), finished.getResult()));
    boolean hasSucceeded = result.getTermination().getCause() == Termination.Cause.SUCCESS;
    // The successor of a lost replay takes over its receivers.
    if (result.getTermination().getCause() != Termination.Cause.LOST) {
      Replays.endReplay(run, task, hasSucceeded, cluster);
    }
    if (!isDuplicate && !run.isCurrent(finished.getAttempt(), TaskState.Phase.ASSIGNED)) {
      // It is on a cycle, and may have consumed answers to messages that it has not sent.
      return;
    }
    if (isDuplicate) {
      if (!isSavedSuccess(result, run.getTask(task).getDuplicate())) {
        SpeculationManager.discardDuplicate(run, task);
        return;
      }
      SpeculationManager.promoteDuplicate(
          run, task, AttemptState.SupersessionCause.OVERTAKEN, cluster);
    }
    if (SparedAttempts.mustDiscardResult(run.getTask(task), result)) {
      Supersession.supersedeWithConsumers(
          run, List.of(task), AttemptState.SupersessionCause.INPUTS_CHANGED, cluster);
    } else if (!hasSucceeded) {
      SpeculationManager.discardDuplicate(run, task);
      if (result.getTermination().hasProbePassed()) {
        finishProbe(run, task, result);
      } else {
        storeFailure(run, task, retainLiveHolders(result), timeMs);
      }
    } else if (isSavedSuccess(result, run.getTask(task).getCurrent())) {
      SpeculationManager.discardDuplicate(run, task);
      if (needsReadCheck(run, task, result) || SparedAttempts.isSpared(run.getTask(task))) {
        storeUncheckedSuccess(run, task, result);
      } else {
        InferredOrder.recordUnknownReads(run, task, result);
        storeSuccess(run, task, result);
      }
    } else {
      run.updateAttempt(
          task,
          attempt ->
              attempt.setSaveRound(Math.max(attempt.getSaveRound(), finished.getSaveRound() + 1)));
    }
    runs.finishIfDone(run, timeMs);
  }

  /** After a probe that has passed, another verdict may take the cached result. */
  private void finishProbe(Run run, int task, AttemptResult result) {
    boolean hasPassed = result.getTermination().getProbePassed() && !result.getTouchedByExec();
    storeResult(run, task, TaskState.Phase.FAILED, result, /* isRestored= */ false);
    Supersession.supersedeWithConsumers(
        run, List.of(task), AttemptState.SupersessionCause.RETRIED, cluster);
    if (hasPassed) {
      TaskState state = run.getTask(task);
      int viewVersion = state.getViewVersion() + 1;
      run.setTask(
          task,
          state.toBuilder()
              .setViewVersion(viewVersion)
              .setRevalidation(Revalidation.newBuilder().setProbedViewVersion(viewVersion)));
    }
  }

  /**
   * A failure is stored with any number of copies. Repair takes every holder but the registered
   * incarnation for an earlier one, so it must not see an incarnation that has yet to join.
   */
  private AttemptResult retainLiveHolders(AttemptResult result) {
    if (!result.hasSaved()) {
      return result;
    }
    List<Incarnation> holders =
        result.getSaved().getHoldersList().stream().filter(cluster::isLive).toList();
    return result.toBuilder()
        .setSaved(result.getSaved().toBuilder().clearHolders().addAllHolders(holders))
        .build();
  }

  /** A receipt from an incarnation that has since been replaced may be for a disk that is gone. */
  boolean isDurable(SavedBundle saved) {
    Set<String> machines = new HashSet<>();
    for (Incarnation holder : saved.getHoldersList()) {
      cluster
          .findLiveWorker(holder)
          .ifPresent(worker -> machines.add(worker.getAddress().getMachine()));
    }
    return machines.size() >= REQUIRED_MACHINE_COUNT
        || (saved.getBundle().getEntriesCount() == 0 && saved.getBundle().getBlobsCount() == 0);
  }

  /** The manifest orders a task only after what its original command reads, and no test. */
  private static boolean needsReadCheck(Run run, int task, AttemptResult result) {
    return run.getHeader().getHasReusableResults()
        && run.getGraph().hasSharedWorkspace()
        && (run.getTask(task).hasOverride() || InferredOrder.isSequential(run, task))
        && result.hasObservations();
  }

  private void storeUncheckedSuccess(Run run, int task, AttemptResult result) {
    TaskState state = run.getTask(task);
    run.setTask(
        task,
        state.toBuilder()
            .setPhase(TaskState.Phase.PENDING)
            .setViewVersion(state.getViewVersion() + 1)
            .setCurrent(AttemptState.newBuilder().setNumber(state.getCurrent().getNumber()))
            .setRevalidation(
                Revalidation.newBuilder()
                    .setChecksReads(true)
                    .setExecutedViewVersion(
                        state.getViewVersion() + (SparedAttempts.isSpared(state) ? 0 : 1))
                    .setStale(
                        state.getCurrent().toBuilder()
                            .setResult(result)
                            .setEndedAtRunningTimeMs(cluster.getRunningTimeMs(run)))));
  }

  private boolean isSavedSuccess(AttemptResult result, AttemptState attempt) {
    return result.getTermination().getCause() == Termination.Cause.SUCCESS
        && isDurable(result.getSaved())
        && !usesDrainedPeer(attempt, result.getSaved());
  }

  /** The drain of the producer's own machine waits for the attempt, but that of a peer does not. */
  private boolean usesDrainedPeer(AttemptState attempt, SavedBundle saved) {
    if (cluster.followsRule(ReleasedRule.DRAINS_ARE_IGNORED) || !cluster.hasDrainedMachines()) {
      return false;
    }
    String producerMachine = getMachine(WorkerId.of(attempt.getWorker()));
    return saved.getHoldersList().stream()
        .filter(holder -> cluster.isLive(holder) && cluster.isDrained(WorkerId.of(holder)))
        .anyMatch(holder -> !getMachine(WorkerId.of(holder)).equals(producerMachine));
  }

  void storeSuccess(Run run, int task, AttemptResult result) {
    storeSuccess(run, task, result, /* isRestored= */ false);
  }

  /** {@code isRestored} means that {@code result} has been visible before. */
  void storeSuccess(Run run, int task, AttemptResult result, boolean isRestored) {
    storeResult(run, task, TaskState.Phase.SUCCEEDED, result, isRestored);
    boolean hasSameOutputs = Suspension.compareOutputs(run, task, cluster);
    if (!hasSameOutputs && !isRestored) {
      DyndepEdges.removeAfterSuccess(run, task, cluster);
    }
    InferredOrder.orderAfterWriters(run, task, cluster);
    WriteConflicts.orderAfterOtherWriters(run, task, cluster);
    ReadConflicts.orderReadersAfterWriters(run, task, cluster);
    Suspension.continueDependents(run, task);
  }

  void storeFailure(Run run, int task, AttemptResult result, long timeMs) {
    storeResult(run, task, TaskState.Phase.FAILED, result, /* isRestored= */ false);
    if (result.getTermination().getCause() == Termination.Cause.LOST) {
      // The retry may need the disk space that suspended attempts hold.
      Suspension.supersedeDescendants(run, task, cluster);
    }
    retryOrFail(run, task, result, timeMs);
    if (!RunStates.isFinished(run.getHeader())) {
      InferredOrder.orderSequence(run, task, cluster);
    }
  }

  private void storeResult(
      Run run, int task, TaskState.Phase phase, AttemptResult result, boolean isRestored) {
    TaskState.Builder next = run.getTask(task).toBuilder().setPhase(phase);
    if (phase == TaskState.Phase.SUCCEEDED) {
      next.clearLostAttemptCount();
    }
    if (isRestored) {
      next.getCurrentBuilder().setRestoredAtRunningTimeMs(cluster.getRunningTimeMs(run));
    } else {
      next.getCurrentBuilder().setEndedAtRunningTimeMs(cluster.getRunningTimeMs(run));
    }
    next.getCurrentBuilder()
        .setResult(result)
        .setSandboxRetained(
            phase == TaskState.Phase.FAILED
                && next.getCurrent().hasWorker()
                && run.getHeader().getFailurePolicy() == FailurePolicy.FAILURE_POLICY_HOLD);
    Replays.completePrefixes(next.getCurrentBuilder());
    run.setTask(task, next);
    UncommittedInputs.resolveConsumers(run, task, cluster);
  }

  private void retryOrFail(Run run, int task, AttemptResult result, long timeMs) {
    if (takeRetry(run, task, result)) {
      LOGGER
          .atInfo()
          .addKeyValue("run", run.getId())
          .addKeyValue("task", run.getGraph().getTaskName(task))
          .addKeyValue("cause", result.getTermination().getCause())
          .addKeyValue("message", result.getTermination().getMessage())
          .log("retrying a task");
      var cause = AttemptState.SupersessionCause.RETRIED;
      if (result.getTermination().getBlockedByReceivers()) {
        Supersession.supersedeWithConsumers(run, List.of(task), cause, cluster);
      } else {
        Supersession.supersedeForReplay(run, List.of(task), cause, cluster);
      }
      return;
    }
    Replays.endReplay(run, task, /* hasSucceeded= */ false, cluster);
    // On a cycle, that may have superseded the attempt.
    if (run.getTask(task).getPhase() == TaskState.Phase.FAILED) {
      applyFailurePolicy(run, task, timeMs);
    }
  }

  private void applyFailurePolicy(Run run, int task, long timeMs) {
    boolean stopsRun =
        RunManager.stopsOnFailure(run) && !InferredOrder.hasUncheckedFailure(run, task);
    if (stopsRun && RunStates.isRunning(run.getHeader())) {
      runs.finishRun(run, timeMs, "task " + task + " failed");
    } else if (stopsRun && !run.getHeader().getFailedStepTasksList().contains(task)) {
      // A failure under a step leaves the frozen tasks to the engineer until the resume.
      run.setHeader(run.getHeader().toBuilder().addFailedStepTasks(task));
    }
  }

  private static long countFullDisks(TaskState state) {
    return state.getEarlierList().reversed().stream()
        .takeWhile(attempt -> attempt.getResult().getTermination().getDiskFull())
        .count();
  }

  private boolean takeRetry(Run run, int task, AttemptResult result) {
    TaskState state = run.getTask(task);
    if (result.getTermination().getCause() == Termination.Cause.LOST) {
      return takeLostRetry(run, task, result.getTermination());
    }
    if (result.getTermination().getCause() == Termination.Cause.DISTURBED
        || (result.getFrozenInMidExecution()
            && state.getExtraRetries() < MAX_STORED_FREEZE_RETRIES)) {
      run.setTask(task, state.toBuilder().setExtraRetries(state.getExtraRetries() + 1));
      return true;
    }
    if (state.getRetriesUsed() < run.getGraph().getTask(task).getRetries()) {
      run.setTask(task, state.toBuilder().setRetriesUsed(state.getRetriesUsed() + 1));
      return true;
    }
    return false;
  }

  private boolean takeLostRetry(Run run, int task, Termination termination) {
    TaskState state = run.getTask(task);
    if (!termination.getDiskFull() && !termination.getWorkerFailed()) {
      return true;
    }
    if (cluster.followsRule(ReleasedRule.ONLY_FULL_DISKS_ARE_COUNTED)) {
      return countFullDisks(state) < MAX_LOST_RETRIES;
    }
    run.setTask(task, state.toBuilder().setLostAttemptCount(state.getLostAttemptCount() + 1));
    return state.getLostAttemptCount() < MAX_LOST_RETRIES;
  }
}
