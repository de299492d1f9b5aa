package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.P2_CONSISTENT_CUT;
import static dev.freezeframe.faults.check.Promise.P4_EXACTLY_ONCE;
import static dev.freezeframe.faults.check.Promise.P5_DURABLE_ARTIFACTS;
import static dev.freezeframe.faults.check.Promise.P6_SUPERSEDED_OUTPUTS;
import static dev.freezeframe.faults.check.Promise.PROGRESS;
import static dev.freezeframe.faults.check.SampleHistory.RUN;
import static dev.freezeframe.faults.check.SampleHistory.createInterval;

import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.CutReply;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.Submission;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.RunKind;
import dev.freezeframe.faults.history.TaskSpec;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Histories in which a sender runs again from time 3000 on, while its sink goes on. */
class ReplayedChannelTest extends SampleHistoryFixture {
  private static final String REPEATABLE = TaskSpec.REPEATABLE;

  @Test
  void acceptsChannelThatAReplayContinues() throws IOException {
    putLossOf(REPEATABLE);
    expectNoViolation();
  }

  @Test
  void detectsContinuationWithDifferentMessages() throws IOException {
    putLossOf("stamped");
    expectViolation(P4_EXACTLY_ONCE, "received from both");
  }

  @Test
  void detectsMessageThatAReplayDeliversAgain() throws IOException {
    putLossOf(REPEATABLE);
    history.replaceText("sink.1.21", ".2.0 4 8", ".2.0 3 8");
    expectViolation(P4_EXACTLY_ONCE, "received message 3 of repeatable.2.0 after message 3");
  }

  @Test
  void detectsMessageOfAReplayThatNeverArrives() throws IOException {
    putLossOf(REPEATABLE);
    history.replaceText("sink.1.21", ".2.0 4 8", ".2.0 4 7");
    expectViolation(P4_EXACTLY_ONCE, "succeeded with 7 of the 8 messages");
  }

  @Test
  void acceptsLateRerunOfAFinishedSinkThatHadLostMessages() throws IOException {
    putRerunOfSink(2);
    expectNoViolation();
  }

  @Test
  void detectsLateRerunOfAFinishedSinkThatHadNoLostMessages() throws IOException {
    putRerunOfSink(2);
    history.replaceText("sink.1.21", "RECEIVED stamped.1.11 1 3 150 900\n", "");
    expectViolation(P5_DURABLE_ARTIFACTS, "the saved artifact of sink#1 was lost");
  }

  @Test
  void detectsSecondRerunOfTheSinkForOneLoss() throws IOException {
    putRerunOfSink(3);
    history.records.put("sink.2.23", "HEARTBEAT -.0.0 1 2 4500 4600\n");
    expectViolation(PROGRESS, "1 reruns of sink");
  }

  @Test
  void detectsCutThatHidesMessagesBeyondThePrefix() throws IOException {
    putLossOf(REPEATABLE);
    history.putStatus("frozen again", 5100, 3, RunState.FROZEN);
    putCut(3, new ChannelInfo(REPEATABLE, 2, "sink", 1, 3L, 3L, 0L, 0L));
    expectViolation(P2_CONSISTENT_CUT, "repeatable#2 had SENT 8 to 8");
  }

  @Test
  void detectsCutThatAwaitsMessagesOfTheCurrentAttempt() throws IOException {
    putLossOf(REPEATABLE);
    putCut(3, new ChannelInfo(REPEATABLE, 2, "sink", 1, 8L, 8L, 0L, 2L));
    expectViolation(P2_CONSISTENT_CUT, "awaits no such messages");
  }

  @Test
  void detectsRerunOfAFinishedSinkThatTheReplayHadContinued() throws IOException {
    putLossOf(REPEATABLE);
    history.putListing(4200, "sink.1.21");
    history.records.put(
        "sink.2.22", "HEARTBEAT -.0.0 1 9 4800 4900\nRECEIVED repeatable.2.0 1 8 4800 4900\n");
    putCompletion(List.of(), REPEATABLE + ".2.12", "sink.2.22");
    expectViolation(P5_DURABLE_ARTIFACTS, "the saved artifact of sink#1 was lost");
  }

  @Test
  void acceptsSuspendedSinkThatContinuesAfterARestart() throws IOException {
    putRestartOf(REPEATABLE);
    expectNoViolation();
  }

  @Test
  void detectsSuspendedSinkThatExecutesBeforeTheReplay() throws IOException {
    putRestartOf(REPEATABLE);
    history.replaceText("sink.1.21", "10 19 3500", "10 19 2500");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "before repeatable had run again");
  }

  @Test
  void detectsSuspendedSinkThatContinuesWithDifferentMessages() throws IOException {
    putRestartOf("stamped");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "sink#1 executed during");
  }

  @Test
  void acceptsSuspendedSinkThatContinuesBecauseItHadConsumedNothing() throws IOException {
    putRestartOf("stamped");
    putCut(1, new ChannelInfo("stamped", 1, "sink", 1, 5L, 0L, 5L, null));
    history.replaceText("sink.1.21", "RECEIVED stamped.1.11 1 3 150 900\n", "");
    history.replaceText("sink.1.21", ".2.12 4 8", ".2.12 1 8");
    expectNoViolation();
  }

  private void putLossOf(String sender) {
    history.events.clear();
    history.records.clear();
    List<TaskSpec> tasks =
        List.of(
            new TaskSpec(sender, List.of(), List.of("sink"), 8, 1, true, history.outputBytes),
            new TaskSpec("sink", List.of(), List.of(), 8, 1, true, history.outputBytes));
    history.events.put(
        "submission", new Submission(RUN, createInterval(0), 50, RunKind.WORKFLOW, tasks));
    history.putCommand("pause", 900, CommandKind.PAUSE, 0, Outcome.ACKNOWLEDGED, 1);
    history.putStatus("frozen", 900, 1, RunState.FROZEN);
    putCut(1, new ChannelInfo(sender, 1, "sink", 1, 5L, 3L, 2L, null));
    history.putCommand("resume", 2000, CommandKind.RESUME, 1, Outcome.ACKNOWLEDGED, 2);
    history.events.put("outage", new Outage("machine-1", new Interval(2100, 2900)));
    history.records.put(
        sender + ".1.11", "HEARTBEAT -.0.0 1 9 100 950\nSENT sink.0.0 1 5 100 950\n");
    history.records.put(
        sender + ".2.12", "HEARTBEAT -.0.0 1 9 3000 4000\nSENT sink.0.0 1 8 3000 3900\n");
    boolean isRepeatable = TaskSpec.isRepeatable(sender);
    history.records.put(
        "sink.1.21",
        """
        HEARTBEAT -.0.0 1 9 100 950
        RECEIVED %s.1.%d 1 3 150 900
        HEARTBEAT -.0.0 10 19 3500 4100
        RECEIVED %s.2.%d 4 8 3500 4000
        """
            .formatted(sender, isRepeatable ? 0 : 11, sender, isRepeatable ? 0 : 12));
    putCompletion(List.of(), sender + ".2.12", "sink.1.21");
  }

  /** The sink finishes after the replay has started, and before it has been found to differ. */
  private void putRerunOfSink(int finalNumber) {
    putLossOf("stamped");
    history.replaceText("sink.1.21", "RECEIVED stamped.2.12 4 8 3500 4000\n", "");
    history.putListing(4200, "sink.1.21");
    String stamp = "sink." + finalNumber + ".22";
    history.records.put(
        stamp, "HEARTBEAT -.0.0 1 9 4800 4900\nRECEIVED stamped.2.12 1 8 4800 4900\n");
    putCompletion(List.of(), "stamped.2.12", stamp);
  }

  private void putRestartOf(String sender) {
    putLossOf(sender);
    history.events.remove("outage");
    history.events.put(
        "restart",
        new CommandReply(
            RUN,
            createInterval(2200),
            new EpochCommand(CommandKind.RESTART, "restart", 2, sender),
            Outcome.ACKNOWLEDGED,
            3,
            List.of(new Attempt(sender, 1), new Attempt("sink", 1)),
            Set.of("sink")));
    putCompletion(List.of("restart"), sender + ".2.12", "sink.1.21");
  }

  private void putCut(long epoch, ChannelInfo channel) {
    history.events.put(
        "cut " + epoch,
        new CutReply(RUN, new ChannelList(epoch, true, false, List.of(channel), List.of())));
  }

  private void putCompletion(List<String> laterCommands, String... stamps) {
    Map<Long, String> epochs = new HashMap<>(Map.of(0L, "submit", 1L, "pause", 2L, "resume"));
    laterCommands.forEach(command -> epochs.put((long) epochs.size(), command));
    history.events.put(
        "completion",
        new Completion(RUN, createInterval(6000), epochs, 1, history.createArtifacts(stamps)));
  }
}
