package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks what holds in addition while a task has two attempts, or one is replaced for being late.
 */
final class DuplicateChecker {
  private final Simulation simulation;

  /** The attempts in whose sandbox an engineer has executed a command. */
  private final Set<AttemptId> debuggedAttempts = new HashSet<>();

  DuplicateChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  void checkProcesses(RunHeader header, Collection<SimulatedAttempt> attempts) {
    Map<Integer, SimulatedAttempt> executing = new HashMap<>();
    for (SimulatedAttempt attempt : attempts) {
      if (!attempt.task.isExecuting() || attempt.history.continuedExternally) {
        continue;
      }
      int task = attempt.id.getTask();
      SimulatedAttempt other = executing.put(task, attempt);
      Property.P6_SUPERSEDED_OUTPUTS.check(
          other == null || allowsOverlap(attempt.id),
          () -> attempt + " and " + other + " execute at once, which their task does not allow");
      Property.P1_TRUTHFUL_FREEZE.check(
          !header.hasSteppingTask()
              || header.getSteppingTask() != task
              || simulation.state.isCurrent(attempt.id),
          () -> attempt + " executes in a step of another attempt");
    }
  }

  void checkRecord(LogRecord record, RunSnapshot before, RunSnapshot after) {
    if (record.hasAttemptDebugged()) {
      debuggedAttempts.add(record.getAttemptDebugged());
    }
    for (int task = 0; task < before.getTasksCount(); task++) {
      TaskState previous = before.getTasks(task);
      TaskState next = after.getTasks(task);
      if (previous.equals(next)) {
        continue;
      }
      AttemptId attempt =
          Identifiers.createAttemptId(
              after.getHeader().getId(), task, previous.getCurrent().getNumber());
      boolean isPromoted =
          previous.hasDuplicate()
              && next.getCurrent().getNumber() == previous.getDuplicate().getNumber();
      if (previous.hasDuplicate() && !next.hasDuplicate()) {
        simulation.countEvent(
            "duplicates "
                + (isPromoted ? "promoted" : "discarded")
                + " by "
                + record.getKindCase());
      }
      if (isPromoted || (record.hasAttemptMoved() && record.getAttemptMoved().equals(attempt))) {
        checkReplacement(attempt, before, after);
      }
      if (record.hasAttemptFinished()
          && next.getCurrent().hasResult()
          && !previous.getCurrent().hasResult()) {
        checkResultOwner(simulation.state.getCurrentAttempt(attempt.getRun(), task), next);
      }
    }
  }

  /** An engineer's attempt is replaced only by the engineer, or with its worker. */
  private void checkReplacement(AttemptId replaced, RunSnapshot before, RunSnapshot after) {
    Property.NO_UNRELATED_RERUN.check(
        !debuggedAttempts.contains(replaced)
            && !RunStates.hasBreakpoint(
                before.getHeader(), before.getPlan().getTasks(replaced.getTask()).getName())
            && before.getTasks(replaced.getTask()).getCurrent().getCommittedHitOrdinal() == 0,
        () -> Identifiers.toBundleId(replaced) + " was replaced while it was being debugged");
    Property.P1_TRUTHFUL_FREEZE.check(
        !after.getHeader().hasPause() || !before.getHeader().hasPause(),
        () -> Identifiers.toBundleId(replaced) + " was replaced in a paused run");
  }

  private static void checkResultOwner(AttemptId current, TaskState state) {
    SavedBundle saved = state.getCurrent().getResult().getSaved();
    Property.P6_SUPERSEDED_OUTPUTS.check(
        !saved.hasBundle() || saved.getBundle().getId().equals(Identifiers.toBundleId(current)),
        () -> Identifiers.toBundleId(current) + " has the result of " + saved.getBundle().getId());
  }

  /** Reads the submission, not the run's graph, which the production classes have built. */
  private boolean allowsOverlap(AttemptId attempt) {
    List<TaskPlan> submitted = simulation.state.getWorkload(attempt.getRun()).tasks();
    WorkflowPlan plan = simulation.state.getRun(attempt.getRun()).getPlan();
    TaskPlan task =
        attempt.getTask() < submitted.size()
            ? submitted.get(attempt.getTask())
            : plan.getTasks(attempt.getTask());
    return plan.getSettings().hasWorkspace() || task.getCacheable() || task.getSpeculate();
  }
}
