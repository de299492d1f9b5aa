package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.P5_DURABLE_ARTIFACTS;

import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.BlobCorruption;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.HolderReply;
import dev.freezeframe.faults.history.Event.Holders;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Interval;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The output of {@code other} is saved at time 200, and computed again at 30,000. */
class LostCopiesTest extends SampleHistoryFixture {
  @BeforeEach
  void loseBothCopies() {
    history.putListing(3000, "other.1.41");
    history.records.put("other.2.42", "HEARTBEAT -.0.0 1 2 30000 30100\n");
    history.putCompletion("link.1.31", "other.2.42");
    Completion end = (Completion) history.events.get("completion");
    history.events.put(
        "completion",
        new Completion(
            end.run(), new Interval(31_000, 31_100), end.commandsByEpoch(), 1, end.artifacts()));
    putHolders("machine-1", "machine-2");
    putOutage("first", "machine-1", 10_000, 21_000);
    putOutage("second", "machine-2", 10_000, 21_000);
  }

  @Test
  void acceptsRerunAfterLongOutageOfBothHolders() throws IOException {
    expectNoViolation();
  }

  @Test
  void acceptsOutageThatWasRecordedInParts() throws IOException {
    putOutage("second", "machine-2", 10_000, 15_000);
    putOutage("third", "machine-2", 14_900, 21_000);
    expectNoViolation();
  }

  @Test
  void acceptsRerunAfterCorruptionAndLongOutage() throws IOException {
    history.events.put("second", new BlobCorruption("machine-2", new Interval(7000, 7100)));
    expectNoViolation();
  }

  @Test
  void detectsRerunAfterCorruptionThatPrecededTheSave() throws IOException {
    history.events.put("second", new BlobCorruption("machine-2", new Interval(0, 50)));
    expectLoss();
  }

  @Test
  void detectsRerunAfterCorruptionAndOutageOfOneMachine() throws IOException {
    history.events.put("second", new BlobCorruption("machine-1", new Interval(7000, 7100)));
    expectLoss();
  }

  @Test
  void detectsRerunAfterShortOverlap() throws IOException {
    putOutage("second", "machine-2", 11_100, 29_000);
    expectLoss();
  }

  @Test
  void detectsRerunAfterSeparateShortOutages() throws IOException {
    putOutage("second", "machine-2", 10_000, 15_000);
    putOutage("third", "machine-2", 15_100, 21_000);
    expectLoss();
  }

  @Test
  void detectsRerunThatPrecededTheEndOfTheWait() throws IOException {
    history.replaceText("other.2.42", "30000 30100", "19000 19100");
    expectLoss();
  }

  @Test
  void detectsRerunAfterOutageOfAllNodes() throws IOException {
    history.events.put("coordinators", new CoordinatorOutage(new Interval(10_000, 12_000)));
    expectLoss();
  }

  @Test
  void detectsRerunWhileOneHolderWasAvailable() throws IOException {
    putHolders("machine-1", "machine-3");
    expectLoss();
  }

  @Test
  void detectsRerunAfterOutageOfAFormerHolderAndItsReplacement() throws IOException {
    putHolders("machine-1", "machine-3");
    history.events.put("earlier holders", history.events.get("holders"));
    putHolders("machine-2", "machine-3");
    expectLoss();
  }

  private void expectLoss() throws IOException {
    expectViolation(P5_DURABLE_ARTIFACTS, "the saved artifact of other#1 was lost");
  }

  private void putOutage(String name, String machine, long startMs, long endMs) {
    history.events.put(name, new Outage(machine, new Interval(startMs, endMs)));
  }

  private void putHolders(String... machines) {
    history.events.put(
        "holders",
        new HolderReply(
            SampleHistory.RUN,
            SampleHistory.createInterval(3000),
            List.of(new Holders(new Attempt("other", 1), Set.of(machines)))));
  }
}
