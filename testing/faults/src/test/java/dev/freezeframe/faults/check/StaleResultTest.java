package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.P6_SUPERSEDED_OUTPUTS;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.Outcome;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Replacing a header makes the result of {@code other} stale, although it has not read the header.
 * The result is restored, and {@code link} reads it afterwards.
 */
class StaleResultTest extends SampleHistoryFixture {
  @BeforeEach
  void restoreStaleResult() {
    history.linkProducers.add("other");
    history.replaceHeader();
    history.staleTasks.add("other");
    history.putRestart(Outcome.ACKNOWLEDGED, "source", "sink", "other");
    history.appendLine("link.1.31", "INPUT other.1.41 1 1 4800 4800");
  }

  @Test
  void acceptsRestoredResultAndItsLaterConsumer() throws IOException {
    expectNoViolation();
  }

  @Test
  void detectsRestoredResultThatReplyDidNotCallStale() throws IOException {
    history.staleTasks.clear();
    history.putRestart(Outcome.ACKNOWLEDGED, "source", "sink", "other");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "other#1 was visible after restart 3");
  }

  @Test
  void detectsRestoredReaderOfOldHeader() throws IOException {
    history.appendLine("other.1.41", "INPUT source-file.0.0 1 1 100 100");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "other#1 was visible after restart 3");
  }

  @Test
  void detectsRestoredConsumerOfSupersededAttempt() throws IOException {
    history.appendLine("other.1.41", "INPUT source.1.11 1 1 100 100");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "other#1 was visible after restart 3");
  }

  @Test
  void detectsStaleAttemptThatExecutes() throws IOException {
    history.appendLine("other.1.41", "HEARTBEAT -.0.0 3 4 4300 4400");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "other#1 executed during");
  }

  @Test
  void detectsConsumerThatKeptExecutingThroughRestart() throws IOException {
    history.replaceText("link.1.31", "1 2 4800 4900", "1 2 3000 4900");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "which restart 3 had made stale");
  }

  @Test
  void detectsStaleResultThatIsVisibleBeforeResume() throws IOException {
    history.putStatus("paused", 4000, 3, RunState.FROZEN);
    history.putCommand("second resume", 4600, CommandKind.RESUME, 3, Outcome.UNKNOWN, 3);
    history.putListing(4150, "other.1.41");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "other#1 was visible after restart 3");
  }

  @Test
  void detectsVisibleConsumerOfStaleResultThatReplyOmits() throws IOException {
    history.replaceText("link.1.31", "1 2 4800 4900", "1 2 3000 3100");
    history.replaceText("link.1.31", "4800 4800", "3000 3000");
    history.putStatus("paused", 4000, 3, RunState.FROZEN);
    history.putCommand("second resume", 4600, CommandKind.RESUME, 3, Outcome.UNKNOWN, 3);
    history.putListing(4150, "link.1.31");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "link#1 was visible after restart 3");
  }

  @Test
  void detectsConsumerOfStaleResultThatStartsAfterItsReplacement() throws IOException {
    history.rerunUnrelatedTask();
    history.replaceText("other.2.42", "4800 4900", "4300 4400");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "which restart 3 had made stale");
  }

  @Test
  void detectsStaleResultThatIsVisibleAfterItsReplacementStarted() throws IOException {
    history.rerunUnrelatedTask();
    history.putListing(5500, "other.1.41");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "other#1 was visible after restart 3");
  }
}
