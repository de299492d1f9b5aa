package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.BreakpointHit;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.PauseDetails;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.ResumeCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.StepCommand;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Applies the records that begin an epoch or settle its freeze. */
public final class EpochManager {
  private final ClusterState cluster;
  private final RestartManager restarts;
  private final RunManager runs;

  public EpochManager(ClusterState cluster, RestartManager restarts, RunManager runs) {
    this.cluster = cluster;
    this.restarts = restarts;
    this.runs = runs;
  }

  /** Returns the epoch that the command was given, now or when its ID was first seen. */
  public long applyCommand(Run run, EpochCommand command, long timeMs) {
    return run.applyOnce(
        command.getCommandId(),
        command.getFingerprint(),
        () -> {
          checkExpectedEpoch(run, command);
          checkHitsShown(run, command);
          EpochEvent.Builder event =
              EpochEvent.newBuilder()
                  .setUser(command.getUser())
                  .setReason(command.getReason())
                  .setTimeMs(timeMs);
          switch (command.getKindCase()) {
            case PAUSE -> pauseRun(run, command.getPause(), event);
            case RESUME -> {
              checkExpiryIsCurrent(run, command.getResume());
              resumeRun(run, event);
            }
            case RESTART -> restartTask(run, command.getRestart(), event);
            case STEP -> stepTask(run, command.getStep(), event);
            case KIND_NOT_SET ->
                throw new IllegalStateException("command of unknown kind: " + command);
          }
          return run.getHeader().getEpoch();
        });
  }

  private static void checkExpectedEpoch(Run run, EpochCommand command) {
    RunHeader header = run.getHeader();
    if (command.hasExpectedEpoch()) {
      if (command.getExpectedEpoch() != header.getEpoch()) {
        throw RefusalException.createStaleEpoch(
            "expected epoch " + command.getExpectedEpoch(), run.getCurrentEvent());
      }
    } else if (header.hasPause() && !header.getPause().getUser().equals(command.getUser())) {
      throw RefusalException.createStaleEpoch(
          header.getPause().getUser()
              + " paused this run, so the command must name its expected epoch",
          run.getCurrentEvent());
    }
  }

  private static void checkHitsShown(Run run, EpochCommand command) {
    if (command.hasShownHitCount() && run.getHeader().getHitsCount() > command.getShownHitCount()) {
      throw RefusalException.createStaleEpoch(
          "task \"%s\" has since hit a breakpoint"
              .formatted(
                  run.getGraph()
                      .getTaskName(run.getHeader().getHitsList().getLast().getAttempt().getTask())),
          run.getCurrentEvent());
    }
  }

  private static void checkExpiryIsCurrent(Run run, ResumeCommand resume) {
    PauseDetails pause = run.getHeader().getPause();
    if (resume.hasExpiredTtlCount()
        && (!pause.hasTtlMs() || pause.getTtlCount() != resume.getExpiredTtlCount())) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT, "the pause's time to live has been replaced");
    }
  }

  private void pauseRun(Run run, PauseCommand pause, EpochEvent.Builder event) {
    if (RunStates.isFinished(run.getHeader())) {
      throw run.createStateRefusal("pause");
    }
    // A pause without a time limit lasts until a resume, whoever pauses the run again.
    boolean mayExpire =
        !run.getHeader().hasPause()
            || run.getHeader().getPause().hasTtlMs()
            || cluster.followsRule(ReleasedRule.EVERY_PAUSE_MAY_EXPIRE);
    if (!RunStates.isPaused(run.getHeader())) {
      beginPausedEpoch(run, event.setKind(EpochEvent.Kind.PAUSE));
    }
    if (pause.hasTtlMs() && mayExpire) {
      RunHeader header = run.getHeader();
      run.setHeader(
          header.toBuilder()
              .setPause(
                  header.getPause().toBuilder()
                      .setTtlMs(pause.getTtlMs())
                      .setTtlCount(header.getPause().getTtlCount() + 1)));
    }
  }

  /** Begins an epoch that is partially frozen until every live attempt has acknowledged it. */
  static void beginPausedEpoch(Run run, EpochEvent.Builder event) {
    RunHeader.Builder next =
        run.getHeader().toBuilder().setState(RunHeader.State.PARTIALLY_FROZEN).clearSteppingTask();
    if (!next.hasPause()) {
      next.setPause(
          PauseDetails.newBuilder()
              .setUser(event.getUser())
              .setReason(event.getReason())
              .setFirstEpoch(next.getEpoch() + 1));
    }
    run.beginEpoch(next, event);
  }

  private void resumeRun(Run run, EpochEvent.Builder event) {
    if (RunStates.isFinished(run.getHeader())) {
      throw run.createStateRefusal("resume");
    }
    if (RunStates.isRunning(run.getHeader())) {
      return;
    }
    releaseHits(run, _ -> true);
    run.beginEpoch(
        run.getHeader().toBuilder()
            .setState(RunHeader.State.RUNNING)
            .clearPause()
            .clearSteppingTask(),
        event.setKind(EpochEvent.Kind.RESUME));
    // A paused run commits neither worker loss nor its own end.
    Supersession.supersedeLostAttempts(run, run.getWorkers(), cluster);
    runs.finishIfDone(run, event.getTimeMs());
  }

  private void restartTask(Run run, RestartCommand restart, EpochEvent.Builder event) {
    SupersessionPlan plan =
        RestartManager.planRestart(
            run, restart, cluster.followsRule(ReleasedRule.SUPERSESSION_FOLLOWS_ONLY_CONSUMERS));
    event
        .setKind(EpochEvent.Kind.RESTART)
        .setTask(restart.getTask())
        .mergeFrom(RestartManager.describePlan(run, plan).build());
    if (!cluster.followsRule(ReleasedRule.ATTEMPT_HISTORY_IS_OMITTED)) {
      event.setChanges(RestartManager.describeChanges(restart));
    }
    if (run.getHeader().hasPause()) {
      beginPausedEpoch(run, event);
    } else {
      run.beginEpoch(run.getHeader().toBuilder().setState(RunHeader.State.RUNNING), event);
    }
    restarts.applyRestart(run, restart, plan);
    runs.finishIfDone(run, event.getTimeMs());
  }

  private void stepTask(Run run, StepCommand step, EpochEvent.Builder event) {
    if (!RunStates.isPaused(run.getHeader())) {
      throw run.createStateRefusal("step");
    }
    int task = step.getTask();
    TaskState state = run.getTask(task);
    if (step.getWorkerUnreachable()) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "cannot step task \"%s\": its worker %s does not answer"
              .formatted(
                  run.getGraph().getTaskName(task), state.getCurrent().getWorker().getWorker()));
    }
    if (run.getHeader().getState() != RunHeader.State.FROZEN
        && step.getAcknowledgedEpoch() != run.getHeader().getEpoch()) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "cannot step task \"%s\": run %s is partially_frozen, and the task has not acknowledged epoch %s"
              .formatted(run.getGraph().getTaskName(task), run.getId(), run.getEpoch()));
    }
    boolean live =
        state.getPhase() == TaskState.Phase.ASSIGNED
            && !TaskStates.isSuspended(state)
            && cluster.isLive(state.getCurrent().getWorker());
    if (!live && !run.isReady(task) && !run.isVerdictDue(task)) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "cannot step task \""
              + run.getGraph().getTask(task).getName()
              + "\": it has finished, lost its worker or waits for a dependency");
    }
    if (!live && !cluster.followsRule(ReleasedRule.STEP_IGNORES_RESOURCES)) {
      checkPoolSlots(run, task);
      checkMemory(run, task);
    }
    SpeculationManager.discardDuplicate(run, task);
    releaseHits(run, hit -> hit.getAttempt().getTask() == task);
    run.beginEpoch(
        run.getHeader().toBuilder().setState(RunHeader.State.STEPPING).setSteppingTask(task),
        event.setKind(EpochEvent.Kind.STEP).setTask(task));
  }

  /** Frozen attempts keep their slots, so a step that waited for one would never end. */
  private static void checkPoolSlots(Run run, int task) {
    TaskGraph graph = run.getGraph();
    WorkflowSettings settings = graph.getPlan().getSettings();
    Requirements requirements = graph.getRequirements(task);
    BitSet downstream = graph.findDownstreamTasks(task);
    List<Requirements> assigned =
        run.getPlacedTasks().stream()
            // A suspended consumer cannot continue until the task has given back its slot.
            .filter(
                placed -> !(downstream.get(placed) && TaskStates.isSuspended(run.getTask(placed))))
            .filter(placed -> run.getTask(placed).getPhase() == TaskState.Phase.ASSIGNED)
            .map(graph::getRequirements)
            .toList();
    boolean isPoolFull =
        requirements.hasPool()
            && assigned.stream()
                    .filter(other -> other.getPool().equals(requirements.getPool()))
                    .count()
                >= settings.getPoolDepthsOrDefault(requirements.getPool(), Integer.MAX_VALUE);
    if (isPoolFull
        || (settings.getMaxJobCount() > 0 && assigned.size() >= settings.getMaxJobCount())) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "cannot step task \"%s\": frozen tasks hold every slot of %s"
              .formatted(
                  graph.getTaskName(task),
                  isPoolFull ? "pool \"" + requirements.getPool() + "\"" : "-j"));
    }
  }

  /** Frozen and suspended attempts also keep their memory. */
  private void checkMemory(Run run, int task) {
    Requirements requirements = run.getGraph().getRequirements(task);
    if (requirements.getMemoryBytes() == 0) {
      return;
    }
    List<WorkerDescriptor> candidates =
        cluster.getWorkers().values().stream()
            .filter(worker -> !worker.getFenced())
            .map(WorkerState::getRegistration)
            .filter(worker -> Placement.meetsRequirements(worker, requirements))
            .toList();
    if (!candidates.isEmpty()
        && candidates.stream()
            .allMatch(worker -> computeSpareBytes(run, worker) < requirements.getMemoryBytes())) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "cannot step task \"%s\": frozen or stale tasks hold the memory that it needs on every worker"
              .formatted(run.getGraph().getTaskName(task)));
    }
  }

  private static long computeSpareBytes(Run run, WorkerDescriptor worker) {
    return worker.getMemoryBytes()
        - run.getPlacements(WorkerId.of(worker.getIncarnation())).entrySet().stream()
            .filter(entry -> entry.getValue().disposition() == Assignment.Disposition.EXECUTE)
            .mapToLong(entry -> run.getGraph().getRequirements(entry.getKey()).getMemoryBytes())
            .sum();
  }

  /** Releases committed hits only. One that is still on its way starts a new pause. */
  private static void releaseHits(Run run, Predicate<BreakpointHit> filter) {
    RunHeader.Builder next = run.getHeader().toBuilder().clearHits();
    for (BreakpointHit hit : run.getHeader().getHitsList()) {
      if (filter.test(hit)) {
        run.updateAttempt(
            hit.getAttempt().getTask(), attempt -> attempt.setReleasedHitOrdinal(hit.getOrdinal()));
      } else {
        next.addHits(hit);
      }
    }
    run.setHeader(next);
  }

  public void applyStepEnded(Run run, Epoch epoch, long timeMs) {
    if (isInState(run, RunHeader.State.STEPPING, epoch)) {
      beginPausedEpoch(
          run,
          run.getCurrentEvent().toBuilder().setKind(EpochEvent.Kind.STEP_END).setTimeMs(timeMs));
    }
  }

  /** Ends a step whose task a verdict has finished, or has made wait for another task. */
  public void endSettledStep(Run run, long timeMs) {
    RunHeader header = run.getHeader();
    int task = header.getSteppingTask();
    if (header.hasSteppingTask() && !run.isReady(task) && !run.isVerdictDue(task)) {
      applyStepEnded(run, run.getEpoch(), timeMs);
    }
  }

  /** Ends each step whose worker has been fenced or restarted, and so will never report its end. */
  public void endLostSteps(long timeMs) {
    for (Run run : cluster.getActiveRuns()) {
      RunHeader header = run.getHeader();
      if (header.hasSteppingTask()) {
        AttemptState attempt = run.getTask(header.getSteppingTask()).getCurrent();
        if (attempt.hasWorker() && !cluster.isLive(attempt.getWorker())) {
          applyStepEnded(run, run.getEpoch(), timeMs);
        }
      }
    }
  }

  public void applyFreezeCompleted(Run run, Epoch epoch, long timeMs) {
    if (isInState(run, RunHeader.State.PARTIALLY_FROZEN, epoch)) {
      run.changeState(RunHeader.State.FROZEN, timeMs, "every live attempt has acknowledged");
    }
  }

  public void applyFreezeRevoked(Run run, Epoch epoch, long timeMs) {
    if (isInState(run, RunHeader.State.FROZEN, epoch)) {
      run.changeState(RunHeader.State.PARTIALLY_FROZEN, timeMs, "a task was continued externally");
    }
  }

  private static boolean isInState(Run run, RunHeader.State state, Epoch epoch) {
    return run.getHeader().getState() == state && run.getEpoch().equals(epoch);
  }
}
