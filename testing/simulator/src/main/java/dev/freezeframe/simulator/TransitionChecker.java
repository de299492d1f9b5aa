package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.scheduler.Scheduler;
import dev.freezeframe.coordinator.state.PlanRevision;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks that one committed record had the right to change a run in the way that it did. */
final class TransitionChecker {
  private final Simulation simulation;
  private final Set<String> effectiveCommandIds = new HashSet<>();
  private final Map<AttemptId, Bundle> durableBundles = new HashMap<>();

  private final Set<AttemptId> tasksWithResult = new HashSet<>();

  /** The attempts that {@code --rerun-consumers} has created, until they succeed. */
  private final Set<AttemptId> forcedAttempts = new HashSet<>();

  TransitionChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  void checkRecord(LogRecord record, RunSnapshot before, RunSnapshot after) {
    checkEpoch(
        record, new Epoch(before.getHeader().getEpoch()), new Epoch(after.getHeader().getEpoch()));
    if (before.getHeader().getState() != after.getHeader().getState()) {
      simulation.countEvent("run states entered: " + after.getHeader().getState());
    }
    if (record.hasVerdict()) {
      Verdict verdict = record.getVerdict();
      simulation.countEvent(
          "verdicts: "
              + (verdict.hasDecided()
                  ? verdict.getDecided().getDecision()
                  : verdict.getKindCase()));
    }
    if (record.hasPlanRevised()) {
      // A task that the new manifest lacks becomes phony.
      forcedAttempts.removeIf(
          attempt ->
              attempt.getRun().equals(record.getRun())
                  && after.getPlan().getTasks(attempt.getTask()).getEdge().getPhony());
    }
    if (!before.getPlan().equals(after.getPlan())) {
      simulation.countEvent("graphs extended by " + record.getKindCase());
    }
    for (int task = 0; task < before.getTasksCount(); task++) {
      AttemptId attempt =
          Identifiers.createAttemptId(
              after.getHeader().getId(), task, before.getTasks(task).getCurrent().getNumber());
      if (!simulation.state.isCurrent(attempt)) {
        simulation.countEvent("attempts superseded by " + record.getKindCase());
        Property.NO_UNRELATED_RERUN.check(
            findAffectedTasks(record, before, after).get(task)
                || (RunStates.isFinished(after.getHeader())
                    && before.getTasks(task).getPhase() == TaskState.Phase.ASSIGNED)
                || mayEndSuspension(record, before, after, task),
            () -> record.getKindCase() + " superseded " + Identifiers.toBundleId(attempt));
      }
      TaskState.Phase phase = after.getTasks(task).getPhase();
      if (phase != before.getTasks(task).getPhase()) {
        Property.P2_CONSISTENT_CUT.check(
            mayChangePhase(record, before.getHeader(), task)
                || (TaskStates.isSuspended(before.getTasks(task))
                    && !simulation.state.isCurrent(attempt)
                    && isVerdictOfStep(record, before.getHeader())),
            () -> Identifiers.toBundleId(attempt) + " became " + phase + " in a paused run");
        checkDependencies(attempt, phase, before);
      }
      if (hasGainedResult(before.getTasks(task), after.getTasks(task))) {
        if (simulation.hasQuotas
            && tasksWithResult.add(attempt.toBuilder().clearNumber().build())) {
          // Each task counts once, so endless reruns excuse nothing.
          simulation.excuseDelay(Duration.ZERO);
        }
        AttemptState latest = TaskStates.getLatestAttempt(after.getTasks(task));
        Property.NO_UNRELATED_RERUN.check(
            before.getTasks(task).getEarlierCount() == 0
                || before.getTasks(task).getEarlierList().getLast().getSupersessionCause()
                    != AttemptState.SupersessionCause.FAILED_BEFORE_OTHER_WRITERS
                || !record.hasAttemptFinished(),
            () -> Identifiers.toBundleId(attempt) + " has erased the failure that it repeats");
        checkSuccess(
            record, attempt.toBuilder().setNumber(latest.getNumber()).build(), latest.getResult());
      }
    }
    if (simulation.client.rerunsConsumers(record.getEpochCommand())
        && after.getHeader().getEpoch() != before.getHeader().getEpoch()) {
      checkForcedRerun(record.getEpochCommand().getRestart().getTask(), before);
    }
  }

  /** An attempt may start from the local outputs of a dependency, but finishes only after it. */
  private void checkDependencies(AttemptId attempt, TaskState.Phase phase, RunSnapshot run) {
    if (phase == TaskState.Phase.PENDING) {
      return;
    }
    for (int dependency : run.getPlan().getTasks(attempt.getTask()).getDependenciesList()) {
      if (run.getTasks(dependency).getPhase() != TaskState.Phase.SUCCEEDED) {
        simulation.countEvent("inputs read before they were saved");
        AttemptId producer =
            Identifiers.createAttemptId(
                attempt.getRun(), dependency, run.getTasks(dependency).getCurrent().getNumber());
        Property.P5_DURABLE_ARTIFACTS.check(
            phase == TaskState.Phase.ASSIGNED
                && simulation.checker.getHistory(producer).hasLocalOutputs,
            () ->
                "%s became %s before %s had succeeded"
                    .formatted(
                        Identifiers.toBundleId(attempt), phase, Identifiers.toBundleId(producer)));
      }
    }
  }

  /** A new result that conflicts with another task's outputs becomes stale in the same record. */
  private static boolean hasGainedResult(TaskState before, TaskState after) {
    return before.getPhase() != TaskState.Phase.SUCCEEDED
        && (after.getPhase() == TaskState.Phase.SUCCEEDED
            || (TaskStates.isStale(after)
                && !(TaskStates.isStale(before)
                    && before.getCurrent().getNumber() == after.getCurrent().getNumber())));
  }

  /** Checks that every started task downstream of {@code root} has been superseded. */
  private void checkForcedRerun(int root, RunSnapshot before) {
    BitSet downstream = new BitSet();
    downstream.set(root);
    addDownstreamTasks(downstream, before, /* includesReceivers= */ false);
    for (int task : downstream.stream().toArray()) {
      if (TaskStates.hasStarted(before.getTasks(task))) {
        AttemptId attempt =
            Identifiers.createAttemptId(
                before.getHeader().getId(), task, before.getTasks(task).getCurrent().getNumber());
        Property.P6_SUPERSEDED_OUTPUTS.check(
            !simulation.state.isCurrent(attempt),
            () -> Identifiers.toBundleId(attempt) + " is current after --rerun-consumers");
        forcedAttempts.add(simulation.state.getCurrentAttempt(attempt.getRun(), task));
      }
    }
  }

  private void checkSuccess(LogRecord record, AttemptId attempt, AttemptResult result) {
    Property.P6_SUPERSEDED_OUTPUTS.check(
        !forcedAttempts.remove(attempt) || record.hasAttemptFinished(),
        () -> Identifiers.toBundleId(attempt) + " did not execute after --rerun-consumers");
    if (result.getSkipped()) {
      // The outputs of an earlier build are among the run's sources.
      Property.P5_DURABLE_ARTIFACTS.check(
          record.hasVerdict() && !result.hasSaved(),
          () -> Identifiers.toBundleId(attempt) + " has executed but counts as up to date");
    } else if (result.getSaved().getBundle().getEntriesCount() == 0
        && result.getSaved().getBundle().getBlobsCount() == 0) {
      Property.P5_DURABLE_ARTIFACTS.check(
          simulation.checker.getHistory(attempt).writtenFiles.isEmpty()
              && !durableBundles.containsKey(attempt),
          () -> Identifiers.toBundleId(attempt) + " has written files, but its bundle is empty");
    } else if (record.getVerdict().getDecided().getDecision() == Explanation.Decision.RESTORED) {
      checkRestoredCopies(attempt, result.getSaved());
    } else {
      checkDurability(attempt);
      durableBundles.put(attempt, result.getSaved().getBundle());
    }
  }

  /** Only a disk fault may have taken a copy from the result while it was stale. */
  private void checkRestoredCopies(AttemptId attempt, SavedBundle saved) {
    String bundleId = Identifiers.toBundleId(attempt);
    Property.P5_DURABLE_ARTIFACTS.check(
        Objects.equals(saved.getBundle(), durableBundles.get(attempt)),
        () -> bundleId + " was restored with other files than it had saved");
    long machineCount =
        saved.getHoldersList().stream()
            .map(WorkerId::of)
            .filter(holder -> simulation.disks.getDisk(holder).hasIntactCopy(bundleId))
            .map(holder -> simulation.getWorker(holder).getRegistration().getAddress().getMachine())
            .distinct()
            .count();
    Property.P5_DURABLE_ARTIFACTS.check(
        machineCount >= 2
            || simulation.disks.listDisks().stream().anyMatch(disk -> disk.hasLostCopy(bundleId)),
        () -> bundleId + " was restored with copies on " + machineCount + " machines");
  }

  private void checkEpoch(LogRecord record, Epoch before, Epoch after) {
    Property.P3_MONOTONIC_EPOCHS.check(
        after.equals(before) || after.equals(before.getNext()),
        () -> "epoch " + after + " followed epoch " + before);
    EpochCommand command = record.getEpochCommand();
    if (!after.equals(before) && record.hasEpochCommand()) {
      if (command.getUser().equals(Scheduler.USER)) {
        simulation.countEvent(
            "receivers restarted to free "
                + (command.getReason().contains("pool") ? "a pool slot" : "memory"));
      }
      Optional<Epoch> expectedEpoch = simulation.client.getExpectedEpoch(command);
      Property.P3_MONOTONIC_EPOCHS.check(
          expectedEpoch.orElse(before).equals(before),
          () ->
              "a command for epoch "
                  + expectedEpoch.orElseThrow()
                  + " took effect in epoch "
                  + before);
      Property.P3_MONOTONIC_EPOCHS.check(
          command.getCommandId().isEmpty() || effectiveCommandIds.add(command.getCommandId()),
          () -> "command " + command.getCommandId() + " took effect twice");
    }
  }

  private static boolean mayChangePhase(LogRecord record, RunHeader before, int task) {
    return !before.hasPause()
        || (before.hasSteppingTask() && storesResultOf(record, before.getSteppingTask()))
        || (before.hasSteppingTask() && task == before.getSteppingTask())
        || record.hasRunCancelled()
        || record.hasPlanRevised()
        || record.getEpochCommand().hasRestart()
        || record.getEpochCommand().hasResume();
  }

  /** It may execute its task again, which ends the suspended tests that the task had listed. */
  private static boolean isVerdictOfStep(LogRecord record, RunHeader before) {
    return record.hasVerdict()
        && before.hasSteppingTask()
        && record.getVerdict().getAttempt().getTask() == before.getSteppingTask();
  }

  /** A result whose reads have to be checked first is stored by a verdict. */
  private static boolean storesResultOf(LogRecord record, int task) {
    Verdict verdict = record.getVerdict();
    return record.hasAttemptFinished()
        ? record.getAttemptFinished().getAttempt().getTask() == task
        : verdict.getAttempt().getTask() == task
            && verdict.getDecided().getDecision() == Explanation.Decision.RESTORED;
  }

  /** A copy does not count if the coordinator already knew that its disk might be gone. */
  private void checkDurability(AttemptId attempt) {
    long machineCount =
        simulation.disks.getWriters(attempt).stream()
            .filter(writer -> simulation.state.isLive(writer.getIncarnation()))
            .map(writer -> writer.getAddress().getMachine())
            .distinct()
            .count();
    Property.P5_DURABLE_ARTIFACTS.check(
        machineCount >= 2,
        () ->
            Identifiers.toBundleId(attempt)
                + " succeeded with copies on "
                + machineCount
                + " machines");
  }

  /**
   * A suspended attempt may also lose its resources, or have its files changed by a success or a
   * new dependency.
   */
  private boolean mayEndSuspension(
      LogRecord record, RunSnapshot before, RunSnapshot after, int task) {
    if (!TaskStates.isSuspended(before.getTasks(task))) {
      return false;
    }
    if (record.hasSuspensionExpired()) {
      return record.getSuspensionExpired().getTask() == task;
    }
    return !before.getPlan().equals(after.getPlan())
        || simulation.state.getGraph(record.getRun()).findAncestors(IntStream.of(task)).stream()
            .anyMatch(
                ancestor -> hasGainedResult(before.getTasks(ancestor), after.getTasks(ancestor)));
  }

  /** Returns the tasks that the record has a reason to undo, and all that they have a path to. */
  private BitSet findAffectedTasks(LogRecord record, RunSnapshot before, RunSnapshot after) {
    BitSet affected = new BitSet();
    BitSet receivers = new BitSet();
    for (int task = 0; task < before.getTasksCount(); task++) {
      TaskState state = before.getTasks(task);
      affected.set(
          task,
          state.getPhase() == TaskState.Phase.ASSIGNED
              && !simulation.state.isLive(state.getCurrent().getWorker()));
      if (RunStates.isFinished(before.getHeader())
          && after.getHeader().getEpoch() > before.getHeader().getEpoch()
          && isStoppedByEndOfRun(state)) {
        // The record revives the run, in which this task sends its messages anew. The run can fail
        // again within the same record.
        before.getPlan().getTasks(task).getReceiversList().forEach(receivers::set);
      }
    }
    affected.or(receivers);
    // A failed task runs again once it has been ordered after the other writers of its files.
    IntStream.range(0, before.getTasksCount())
        .filter(task -> before.getTasks(task).getPhase() == TaskState.Phase.FAILED)
        .filter(
            task ->
                after.getPlan().getTasks(task).getEarlierWritersCount()
                    > before.getPlan().getTasks(task).getEarlierWritersCount())
        .forEach(affected::set);
    if (record.getEpochCommand().hasRestart()) {
      affected.set(record.getEpochCommand().getRestart().getTask());
      record.getEpochCommand().getRestart().getSources().getReadersList().forEach(affected::set);
    } else if (record.hasSuspensionExpired()) {
      // Unlike a consumer of files, a suspended receiver can have started tasks downstream.
      int task = record.getSuspensionExpired().getTask();
      if (TaskStates.isSuspended(before.getTasks(task))
          && before.getPlan().getTasks(task).getReceiversCount() > 0) {
        affected.set(task);
      }
    } else if (record.hasAttemptMoved()) {
      affected.set(record.getAttemptMoved().getTask());
    } else if (record.hasAttemptFinished()
        && isDuplicate(record.getAttemptFinished().getAttempt(), before)) {
      AttemptId duplicate = record.getAttemptFinished().getAttempt();
      affected.set(duplicate.getTask(), simulation.checker.getHistory(duplicate).succeeded);
    } else if (record.hasPlanRevised()) {
      // A failure has observations if it was kept although its repetition passed.
      IntStream.range(0, before.getTasksCount())
          .filter(
              task ->
                  before.getTasks(task).getPhase() == TaskState.Phase.FAILED
                      || !TaskStates.getLatestAttempt(before.getTasks(task))
                          .getResult()
                          .hasObservations()
                      || !PlanRevision.isSameAction(
                          before.getPlan().getTasks(task), after.getPlan().getTasks(task)))
          .forEach(affected::set);
    } else if (record.hasVerdict()) {
      int task = record.getVerdict().getAttempt().getTask();
      affected.set(task, simulation.files.hasOutdatedReads(before, task));
    } else if (record.hasAttemptFinished()
        && !record.getAttemptFinished().getResult().hasObservations()
        && !before.getPlan().equals(after.getPlan())) {
      // It has been ordered after another writer, and nothing says what it has read.
      affected.set(record.getAttemptFinished().getAttempt().getTask());
    } else if (record.hasAttemptFinished()
        && !record.getAttemptFinished().getResult().hasObservations()
        && before
                .getTasks(record.getAttemptFinished().getAttempt().getTask())
                .getCurrent()
                .getReplacedSourcesCount()
            > 0) {
      // It has outlived a source, and nothing says whether it has read that.
      affected.set(record.getAttemptFinished().getAttempt().getTask());
    } else if (record.hasAttemptFinished()
        && repeatsFailureWithOldSource(
            before.getTasks(record.getAttemptFinished().getAttempt().getTask()))) {
      affected.set(record.getAttemptFinished().getAttempt().getTask());
    } else if (record.hasArtifactsLost()) {
      affected.set(record.getArtifactsLost().getTask());
    } else if (record.hasAttemptFinished()
        && !simulation.checker.getHistory(record.getAttemptFinished().getAttempt()).succeeded) {
      affected.set(record.getAttemptFinished().getAttempt().getTask());
    }
    if (new ReplayChecker(simulation).endsUnrepeatedReplay(record, before)) {
      affected.set(ReplayChecker.getReplay(record).getTask());
    }
    addDownstreamTasks(affected, before, /* includesReceivers= */ true);
    return affected;
  }

  /** Even its success counts as that failure, which the replaced source may have caused. */
  private static boolean repeatsFailureWithOldSource(TaskState state) {
    return state.getCurrent().getReplacedSourcesCount() > 0
        && state.getEarlierList().reversed().stream()
            .map(AttemptState::getSupersessionCause)
            .dropWhile(
                cause ->
                    cause == AttemptState.SupersessionCause.WORKER_LOST
                        || cause == AttemptState.SupersessionCause.RETRIED)
            .limit(1)
            .anyMatch(AttemptState.SupersessionCause.FAILED_BEFORE_OTHER_WRITERS::equals);
  }

  private static boolean isDuplicate(AttemptId attempt, RunSnapshot run) {
    return run.getTasks(attempt.getTask()).getDuplicate().getNumber() == attempt.getNumber();
  }

  private static void addDownstreamTasks(BitSet tasks, RunSnapshot run, boolean includesReceivers) {
    for (int round = 0; round < run.getTasksCount(); round++) {
      for (int task = 0; task < run.getTasksCount(); task++) {
        TaskPlan plan = run.getPlan().getTasks(task);
        if (tasks.get(task) || plan.getDependenciesList().stream().anyMatch(tasks::get)) {
          tasks.set(task);
          if (includesReceivers) {
            plan.getReceiversList().forEach(tasks::set);
          }
        }
      }
    }
  }

  /**
   * Returns whether the end of the run has stopped the task's last attempt, and none has followed.
   */
  static boolean isStoppedByEndOfRun(TaskState state) {
    return state.getPhase() == TaskState.Phase.PENDING
        && state.getEarlierCount() > 0
        && state.getEarlierList().getLast().getSupersessionCause()
            == AttemptState.SupersessionCause.RUN_ENDED;
  }
}
