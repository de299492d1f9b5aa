package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.P6_SUPERSEDED_OUTPUTS;
import static dev.freezeframe.faults.check.Promise.PROGRESS;

import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.UndeclaredOutputs;
import dev.freezeframe.faults.history.TaskSpec;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests the checks of a Ninja build in which {@code restart --source} replaces a header. */
class SourceReplacementTest extends SampleHistoryFixture {
  @BeforeEach
  void replaceHeader() {
    history.replaceHeader();
  }

  @Test
  void acceptsCorrectBuild() throws IOException {
    putUndeclaredOutputs("other.1.41 sink.2.22", "link.1.31 source.2.12");
    expectNoViolation();
  }

  @Test
  void detectsFinalOutputBuiltFromOldHeader() throws IOException {
    history.replaceText("source.2.12", "source-file.3.0", "source-file.0.0");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "the final source#2 read [source-file.0.0]");
  }

  @Test
  void detectsOutputThatMixesTwoVersionsOfHeader() throws IOException {
    history.appendLine("link.1.31", "INPUT source-file.0.0 1 1 4800 4800");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "link#1 mixes versions of source-file");
  }

  @Test
  void detectsVisibleReaderThatRestartOmitted() throws IOException {
    history.putRestart(Outcome.ACKNOWLEDGED);
    history.putListing(4150, "source.1.11");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "source#1 was visible after restart 3");
  }

  @Test
  void detectsUndeclaredOutputOfSupersededAttempt() throws IOException {
    putUndeclaredOutputs("other.1.41 sink.2.22 source.1.11", "link.1.31 source.2.12");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "the undeclared outputs");
  }

  @Test
  void detectsMissingUndeclaredOutput() throws IOException {
    putUndeclaredOutputs("other.1.41 sink.2.22", "link.1.31");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "the undeclared outputs");
  }

  @Test
  void detectsWithheldOutputOfRegularAttempt() throws IOException {
    putUndeclaredOutputs("sink.2.22", "link.1.31 other.1.41 source.2.12");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "other#1 is withheld without a debugging change");
  }

  @Test
  void detectsPublishedOutputOfReplacedHeader() throws IOException {
    putUndeclaredOutputs("link.1.31 other.1.41 sink.2.22", "source.2.12");
    expectViolation(P6_SUPERSEDED_OUTPUTS, "link#1 is published with a debugging change");
  }

  @Test
  void acceptsSupersessionOfEdgeWithoutSavedDepfile() throws IOException {
    supersedeUnrelatedTask();
    expectNoViolation();
  }

  @Test
  void detectsSupersessionOfEdgeWhoseDepfileLacksHeader() throws IOException {
    supersedeUnrelatedTask();
    history.putListing(3000, "other.1.41");
    expectViolation(PROGRESS, "superseded the unrelated other#1");
  }

  @Test
  void detectsSupersessionOfWorkflowTaskThatDoesNotDeclareSource() throws IOException {
    supersedeUnrelatedTask();
    history.putSubmission(false, List.of(TaskSpec.SOURCE));
    expectViolation(PROGRESS, "superseded the unrelated other#1");
  }

  private void supersedeUnrelatedTask() {
    history.putRestart(Outcome.ACKNOWLEDGED, "source", "sink", "other");
    history.rerunUnrelatedTask();
  }

  private void putUndeclaredOutputs(String publishedStamps, String withheldStamps) {
    history.events.put(
        "undeclared outputs",
        new UndeclaredOutputs(
            SampleHistory.RUN,
            history.createArtifacts(publishedStamps.split(" ")),
            history.createArtifacts(withheldStamps.split(" "))));
  }
}
