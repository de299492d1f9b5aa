package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Compares the committed state with what the task processes and disks really did. Each check runs
 * at every event that changes one of its inputs.
 */
final class PromiseChecker {
  private final Simulation simulation;
  private final Map<String, Map<AttemptId, SimulatedAttempt>> attemptsByRun = new HashMap<>();
  private final TransitionChecker transitions;
  private final DuplicateChecker duplicates;
  private final ReplayChecker replays;

  PromiseChecker(Simulation simulation) {
    this.simulation = simulation;
    replays = new ReplayChecker(simulation);
    transitions = new TransitionChecker(simulation);
    duplicates = new DuplicateChecker(simulation);
  }

  void addAttempt(SimulatedAttempt attempt) {
    Property.P4_EXACTLY_ONCE.check(
        getAttempts(attempt.id.getRun()).put(attempt.id, attempt) == null,
        () -> attempt + " was created twice");
  }

  Optional<SimulatedAttempt> findAttempt(AttemptId id) {
    return Optional.ofNullable(getAttempts(id.getRun()).get(id));
  }

  /** Returns an empty history for an attempt that no worker has created. */
  AttemptHistory getHistory(AttemptId id) {
    return findAttempt(id).map(attempt -> attempt.history).orElseGet(AttemptHistory::new);
  }

  void checkTransition(LogRecord record, RunSnapshot before, RunSnapshot after) {
    String run = after.getHeader().getId();
    transitions.checkRecord(record, before, after);
    duplicates.checkRecord(record, before, after);
    replays.checkRecord(record, before, after);
    simulation.files.checkRun(after);
    if (record.getVerdict().getDecided().getDecision() == Explanation.Decision.RESTORED) {
      recordRevalidation(record.getVerdict().getAttempt());
    }
    for (int task = 0; task < before.getTasksCount(); task++) {
      TaskPlan plan = before.getPlan().getTasks(task);
      List<Integer> retained = after.getPlan().getTasks(task).getDependenciesList();
      for (int dependency :
          record.hasPlanRevised() ? plan.getDependenciesList() : plan.getDyndepDependenciesList()) {
        if (!retained.contains(dependency)) {
          getHistory(simulation.state.getCurrentAttempt(run, task))
              .removedDependencies
              .add(dependency);
        }
      }
      if (TaskStates.isSuspended(before.getTasks(task))
          && !TaskStates.isSuspended(after.getTasks(task))) {
        boolean continues = after.getTasks(task).getPhase() == TaskState.Phase.ASSIGNED;
        simulation.countEvent(
            (simulation.state.getGraph(run).hasChannels(task)
                    ? "suspended receivers "
                    : "suspended attempts ")
                + (continues ? "continued" : "superseded"));
        if (continues && !simulation.state.getGraph(run).hasChannels(task)) {
          recordRevalidation(simulation.state.getCurrentAttempt(run, task));
        }
      }
    }
    checkProcesses(run);
    getAttempts(run).values().forEach(this::checkConsumedAttempts);
    if (after.getHeader().getState() == RunHeader.State.FROZEN) {
      checkAcknowledgements(
          after.getHeader(),
          after.getTasksList(),
          task ->
              isDead(
                  simulation.state.getCurrentAttempt(run, task),
                  after.getTasks(task).getCurrent().getWorker()));
      checkDuplicateCuts(after.getHeader(), after.getTasksList(), _ -> false);
      simulation.messageChecker.checkCut(after);
    }
  }

  /** Checks that nothing executes in a frozen run, or on behalf of a superseded attempt. */
  void checkProcesses(String run) {
    RunHeader header = simulation.state.getRun(run).getHeader();
    duplicates.checkProcesses(header, getAttempts(run).values());
    for (SimulatedAttempt attempt : getAttempts(run).values()) {
      if (attempt.task.isExecuting()) {
        Property.P1_TRUTHFUL_FREEZE.check(
            header.getState() != RunHeader.State.FROZEN || attempt.history.continuedExternally,
            () -> attempt + " executes while epoch " + header.getEpoch() + " is frozen");
        Property.P6_SUPERSEDED_OUTPUTS.check(
            !simulation.state.isSupersessionComplete(attempt.id),
            () -> attempt + " executes after its supersession was acknowledged");
        Property.P6_SUPERSEDED_OUTPUTS.check(
            !TaskStates.isSuspended(simulation.state.getTask(attempt.id))
                || attempt.history.continuedExternally,
            () -> attempt + " executes while it is suspended");
      }
    }
  }

  /**
   * {@link SimulatedFiles} has checked that the current producers wrote what it had read. An
   * earlier writer whose order has been revoked is no longer one of them, nor is a dependency that
   * a revision or a new dyndep file has removed.
   */
  private void recordRevalidation(AttemptId restored) {
    AttemptHistory history = getHistory(restored);
    BitSet ancestors =
        simulation
            .state
            .getGraph(restored.getRun())
            .findAncestors(IntStream.of(restored.getTask()));
    history.consumedAttempts.removeIf(
        consumed ->
            (history.earlierWriters.contains(consumed.getTask())
                    || history.removedDependencies.contains(consumed.getTask()))
                && !ancestors.get(consumed.getTask()));
    for (AttemptId consumed : history.consumedAttempts) {
      history.revalidatedProducers.put(
          consumed, simulation.state.getCurrentAttempt(consumed.getRun(), consumed.getTask()));
    }
  }

  /**
   * Checks that a current attempt, unless it has failed or is stale, has consumed only current
   * attempts, awaits their replays, or has been restored since their successors became current.
   */
  void checkConsumedAttempts(SimulatedAttempt attempt) {
    CommittedState state = simulation.state;
    TaskState task = state.getTask(attempt.id);
    if (state.isCurrent(attempt.id) && TaskStates.isStale(task)) {
      Property.P6_SUPERSEDED_OUTPUTS.check(
          task.getRevalidation().getStale().getResult().hasObservations()
              && attempt.history.receivedCounts.isEmpty(),
          () -> attempt + " is stale, but files alone cannot show that it is still valid");
    } else if (state.isCurrent(attempt.id)
        && TaskStates.isSuspended(task)
        && !state.getGraph(attempt.id.getRun()).hasChannels(attempt.id.getTask())) {
      Property.P6_SUPERSEDED_OUTPUTS.check(
          attempt.history.receivedCounts.isEmpty(),
          () -> attempt + " is suspended, but has received messages");
    } else if (state.isCurrentOrDuplicate(attempt.id)
        && task.getPhase() != TaskState.Phase.FAILED) {
      for (AttemptId consumed : attempt.history.consumedAttempts) {
        Property.P6_SUPERSEDED_OUTPUTS.check(
            state.isCurrent(attempt.history.revalidatedProducers.getOrDefault(consumed, consumed))
                || replays.awaitsReplayOf(attempt.id, consumed)
                || (task.getPhase() == TaskState.Phase.SUCCEEDED
                    && isStoppedSenderOf(attempt.id, consumed)),
            () ->
                attempt
                    + " is current but consumed the superseded "
                    + Identifiers.toBundleId(consumed));
      }
    }
  }

  /** Its finished receivers stay current for as long as the run stays finished. */
  private boolean isStoppedSenderOf(AttemptId receiver, AttemptId sender) {
    TaskState task = simulation.state.getTask(sender);
    return RunStates.isFinished(simulation.state.getRun(sender.getRun()).getHeader())
        && simulation
            .state
            .getGraph(sender.getRun())
            .getTask(sender.getTask())
            .getReceiversList()
            .contains(receiver.getTask())
        && TransitionChecker.isStoppedByEndOfRun(task)
        && task.getEarlierList().getLast().getNumber() == sender.getNumber();
  }

  /**
   * Checks that every assigned attempt has recorded the epoch's cut, unless it {@code isExempt}.
   */
  void checkAcknowledgements(RunHeader header, List<TaskState> tasks, IntPredicate isExempt) {
    for (int task = 0; task < tasks.size(); task++) {
      if (tasks.get(task).getPhase() == TaskState.Phase.ASSIGNED && !isExempt.test(task)) {
        AttemptId attempt =
            Identifiers.createAttemptId(
                header.getId(), task, tasks.get(task).getCurrent().getNumber());
        Property.P1_TRUTHFUL_FREEZE.check(
            getHistory(attempt).recordedCuts.containsKey(new Epoch(header.getEpoch())),
            () ->
                Identifiers.toBundleId(attempt)
                    + " counts as frozen without a cut of epoch "
                    + header.getEpoch());
      }
    }
  }

  /**
   * Checks that each duplicate has the epoch's cut or is dead, unless its task {@code isMissing}.
   */
  void checkDuplicateCuts(RunHeader header, List<TaskState> tasks, IntPredicate isMissing) {
    for (int task = 0; task < tasks.size(); task++) {
      if (tasks.get(task).hasDuplicate() && !isMissing.test(task)) {
        simulation.countEvent("duplicates that counted as frozen");
        AttemptState duplicate = tasks.get(task).getDuplicate();
        AttemptId attempt =
            Identifiers.createAttemptId(header.getId(), task, duplicate.getNumber());
        Property.P1_TRUTHFUL_FREEZE.check(
            getHistory(attempt).recordedCuts.containsKey(new Epoch(header.getEpoch()))
                || isDead(attempt, duplicate.getWorker()),
            () ->
                "the duplicate "
                    + Identifiers.toBundleId(attempt)
                    + " counts as frozen without a cut");
      }
    }
  }

  /** Returns whether the attempt's worker incarnation has ended, or the watchdog has killed it. */
  boolean isDead(AttemptId attempt, Incarnation owner) {
    SimulatedWorker worker = simulation.getWorker(owner.getWorker());
    boolean isOwnerGone =
        worker.hasExited() || !worker.getRegistration().getIncarnation().equals(owner);
    return findAttempt(attempt)
        .map(found -> found.task.isGone() && (isOwnerGone || found.history.isLost))
        .orElse(isOwnerGone);
  }

  private Map<AttemptId, SimulatedAttempt> getAttempts(String run) {
    return attemptsByRun.computeIfAbsent(run, _ -> new LinkedHashMap<>());
  }
}
