package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.HoldersChanged;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.PauseDetails;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunDeleted;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Applies the records that create, end and delete runs, and those that move their bundles. */
public final class RunManager {
  public static final long FIRST_DIRECTIVE_VERSION = 1;

  private static final long FIRST_EPOCH = 1;
  private static final int MAX_TASKS_IN_UNFINISHED_RUNS = 3_000_000;

  private final ClusterState cluster;
  private final Executor runEndSteps;

  RunManager(ClusterState cluster, Executor runEndSteps) {
    this.runEndSteps = runEndSteps;
    this.cluster = cluster;
  }

  public static String formatRunId(long runNumber) {
    return "r-" + runNumber;
  }

  /** Returns the number of the new run, or of the one that the idempotency key has created. */
  public long applyCreated(RunCreated created, long timeMs) {
    TaskGraph.Builder plan = cluster.removeStagedPlan(created.getSubmissionId());
    Optional<RunHeader> earlier = findEarlierSubmission(cluster, created);
    if (earlier.isPresent()) {
      checkSameSubmission(earlier.get(), created);
      return earlier.get().getNumber();
    }

    checkStagedCount(plan, created.getTaskCount());
    if (cluster.followsRule(ReleasedRule.APPLIER_CHECKS_CAPACITY)) {
      checkCapacity(cluster, created.getTaskCount());
    }
    RunHeader header = createHeader(created, cluster.allocateRunNumber(), timeMs);
    Run run =
        cluster.createRun(
            RunSnapshot.newBuilder()
                .setHeader(header)
                .addHistory(
                    EpochEvent.newBuilder()
                        .setEpoch(FIRST_EPOCH)
                        .setKind(EpochEvent.Kind.SUBMIT)
                        .setUser(created.getUser())
                        .setTimeMs(timeMs))
                .build(),
            plan,
            created.getSettings());
    finishIfDone(run, timeMs);
    return header.getNumber();
  }

  static void checkStagedCount(TaskGraph.Builder plan, int taskCount) {
    if (plan.getTaskCount() != taskCount) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT,
          "only %d of %d tasks were staged".formatted(plan.getTaskCount(), taskCount));
    }
  }

  /** Returns the run that the same user has submitted with the same non-empty idempotency key. */
  public static Optional<RunHeader> findEarlierSubmission(
      ClusterState cluster, RunCreated created) {
    return created.getIdempotencyKey().isEmpty()
        ? Optional.empty()
        : cluster.getRuns().stream()
            .map(Run::getHeader)
            .filter(
                header ->
                    header.getIdempotencyKey().equals(created.getIdempotencyKey())
                        && header.getSubmittedBy().equals(created.getUser()))
            .findFirst();
  }

  private static void checkSameSubmission(RunHeader earlier, RunCreated created) {
    if (earlier.hasSubmission()
        && created.hasSubmission()
        && !earlier
            .getSubmission()
            .getFingerprint()
            .equals(created.getSubmission().getFingerprint())) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "idempotency key \"%s\" belongs to run %s, which has a different workflow, sources or options; use a new key"
              .formatted(created.getIdempotencyKey(), earlier.getId()));
    }
  }

  /**
   * Since format version 5 the leader checks this, so that no run's records depend on another run.
   */
  public static void checkCapacity(ClusterState cluster, long addedTaskCount) {
    long taskCount =
        cluster.getActiveRuns().stream()
            .filter(run -> !RunStates.isFinished(run.getHeader()))
            .mapToLong(run -> run.getGraph().getTaskCount())
            .sum();
    if (taskCount + addedTaskCount > MAX_TASKS_IN_UNFINISHED_RUNS) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "unfinished runs have %d tasks, and %d more would exceed the limit of %d"
              .formatted(taskCount, addedTaskCount, MAX_TASKS_IN_UNFINISHED_RUNS));
    }
  }

  private RunHeader createHeader(RunCreated created, long runNumber, long timeMs) {
    RunHeader.Builder header =
        RunHeader.newBuilder()
            .setId(formatRunId(runNumber))
            .setNumber(runNumber)
            .setEpoch(FIRST_EPOCH)
            .setDirectiveVersion(FIRST_DIRECTIVE_VERSION)
            .setSubmittedBy(created.getUser())
            .addAllCoOwners(created.getCoOwnersList())
            .setPriority(created.getPriority())
            .setIdempotencyKey(created.getIdempotencyKey())
            .setFailurePolicy(created.getFailurePolicy())
            .setOrdersConflictingWrites(
                created.getOrdersConflictingWrites() && created.getSettings().hasWorkspace())
            .setHasReusableResults(!cluster.followsRule(ReleasedRule.RESULTS_ARE_NOT_REUSABLE))
            .setConfirmsOutputs(
                created.getConfirmsOutputs() && !created.getSettings().getIsRemoteBuild())
            .setReplaysSenders(created.getReplaysSenders())
            .setIsOpen(created.getIdleTimeoutMs() > 0)
            .setIdleTimeoutMs(created.getIdleTimeoutMs())
            .setSubmitTimeMs(timeMs)
            .setTransitionTimeMs(timeMs);
    if (created.hasSubmission()) {
      header.setSubmission(created.getSubmission());
    }
    if (created.hasSources()) {
      header.addSourceBundles(created.getSources());
    }
    if (created.getPaused()) {
      // No attempt exists that could acknowledge.
      header
          .setState(RunHeader.State.FROZEN)
          .setPause(
              PauseDetails.newBuilder()
                  .setUser(created.getUser())
                  .setReason("submitted paused")
                  .setFirstEpoch(FIRST_EPOCH));
    }
    if (created.getFailurePolicy() == FailurePolicy.FAILURE_POLICY_FREEZE) {
      header
          .setLastBreakpointId(1)
          .addBreakpoints(
              Breakpoint.newBuilder()
                  .setId(1)
                  .setGlob("*")
                  .setLocation(Location.newBuilder().setKind(Location.Kind.FAILURE))
                  .setUser(created.getUser()));
    }
    return header.build();
  }

  /**
   * Ends a running run that is not open, and in which every task has finished or waits for a failed
   * one.
   */
  public void finishIfDone(Run run, long timeMs) {
    if (RunStates.isRunning(run.getHeader()) && run.hasFailures()) {
      OptionalInt failedTask = InferredOrder.checkFailures(run, cluster);
      if (failedTask.isPresent() && stopsOnFailure(run)) {
        finishRun(run, timeMs, "task " + failedTask.getAsInt() + " failed");
      }
    }
    if (run.getHeader().getIsOpen()) {
      return;
    }
    if (RunStates.isRunning(run.getHeader()) && run.hasFailures() && !run.hasUnblockedTasks()) {
      WriteConflicts.repeatFailedWriters(run, cluster);
    }
    if (RunStates.isRunning(run.getHeader())
        && !run.hasUnblockedTasks()
        && (run.hasFailures() || (!run.getHeader().getConfirmsOutputs() && maySucceed(run)))) {
      finishRun(run, timeMs, "no task can make progress");
    }
  }

  static boolean stopsOnFailure(Run run) {
    FailurePolicy policy = run.getHeader().getFailurePolicy();
    return policy == FailurePolicy.FAILURE_POLICY_STOP
        || policy == FailurePolicy.FAILURE_POLICY_FREEZE;
  }

  public void applyOutputsConfirmed(Run run, long supersessionCount, long timeMs) {
    if (!run.awaitsOutputConfirmation()
        || supersessionCount != run.getHeader().getSupersessionCount()
        || !maySucceed(run)) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT, "the run or the holders of its outputs have changed");
    }
    finishRun(run, timeMs, "the holders of the final outputs have answered");
  }

  /** A later merge of the manifest revives the run. */
  public void applyManifestWaitExpired(Run run, Epoch epoch, long timeMs) {
    if (run.awaitsManifest() && run.getEpoch().equals(epoch)) {
      run.changeState(RunHeader.State.FAILED, timeMs, "no regenerated manifest was merged");
    }
  }

  private boolean maySucceed(Run run) {
    return (run.getGraph().isRemoteBuild() || !hasLostFinalOutput(run))
        && (cluster.followsRule(ReleasedRule.OUTDATED_MANIFEST_IS_IGNORED)
            || !run.awaitsManifest());
  }

  /** Such a run goes on until a holder returns or repair reruns the producer. */
  private boolean hasLostFinalOutput(Run run) {
    for (int task = 0; task < run.getGraph().getTaskCount(); task++) {
      SavedBundle saved = run.getTask(task).getCurrent().getResult().getSaved();
      if (saved.getBundle().getEntriesCount() > 0
          && saved.getHoldersList().stream().allMatch(this::isUnavailable)
          && run.getGraph().hasFinalOutput(task, saved.getBundle().getEntriesList())) {
        return true;
      }
    }
    return false;
  }

  /** A later incarnation may have an empty disk, until repair has recorded its copy. */
  private boolean isUnavailable(Incarnation holder) {
    return cluster.followsRule(ReleasedRule.LATER_INCARNATION_IS_HOLDER)
        ? cluster.findWorker(WorkerId.of(holder)).map(WorkerState::getFenced).orElse(true)
        : !cluster.isLive(holder);
  }

  /** Fails a running run with a task that failed under a step and has not been restarted. */
  void stopIfStepFailed(Run run, long timeMs) {
    if (run.getHeader().getFailedStepTasksList().stream()
        .anyMatch(task -> run.getTask(task).getPhase() == TaskState.Phase.FAILED)) {
      applyStopped(run, run.getEpoch(), timeMs);
    }
  }

  public void applyStopped(Run run, Epoch epoch, long timeMs) {
    if (RunStates.isRunning(run.getHeader()) && run.getEpoch().equals(epoch) && run.hasFailures()) {
      finishRun(run, timeMs, "a task failed under a step");
    }
  }

  void finishRun(Run run, long timeMs, String reason) {
    if (run.getHeader().getFailedStepTasksCount() > 0) {
      run.setHeader(run.getHeader().toBuilder().clearFailedStepTasks());
    }
    run.changeState(
        run.hasFailures() ? RunHeader.State.FAILED : RunHeader.State.SUCCEEDED, timeMs, reason);
    Supersession.supersedeLiveAttempts(run, cluster, runEndSteps);
  }

  public void applyCancelled(Run run, RunCancelled cancelled, long timeMs) {
    if (cancelled.hasExpectedEpoch()
        && cancelled.getExpectedEpoch() != run.getHeader().getEpoch()
        && run.getHeader().getState() != RunHeader.State.CANCELLED) {
      throw RefusalException.createStaleEpoch(
          "expected epoch " + cancelled.getExpectedEpoch(), run.getCurrentEvent());
    }
    if (cancelled.hasIdleTaskCount()
        && (!run.getHeader().getIsOpen()
            || cancelled.getIdleTaskCount() != run.getGraph().getTaskCount())) {
      throw new RefusalException(RefusalException.Code.CONFLICT, "the run is no longer idle");
    }
    if (!RunStates.isFinished(run.getHeader())) {
      if (run.getHeader().getIsOpen()) {
        run.closeGraph();
      }
      run.beginEpoch(
          run.getHeader().toBuilder()
              .setState(RunHeader.State.CANCELLED)
              .clearPause()
              .clearSteppingTask(),
          EpochEvent.newBuilder()
              .setKind(EpochEvent.Kind.CANCEL)
              .setUser(cancelled.getUser())
              .setTimeMs(timeMs));
      Supersession.supersedeLiveAttempts(run, cluster, runEndSteps);
    }
  }

  public void applyDeleted(Run run, RunDeleted deleted) {
    if (!RunStates.isFinished(run.getHeader())) {
      throw run.createStateRefusal("delete");
    }
    if (deleted.hasExpectedEpoch() && deleted.getExpectedEpoch() != run.getHeader().getEpoch()) {
      throw RefusalException.createStaleEpoch(
          "expected epoch " + deleted.getExpectedEpoch(), run.getCurrentEvent());
    }
    if (deleted.hasExpectedTransitionTimeMs()
        && deleted.getExpectedTransitionTimeMs()
            != RunStates.getRetentionStartTimeMs(run.getHeader())) {
      throw new RefusalException(RefusalException.Code.CONFLICT, "the wall clock has been stepped");
    }
    for (int task : run.getPlacedTasks()) {
      run.setTask(task, TaskStates.NEW_TASK.toBuilder());
    }
    cluster.removeRun(run);
  }

  public void applyHoldersChanged(Run run, HoldersChanged change) {
    if (!change.getAddedList().stream().allMatch(cluster::isLive)) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT, "a new holder has been fenced or restarted");
    }
    if (change.hasArchivedLog()) {
      applyArchivedLog(run, change);
    } else if (change.hasAttempt()) {
      int task = change.getAttempt().getTask();
      TaskState.Builder state = run.getTask(task).toBuilder();
      AttemptState.Builder latest =
          TaskStates.isStale(run.getTask(task))
              ? state.getRevalidationBuilder().getStaleBuilder()
              : state.getCurrentBuilder();
      Stream.concat(Stream.of(latest), state.getEarlierBuilderList().stream())
          .filter(
              attempt ->
                  attempt.getNumber() == change.getAttempt().getNumber() && attempt.hasResult())
          .forEach(attempt -> changeHolders(attempt.getResultBuilder().getSavedBuilder(), change));
      run.setTask(task, state);
    } else {
      changeSourceHolders(run, change);
    }
  }

  /** The header and an appended task can both have the upload. */
  static void changeSourceHolders(Run run, HoldersChanged change) {
    RunHeader.Builder header = run.getHeader().toBuilder();
    header.getSourceBundlesBuilderList().stream()
        .filter(saved -> saved.getBundle().getId().equals(change.getSourceBundleId()))
        .forEach(saved -> changeHolders(saved, change));
    run.setHeader(header);
    run.getGraph()
        .findUploadOwner(change.getSourceBundleId())
        .ifPresent(
            task -> {
              TaskState.Builder state = run.getTask(task).toBuilder();
              changeHolders(state.getSourcesBuilder(), change);
              run.setTask(task, state);
            });
  }

  private static void applyArchivedLog(Run run, HoldersChanged change) {
    AttemptId id = change.getArchivedLog().getAttempt();
    TaskState.Builder state = run.getTask(id.getTask()).toBuilder();
    Stream.concat(Stream.of(state.getCurrentBuilder()), state.getEarlierBuilderList().stream())
        .filter(attempt -> attempt.getNumber() == id.getNumber())
        .forEach(
            attempt -> {
              if (!attempt.hasArchivedLog()) {
                attempt.getArchivedLogBuilder().setBundle(change.getArchivedLog().getBundle());
              }
              changeHolders(attempt.getArchivedLogBuilder(), change);
            });
    run.setTask(id.getTask(), state);
  }

  private static void changeHolders(SavedBundle.Builder saved, HoldersChanged change) {
    Map<String, Incarnation> holders = new LinkedHashMap<>();
    saved.getHoldersList().forEach(holder -> holders.put(holder.getWorker(), holder));
    holders.values().removeAll(change.getRemovedList());
    change.getAddedList().forEach(holder -> holders.put(holder.getWorker(), holder));
    saved.clearHolders().addAllHolders(holders.values());
  }
}
