package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.EarlyStart;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Interval;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first attempt of {@code link} reads that of {@code other}, whose machine then fails. */
class EarlyConsumerTest extends SampleHistoryFixture {
  @Test
  void acceptsLossOfALargeOutputThatOnlyAnUncommittedConsumerHasRead() throws IOException {
    loseProducerAfterRead(RunRecords.MIN_EARLY_READ_BYTES);
    expectNoViolation();
  }

  @Test
  void detectsLossOfASmallOutputThatHasBeenRead() throws IOException {
    loseProducerAfterRead(10);
    expectViolation(Promise.PROGRESS, "1 reruns of other");
  }

  @Test
  void detectsConsumerThatWasCommittedBeforeItsProducer() throws IOException {
    loseProducerAfterRead(RunRecords.MIN_EARLY_READ_BYTES);
    history.putListing(4950, "link.1.31");
    expectViolation(
        Promise.P5_DURABLE_ARTIFACTS, "link#1 was committed, but its input from other#1 was lost");
  }

  @Test
  void detectsLossOfALargeOutputThatAnotherMachineHasRead() throws IOException {
    loseProducerAfterRead(RunRecords.MIN_EARLY_READ_BYTES);
    history.remoteTasks.add("link");
    expectViolation(Promise.PROGRESS, "1 reruns of other");
  }

  @Test
  void acceptsListingOfAnEarlyConsumer() throws IOException {
    putEarlyStart(/* consumerSucceeded= */ false);
    expectNoViolation();
  }

  @Test
  void detectsListingOfAConsumerThatSucceededFirst() throws IOException {
    putEarlyStart(/* consumerSucceeded= */ true);
    expectViolation(Promise.P5_DURABLE_ARTIFACTS, "link#1 had succeeded before other#1 was saved");
  }

  private void putEarlyStart(boolean consumerSucceeded) {
    loseProducerAfterRead(RunRecords.MIN_EARLY_READ_BYTES);
    history.events.put(
        "early start",
        new EarlyStart(
            SampleHistory.RUN, new Attempt("link", 1), new Attempt("other", 1), consumerSucceeded));
  }

  private void loseProducerAfterRead(int outputBytes) {
    history.outputBytes = outputBytes;
    history.linkProducers.add("other");
    history.putSubmission(false, List.of());
    history.putListing(3000, "source.1.11");
    history.appendLine("link.1.31", "INPUT other.1.41 1 1 4800 4800");
    history.events.put("outage", new Outage("machine-1", new Interval(5100, 5200)));
    history.records.put("other.2.42", "HEARTBEAT -.0.0 1 2 5300 5400\n");
    history.records.put(
        "link.2.32",
        """
        HEARTBEAT -.0.0 1 2 5500 5600
        INPUT source.2.12 1 1 5500 5500
        INPUT other.2.42 1 1 5500 5500
        """);
    history.putCompletion("link.2.32", "other.2.42");
  }
}
