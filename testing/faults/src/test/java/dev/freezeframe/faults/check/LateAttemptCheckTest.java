package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.P1_TRUTHFUL_FREEZE;
import static dev.freezeframe.faults.check.Promise.P6_SUPERSEDED_OUTPUTS;
import static dev.freezeframe.faults.check.Promise.PROGRESS;

import dev.freezeframe.api.task.TaskInfo.LateAttempt.Outcome;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.faults.history.Event.LateAttempt;
import dev.freezeframe.faults.history.Event.Slowdown;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.RunKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The first attempt of {@code other} executes on the slow machine-1, and the second elsewhere. */
class LateAttemptCheckTest extends SampleHistoryFixture {
  @BeforeEach
  void addDuplicateThatWins() {
    history.putSubmission(/* isNinja= */ true, List.of());
    history.records.put("other.1.41", "HEARTBEAT -.0.0 1 18 2100 2950\n");
    history.records.put("other.2.42", "HEARTBEAT -.0.0 1 4 2500 2650\n");
    history.remoteTasks.add("other.2.42");
    history.putCompletion("link.1.31", "other.2.42");
    putSlowdown("machine-1");
    putOutcome(Outcome.REPLACED);
  }

  @Test
  void duplicateOfADelayedEdgeMayWin() throws IOException {
    expectNoViolation();
  }

  @Test
  void duplicateOfADelayedEdgeMayLose() throws IOException {
    putOutcome(Outcome.DUPLICATED);
    history.putCompletion("link.1.31", "other.1.41");

    expectNoViolation();
  }

  @Test
  void overlapThatTheListingOmitsIsAViolation() throws IOException {
    history.events.remove("late");

    expectViolation(P6_SUPERSEDED_OUTPUTS, "executed after");
  }

  @Test
  void slowdownOfAnotherMachineExplainsNoDuplicate() throws IOException {
    putSlowdown("machine-2");

    expectViolation(PROGRESS, "replaced without a delay");
  }

  @ParameterizedTest
  @EnumSource(names = {"SPECULATIVE", "BAZEL"})
  void otherTasksAllowADuplicate(RunKind kind) throws IOException {
    history.putSubmission(kind, List.of());
    expectNoViolation();
  }

  @ParameterizedTest
  @EnumSource(names = {"WORKFLOW", "GROWING"})
  void workflowTaskAllowsNoDuplicate(RunKind kind) throws IOException {
    history.putSubmission(kind, List.of());

    expectViolation(P6_SUPERSEDED_OUTPUTS, "allows no duplicate");
  }

  @Test
  void duplicateOnTheSameMachineIsAViolation() throws IOException {
    history.remoteTasks.remove("other.2.42");

    expectViolation(P6_SUPERSEDED_OUTPUTS, "on its own machine");
  }

  @Test
  void duplicateHasToFreeze() throws IOException {
    history.records.put("other.2.42", "HEARTBEAT -.0.0 1 4 1500 1650\n");

    expectViolation(P1_TRUTHFUL_FREEZE, "executed during");
  }

  @Test
  void resultOfADiscardedDuplicateMayNotBeVisible() throws IOException {
    putOutcome(Outcome.DUPLICATED);

    expectViolation(P6_SUPERSEDED_OUTPUTS, "was visible, but another attempt's result counts");
  }

  @Test
  void outputOfAReplacedAttemptMayNotBeRead() throws IOException {
    history.appendLine("link.1.31", "INPUT other.1.41 1 1 4800 4800");

    expectViolation(P6_SUPERSEDED_OUTPUTS, "read the output of");
  }

  @Test
  void duplicateExplainsNoFurtherAttempt() throws IOException {
    history.records.put("other.3.43", "HEARTBEAT -.0.0 1 2 4800 4900\n");
    history.putCompletion("link.1.31", "other.3.43");

    expectViolation(PROGRESS, "explains 1 reruns of other");
  }

  @Test
  void nextAttemptMayNotOverlapTheOriginalOfADuplicate() throws IOException {
    history.records.put("other.1.41", "HEARTBEAT -.0.0 1 30 2100 3550\n");
    history.records.put("other.3.43", "HEARTBEAT -.0.0 1 2 3000 3050\n");

    expectViolation(P6_SUPERSEDED_OUTPUTS, "executed after");
  }

  @Test
  void movedAttemptMayNotOverlapTheNext() throws IOException {
    putOutcome(Outcome.MOVED);

    expectViolation(P6_SUPERSEDED_OUTPUTS, "executed after");
  }

  @Test
  void moveOfADelayedAttemptExplainsARerun() throws IOException {
    putOutcome(Outcome.MOVED);
    history.rerunUnrelatedTask();

    expectNoViolation();
  }

  @Test
  void moveNeedsADelay() throws IOException {
    putOutcome(Outcome.MOVED);
    history.rerunUnrelatedTask();
    history.events.remove("slowdown");

    expectViolation(PROGRESS, "moved without a delay");
  }

  @Test
  void slowdownExplainsNoRerunButAMove() throws IOException {
    history.rerunUnrelatedTask();
    history.events.remove("late");

    expectViolation(PROGRESS, "explains 1 reruns of other");
  }

  @Test
  void loadOfASharedHostExplainsAMove() throws IOException {
    putOutcome(Outcome.MOVED);
    history.rerunUnrelatedTask();
    history.events.put("slowdown", new Event.HostLoad(new Interval(0, Long.MAX_VALUE)));

    expectNoViolation();
  }

  @Test
  void attemptThatNeverStartedMayLeaveASlowMachine() throws IOException {
    moveAttemptBeforeItsStart();

    expectNoViolation();
  }

  @Test
  void outageOfAnotherMachineExplainsNoMoveBeforeTheStart() throws IOException {
    moveAttemptBeforeItsStart();
    history.events.put("slowdown", new Event.Outage("machine-3", new Interval(2000, 3000)));

    expectViolation(PROGRESS, "moved without a delay");
  }

  @Test
  void laterSlowdownExplainsNoMoveBeforeTheStart() throws IOException {
    moveAttemptBeforeItsStart();
    history.events.put("slowdown", new Slowdown("machine-1", new Interval(9000, 10_000)));

    expectViolation(PROGRESS, "moved without a delay");
  }

  @Test
  void listingHasToNameTheMachineOfTheAttempt() throws IOException {
    putSlowdown("machine-3");
    history.events.put(
        "late",
        new LateAttempt(SampleHistory.RUN, new Attempt("other", 1), Outcome.REPLACED, "machine-3"));

    expectViolation(P6_SUPERSEDED_OUTPUTS, "is listed on machine-3");
  }

  private void moveAttemptBeforeItsStart() {
    putOutcome(Outcome.MOVED);
    history.records.remove("other.1.41");
  }

  private void putSlowdown(String machine) {
    history.events.put("slowdown", new Slowdown(machine, new Interval(2000, 3000)));
  }

  private void putOutcome(Outcome outcome) {
    history.events.put(
        "late", new LateAttempt(SampleHistory.RUN, new Attempt("other", 1), outcome, "machine-1"));
  }
}
