package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.StepCommand;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Commits one epoch command and waits for its effect. */
final class CommandExecution {
  /** Bounds the wait for workers to confirm a command that has already been committed. */
  private static final Duration MAX_SIDE_EFFECT_WAIT = Duration.ofSeconds(1);

  private final Leader leader;
  private final Run run;
  private final EpochCommand command;
  private final Duration timeout;

  /** The tasks that were unresponsive before a restart or step, which does not wait for them. */
  private Set<Integer> missingTasks = Set.of();

  CommandExecution(Leader leader, Run run, EpochCommand command, Duration timeout) {
    this.leader = leader;
    this.run = run;
    this.command = command;
    this.timeout = timeout;
  }

  CompletableFuture<CommandResult> start() {
    EpochCommand.Builder proposed = command.toBuilder();
    if (command.hasRestart()) {
      proposed
          .getRestartBuilder()
          .setCut(leader.freezes.collectEvidence(run, command.getRestart()));
    }
    if (command.hasStep() && run.getGraph().hasTask(command.getStep().getTask())) {
      completeStep(proposed.getStepBuilder());
    }
    if (run.getHeader().hasPause() && (command.hasRestart() || command.hasStep())) {
      missingTasks = findUnresponsiveTasks();
    }
    return leader
        .proposals
        .commitRecord(LogRecord.newBuilder().setRun(run.getId()).setEpochCommand(proposed).build())
        .thenApply(Epoch::new)
        .thenCompose(epoch -> waitForEffect(epoch).thenApply(_ -> createResult(epoch)));
  }

  /** A worker that has stopped answering since its acknowledgement will miss the next epoch. */
  private Set<Integer> findUnresponsiveTasks() {
    Set<Integer> tasks =
        new HashSet<>(isFreezing() ? leader.freezes.findMissingTasks(run) : Set.of());
    for (WorkerId worker : run.getWorkers()) {
      if (leader.leases.hasStoppedAnswering(worker)) {
        tasks.addAll(run.getPlacements(worker).keySet());
      }
    }
    return tasks;
  }

  /**
   * Adds what only the leader knows. The record is refused after the checks of its ID and epoch.
   */
  private void completeStep(StepCommand.Builder step) {
    TaskState state = run.getTask(step.getTask());
    WorkerId worker = WorkerId.of(state.getCurrent().getWorker());
    step.setAcknowledgedEpoch(
        leader.freezes.isStopped(run, step.getTask()) ? run.getEpoch().value() : 0);
    step.setWorkerUnreachable(
        state.getPhase() == TaskState.Phase.ASSIGNED && leader.leases.hasStoppedAnswering(worker));
  }

  private CompletableFuture<Run> waitForEffect(Epoch epoch) {
    Duration sideEffectTimeout = Collections.min(List.of(timeout, MAX_SIDE_EFFECT_WAIT));
    return switch (command.getKindCase()) {
      case PAUSE -> waitUntil(() -> isEpochStale(epoch) || !isFreezing(), timeout);
      case RESUME ->
          waitUntil(
              () ->
                  isEpochStale(epoch)
                      || leader.directives.getUnconfirmedWorkers(run).stream()
                          .noneMatch(leader.leases::isReachable),
              sideEffectTimeout);
      case STEP -> waitUntil(() -> isEpochStale(epoch) && isFrozenAgain(), timeout);
      case RESTART ->
          waitUntil(
                  () ->
                      run.getTasksWithDiagnostics()
                          .noneMatch(
                              task ->
                                  RunStates.isUnreapedThrough(run.getTask(task), epoch)
                                      || isSuspensionUnconfirmed(task)),
                  timeout)
              .thenCompose(
                  _ -> waitUntil(() -> isEpochStale(epoch) || isFrozenAgain(), sideEffectTimeout));
      case KIND_NOT_SET -> throw new IllegalArgumentException("command without a kind");
    };
  }

  private CompletableFuture<Run> waitUntil(BooleanSupplier condition, Duration maxWait) {
    return leader.waiters.waitUntil(run, _ -> condition.getAsBoolean(), maxWait);
  }

  private CommandResult createResult(Epoch epoch) {
    // The current epoch may be frozen too, but it is not the freeze that this command asked for.
    if (command.hasPause() && isEpochStale(epoch)) {
      throw RefusalException.createStaleEpoch(
          "the pause of epoch " + epoch + " has been overtaken", run.getCurrentEvent());
    }
    return new CommandResult(epoch, leader.createReport(run));
  }

  private boolean isSuspensionUnconfirmed(int task) {
    AttemptState attempt = run.getTask(task).getCurrent();
    return attempt.getSuspended()
        && leader.isLive(attempt.getWorker())
        && leader.directives.getUnconfirmedWorkers(run).contains(WorkerId.of(attempt.getWorker()));
  }

  private boolean isEpochStale(Epoch epoch) {
    return !run.getEpoch().equals(epoch);
  }

  private boolean isFrozenAgain() {
    return !isFreezing()
        || (!missingTasks.isEmpty() && leader.freezes.lacksOnly(run, missingTasks));
  }

  private boolean isFreezing() {
    return run.getHeader().getState() == RunHeader.State.PARTIALLY_FROZEN;
  }
}
