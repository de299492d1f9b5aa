package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.P1_TRUTHFUL_FREEZE;
import static dev.freezeframe.faults.check.Promise.P2_CONSISTENT_CUT;
import static dev.freezeframe.faults.check.Promise.P3_MONOTONIC_EPOCHS;
import static dev.freezeframe.faults.check.Promise.P4_EXACTLY_ONCE;
import static dev.freezeframe.faults.check.Promise.P5_DURABLE_ARTIFACTS;
import static dev.freezeframe.faults.check.Promise.P6_SUPERSEDED_OUTPUTS;
import static dev.freezeframe.faults.check.Promise.PROGRESS;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.DiskLoss;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.FullDiskExposure;
import dev.freezeframe.faults.history.Event.LogReply;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.StatusReply;
import dev.freezeframe.faults.history.Interval;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Breaks a correct history in one way per test, and expects the checker to name the defect. */
class HistoryCheckerTest extends SampleHistoryFixture {

  @Test
  void acceptsCorrectHistory() throws IOException {
    expectNoViolation();
  }

  @Test
  void acceptsHeartbeatWithinClockTolerance() throws IOException {
    history.replaceText("sink.1.21", "100 950", "100 1080");
    expectNoViolation();
  }

  @Test
  void acceptsHeartbeatOfMissingTask() throws IOException {
    history.replaceText("sink.1.21", "100 950", "100 1500");
    history.putStatus("frozen", 900, 1, RunState.PARTIALLY_FROZEN, new Attempt("sink", 1));
    history.putStatus("frozen later", 1500, 1, RunState.FROZEN);
    expectNoViolation();
  }

  @Test
  void acceptsRerunAfterOutageOfItsMachine() throws IOException {
    history.rerunUnrelatedTask();
    history.events.put("outage", new Outage("machine-1", new Interval(150, 500)));
    expectNoViolation();
  }

  @Test
  void acceptsLogOfFinalAttempt() throws IOException {
    history.events.put("log", new LogReply(SampleHistory.RUN, "source", "source.2.12"));
    expectNoViolation();
  }

  @Test
  void acceptsRerunOfAttemptThatWasLaunchedOnFullDisk() throws IOException {
    history.rerunUnrelatedTask();
    putFullDiskExposure("other");
    expectNoViolation();
  }

  @Test
  void detectsRerunOfAttemptThatWasLaunchedAfterFullDisk() throws IOException {
    history.rerunUnrelatedTask();
    putFullDiskExposure("link");
    expectViolation(PROGRESS, "1 reruns of other");
  }

  @Test
  void detectsLogOfSupersededAttempt() throws IOException {
    history.events.put("log", new LogReply(SampleHistory.RUN, "source", "source.1.11"));
    expectViolation(P5_DURABLE_ARTIFACTS, "its final attempt wrote source.2.12");
  }

  @Test
  void detectsSuccessDuringPause() throws IOException {
    history.events.put(
        "later status",
        new StatusReply(
            SampleHistory.RUN,
            SampleHistory.createInterval(1500),
            1,
            RunState.FROZEN,
            Set.of(),
            Set.of(),
            2));
    expectViolation(P1_TRUTHFUL_FREEZE, "had both 1 and 2 succeeded tasks");
  }

  @Test
  void detectsHeartbeatOfLostAttemptAfterResume() throws IOException {
    history.events.put(
        "later status",
        new StatusReply(
            SampleHistory.RUN,
            SampleHistory.createInterval(1500),
            1,
            RunState.FROZEN,
            Set.of(),
            Set.of(new Attempt("sink", 1)),
            1));
    expectViolation(P1_TRUTHFUL_FREEZE, "sink");
  }

  @Test
  void detectsHeartbeatAfterFrozenReport() throws IOException {
    history.replaceText("sink.1.21", "100 950", "100 1150");
    expectViolation(P1_TRUTHFUL_FREEZE, "sink#1 on machine-2 executed");
  }

  @Test
  void detectsTaskThatExecutesThroughoutFreeze() throws IOException {
    history.replaceText("other.1.41", "100 200", "100 2500");
    expectViolation(P1_TRUTHFUL_FREEZE, "other#1 on machine-1 executed");
  }

  @Test
  void detectsPartialReportThatOmitsExecutingTask() throws IOException {
    history.replaceText("sink.1.21", "100 950", "100 1500");
    history.putStatus("frozen", 900, 1, RunState.PARTIALLY_FROZEN, new Attempt("source", 1));
    expectViolation(P1_TRUTHFUL_FREEZE, "sink#1 on machine-2 executed");
  }

  @Test
  void acceptsHeartbeatOfSteppedTask() throws IOException {
    addStep("sink");
    expectNoViolation();
  }

  @Test
  void detectsHeartbeatDuringStepOfAnotherTask() throws IOException {
    addStep("source");
    expectViolation(P1_TRUTHFUL_FREEZE, "sink#1 on machine-2 executed");
  }

  @Test
  void detectsHeartbeatAfterEndOfStep() throws IOException {
    addStep("sink");
    history.putStatus("end of step", 1300, 2, RunState.FROZEN);
    expectViolation(
        P1_TRUTHFUL_FREEZE, "sink#1 on machine-2 executed during " + new Interval(1350, 1600));
  }

  @Test
  void detectsMessageThatIsBothReceivedAndInFlight() throws IOException {
    history.putCut("cut", 5, 2);
    expectViolation(P2_CONSISTENT_CUT, "sink#1 had RECEIVED 3 to 3");
  }

  @Test
  void detectsCutWithMessageSentAfterResume() throws IOException {
    history.putCut("cut", 6, 3);
    expectViolation(P2_CONSISTENT_CUT, "source#1 had SENT 5 to 5");
  }

  @Test
  void detectsMessageMissingFromQueue() throws IOException {
    history.putQueue(5, 5);
    expectViolation(P2_CONSISTENT_CUT, "in flight on");
  }

  @Test
  void detectsCutThatChangesBetweenReads() throws IOException {
    history.putCut("second read", 5, 4);
    expectViolation(P2_CONSISTENT_CUT, "two reads of cut 1 differ");
  }

  @Test
  void detectsDecreasingEpoch() throws IOException {
    history.putStatus("newer", 4500, 3, RunState.RUNNING);
    history.putStatus("older", 5000, 2, RunState.RUNNING);
    expectViolation(P3_MONOTONIC_EPOCHS, "after epoch 3");
  }

  @Test
  void detectsAcceptedStaleCommand() throws IOException {
    history.putCommand("stale", 5000, CommandKind.PAUSE, 1, Outcome.ACKNOWLEDGED, 4);
    expectViolation(P3_MONOTONIC_EPOCHS, "was given epoch 4");
  }

  @Test
  void detectsTwoCommandsInOneEpoch() throws IOException {
    history.putCommand("racing", 2000, CommandKind.RESUME, 1, Outcome.ACKNOWLEDGED, 2);
    expectViolation(P3_MONOTONIC_EPOCHS, "two commands were given epoch 2");
  }

  @Test
  void detectsDuplicateMessage() throws IOException {
    history.replaceText("sink.1.21", "4 8 2050", "3 8 2050");
    expectViolation(P4_EXACTLY_ONCE, "received message 3 of source.1.11 after message 3");
  }

  @Test
  void detectsLostLastMessage() throws IOException {
    history.replaceText("sink.2.22", "1 8 4800", "1 7 4800");
    expectViolation(P4_EXACTLY_ONCE, "7 of the 8 messages");
  }

  @Test
  void detectsMessagesFromTwoSenderAttempts() throws IOException {
    history.replaceText("sink.1.21", "source.1.11 4", "source.2.12 4");
    expectViolation(P4_EXACTLY_ONCE, "from both source.1.11 and source.2.12");
  }

  @Test
  void detectsSavedArtifactLostWithOneMachine() throws IOException {
    history.putListing(3000, "other.1.41");
    history.events.put("outage", new Outage("machine-1", new Interval(3200, 3500)));
    history.rerunUnrelatedTask();
    expectViolation(P5_DURABLE_ARTIFACTS, "the saved artifact of other#1 was lost");
  }

  @Test
  void detectsLossOfArtifactThatWasSavedAfterUpstreamRestart() throws IOException {
    history.putListing(5000, "link.1.31");
    history.records.put(
        "link.2.32", "HEARTBEAT -.0.0 1 2 5500 5600\nINPUT source.2.12 1 1 5500 5500\n");
    history.putCompletion("link.2.32", "other.1.41");
    expectViolation(P5_DURABLE_ARTIFACTS, "the saved artifact of link#1 was lost");
  }

  @Test
  void detectsArtifactThatIsListedOnOneMachine() throws IOException {
    history.putHolders(3000, "machine-1");
    expectViolation(P5_DURABLE_ARTIFACTS, "source#1 was listed only on [machine-1]");
  }

  @Test
  void acceptsOneListedMachineAfterLossOfAnotherDisk() throws IOException {
    history.putHolders(3000, "machine-1");
    history.events.put("loss", new DiskLoss("machine-2", new Interval(2600, 2700)));
    expectNoViolation();
  }

  @Test
  void detectsOneListedMachineIfDiskWasLostBeforeSave() throws IOException {
    history.putHolders(3000, "machine-1");
    history.events.put("loss", new DiskLoss("machine-2", new Interval(200, 300)));
    expectViolation(P5_DURABLE_ARTIFACTS, "source#1 was listed only on [machine-1]");
  }

  @Test
  void detectsCorruptInput() throws IOException {
    history.appendLine("link.1.31", "CORRUPT_INPUT source.2.12 1 1 4900 4900");
    expectViolation(P5_DURABLE_ARTIFACTS, "link#1 read a corrupt input");
  }

  @Test
  void detectsArtifactWithWrongContent() throws IOException {
    history.putListing(3000, "source.1.99");
    expectViolation(P5_DURABLE_ARTIFACTS, "the artifact of source#1 has digest");
  }

  @Test
  void detectsSupersededArtifactAfterAcknowledgement() throws IOException {
    history.putListing(4150, "source.1.11");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "source#1 was visible after restart 3");
  }

  @Test
  void detectsExecutingConsumerThatRestartOmitted() throws IOException {
    history.putRestart(Outcome.ACKNOWLEDGED, "source");
    history.replaceText("sink.1.21", "2050 4050", "2050 4500");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "sink#1 executed");
  }

  @Test
  void detectsFinalArtifactBuiltFromSupersededInput() throws IOException {
    history.replaceText("link.1.31", "source.2.12", "source.1.11");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "the final link#1 read [source.1.11]");
  }

  @Test
  void detectsWakeUpOfSupersededAttempt() throws IOException {
    addWakeUp("");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "sink#1 executed after sink#2 had started");
  }

  @Test
  void acceptsWakeUpOnSuspendedMachine() throws IOException {
    addWakeUp("");
    history.suspendedMachines.add("machine-2");
    expectNoViolation();
  }

  @Test
  void detectsDeliveryAfterWakeUpOnSuspendedMachine() throws IOException {
    addWakeUp("RECEIVED source.2.12 1 2 30000 30001\n");
    history.suspendedMachines.add("machine-2");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "sink#1 executed after sink#2 had started");
  }

  @Test
  void detectsWakeUpOfCurrentAttemptDuringFreezeOnSuspendedMachine() throws IOException {
    history.putStatus("long freeze", 5500, 3, RunState.FROZEN);
    history.records.merge("sink.2.22", "HEARTBEAT -.0.0 10 10 30000 30000\n", String::concat);
    history.suspendedMachines.add("machine-2");
    expectViolation(P1_TRUTHFUL_FREEZE, "sink#2 on machine-2 executed");
  }

  @Test
  void detectsRunThatNeverSucceeds() throws IOException {
    history.events.remove("completion");
    expectViolation(PROGRESS, "the run did not succeed");
  }

  @Test
  void detectsRefusedPause() throws IOException {
    history.putCommand("refused", 3000, CommandKind.PAUSE, 2, Outcome.REFUSED, 2);
    expectViolation(PROGRESS, "was refused");
  }

  @Test
  void detectsClusterThatNeverFreezes() throws IOException {
    history.putStatus("frozen", 900, 1, RunState.PARTIALLY_FROZEN, new Attempt("sink", 1));
    expectViolation(PROGRESS, "there are no frozen epochs");
  }

  @Test
  void detectsRestartThatStaysPending() throws IOException {
    history.putRestart(Outcome.PENDING, "source", "sink");
    expectViolation(PROGRESS, "stayed pending");
  }

  @Test
  void detectsRestartThatSupersedesEverything() throws IOException {
    history.putRestart(Outcome.ACKNOWLEDGED, "source", "sink", "other");
    history.rerunUnrelatedTask();
    expectViolation(PROGRESS, "superseded the unrelated other#1");
  }

  @Test
  void detectsRerunAfterOutageOfAnotherMachine() throws IOException {
    history.rerunUnrelatedTask();
    history.events.put("outage", new Outage("machine-2", new Interval(150, 500)));
    expectViolation(PROGRESS, "1 reruns of other");
  }

  /** Lets {@code sink} execute in the freeze, after a step of {@code task} that got no reply. */
  private void addStep(String task) {
    history.replaceText(
        "sink.1.21",
        "HEARTBEAT -.0.0 10 19",
        "HEARTBEAT -.0.0 10 14 1350 1600\nHEARTBEAT -.0.0 15 19");
    EpochCommand step = new EpochCommand(CommandKind.STEP, "step", 1, task);
    history.events.put(
        "step",
        new CommandReply(
            SampleHistory.RUN,
            SampleHistory.createInterval(1300),
            step,
            Outcome.UNKNOWN,
            1,
            List.of(),
            Set.of()));
  }

  private void putFullDiskExposure(String task) {
    history.events.put(
        "full disk", new FullDiskExposure(SampleHistory.RUN, Set.of(new Attempt(task, 1))));
  }

  private void addWakeUp(String lines) {
    history.records.merge(
        "sink.1.21", "HEARTBEAT -.0.0 20 21 30000 30001\n" + lines, String::concat);
  }
}
