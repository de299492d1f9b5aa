package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Requires a healed cluster to complete every pending step and freeze and then every run, with no
 * more help than an engineer has to give: resuming, and restarting lost or failed tasks. Its
 * timeout excludes computations that began on a slow machine. Under quotas it restarts at each
 * task's first success.
 */
final class ProgressCheck {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration MAX_APPLY_DELAY = Duration.ofMillis(50);
  private static final int MAX_COMMAND_COUNT = 100;

  private final Simulation simulation;

  ProgressCheck(Simulation simulation) {
    this.simulation = simulation;
  }

  void requireCompletion() {
    int healedLogSize = simulation.log.getCommitted().size();
    simulation.state.getRunIds().forEach(this::completeRun);
    Property.NO_UNRELATED_RERUN.check(
        simulation.log.getCommitted().stream()
            .skip(healedLogSize)
            .flatMap(batch -> batch.getRecordsList().stream())
            .noneMatch(LogRecord::hasWorkerFenced),
        () -> "a worker was fenced after the last fault had ended");
    simulation.runFor(Duration.ofMillis(500));
    checkReplicas();
  }

  /**
   * Compares each replica with the current committed state at the same log index: behind the
   * entries that its control thread has queued, and before any later one.
   */
  private void checkReplicas() {
    StateSnapshot expected = simulation.state.takeSnapshot();
    Set<String> uncheckedIds = new TreeSet<>();
    for (SimulatedCoordinator replica : simulation.getCoordinators()) {
      uncheckedIds.add(replica.getId());
      replica
          .getProcess()
          .execute(
              () -> {
                CommittedState.checkReplica(replica.getId(), expected, replica.getCoordinator());
                uncheckedIds.remove(replica.getId());
              });
    }
    Property.REPLICAS_AGREE.check(
        simulation.runUntil(uncheckedIds::isEmpty, MAX_APPLY_DELAY),
        () -> uncheckedIds + " did not apply the committed entries within " + MAX_APPLY_DELAY);
  }

  void resumeAllRuns() {
    for (String run : simulation.state.getRunIds()) {
      deleteBreakpoints(run);
      waitUntil(
          run,
          "a resume",
          simulation.client.executeCommand(
                  run, Commands.createResume().setExpectedEpoch(getHeader(run).getEpoch()))
              ::isDone);
    }
  }

  private void deleteBreakpoints(String run) {
    for (Breakpoint breakpoint : getHeader(run).getBreakpointsList()) {
      waitUntil(
          run,
          "a breakpoint's deletion",
          simulation.client.deleteBreakpoint(run, breakpoint.getId())::isDone);
    }
  }

  private void completeRun(String run) {
    deleteBreakpoints(run);
    for (int commandCount = 0; commandCount < MAX_COMMAND_COUNT; commandCount++) {
      RunHeader header = getHeader(run);
      if (simulation.state.isDeleted(run)
          || header.getState() == RunHeader.State.SUCCEEDED
          || header.getState() == RunHeader.State.CANCELLED) {
        waitUntil(
            run, "the last reaping", () -> findTask(run, TaskStates::hasUnreapedAttempt).isEmpty());
        return;
      }
      chooseCommand(header)
          .ifPresent(
              command ->
                  simulation.client.executeCommand(
                      run, command.setExpectedEpoch(header.getEpoch())));
      waitUntil(
          run,
          "a change of state",
          () ->
              getHeader(run).getState() != header.getState()
                  || getHeader(run).getEpoch() != header.getEpoch());
    }
    Property.PROGRESS.check(
        false, () -> run + " is unfinished after " + MAX_COMMAND_COUNT + " changes of state");
  }

  private Optional<EpochCommand.Builder> chooseCommand(RunHeader header) {
    String run = header.getId();
    Optional<Integer> lostTask =
        findTask(
            run,
            task ->
                task.getPhase() == TaskState.Phase.ASSIGNED
                    && !simulation.state.isLive(task.getCurrent().getWorker()));
    return switch (header.getState()) {
      case FROZEN -> Optional.of(Commands.createResume());
      // The tasks of a restarted worker need no help, since they are known to be dead.
      case PARTIALLY_FROZEN ->
          lostTask
              .filter(
                  task ->
                      isFenced(
                          simulation.state.getRun(run).getTasks(task).getCurrent().getWorker()))
              .map(Commands::createRestart);
      case FAILED ->
          findTask(run, task -> task.getPhase() == TaskState.Phase.FAILED)
              .map(Commands::createRestart);
      // A paused run reruns nothing by itself, so a step that has lost its task or inputs waits.
      case STEPPING ->
          lostTask.isPresent() || !simulation.disks.findLostBundles().isEmpty()
              ? Optional.of(Commands.createPause())
              : Optional.empty();
      case RUNNING, SUCCEEDED, CANCELLED, UNRECOGNIZED -> Optional.empty();
    };
  }

  private boolean isFenced(Incarnation worker) {
    return !simulation.state.isLive(worker)
        && simulation
            .getWorker(worker.getWorker())
            .getRegistration()
            .getIncarnation()
            .equals(worker);
  }

  private void waitUntil(String run, String description, BooleanSupplier condition) {
    boolean isReached = false;
    for (Duration timeout = TIMEOUT;
        !isReached && timeout.isPositive();
        timeout = simulation.getRemainingTime(TIMEOUT)) {
      isReached =
          simulation.runUntil(
              () -> simulation.state.isDeleted(run) || condition.getAsBoolean(), timeout);
    }
    Property.PROGRESS.check(
        isReached,
        () ->
            "%s waits for %s in state %s with tasks %s"
                .formatted(
                    run,
                    description,
                    getHeader(run).getState(),
                    simulation.state.getRun(run).getTasksList().stream()
                        .map(TaskState::getPhase)
                        .toList()));
  }

  private Optional<Integer> findTask(String run, Predicate<TaskState> condition) {
    List<TaskState> tasks = simulation.state.getRun(run).getTasksList();
    return IntStream.range(0, tasks.size())
        .filter(task -> condition.test(tasks.get(task)))
        .boxed()
        .findFirst();
  }

  private RunHeader getHeader(String run) {
    return simulation.state.getRun(run).getHeader();
  }
}
