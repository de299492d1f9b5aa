package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.DELETION;
import static dev.freezeframe.faults.check.SampleHistory.RUN;
import static dev.freezeframe.faults.check.SampleHistory.createInterval;

import dev.freezeframe.faults.history.Event.BlobCollection;
import dev.freezeframe.faults.history.Event.DeletionReply;
import dev.freezeframe.faults.history.Event.RunListing;
import dev.freezeframe.faults.history.Event.Submission;
import dev.freezeframe.faults.history.RunKind;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeletionCheckTest extends SampleHistoryFixture {
  @Test
  void acceptsDeletionAndCollectionOfFinishedRun() throws IOException {
    putDeletion(1500, false);
    putRunListing(3000, RUN);
    putDeletion(7000, true);
    putRunListing(8000);
    putCollection("other.1.41", 80);
    expectNoViolation();
  }

  @Test
  void detectsDeletionOfPausedRun() throws IOException {
    putDeletion(1500, true);
    expectViolation(DELETION, "the unfinished run was deleted");
  }

  @Test
  void detectsRefusedDeletionOfFinishedRun() throws IOException {
    putDeletion(7000, false);
    expectViolation(DELETION, "was refused");
  }

  @Test
  void detectsRunThatIsListedAfterDeletion() throws IOException {
    putDeletion(7000, true);
    putRunListing(8000, RUN);
    expectViolation(DELETION, "the deleted run was listed");
  }

  @Test
  void detectsRunThatIsMissingBeforeDeletion() throws IOException {
    putRunListing(3000);
    expectViolation(DELETION, "the run was not listed");
  }

  @Test
  void detectsReusedRunId() throws IOException {
    history.events.put(
        "second submission",
        new Submission(RUN, createInterval(8000), 50, RunKind.WORKFLOW, List.of()));
    expectViolation(DELETION, "several submissions");
  }

  @Test
  void detectsOutputThatChangedWhileRetained() throws IOException {
    putCollection("other.1.99", 80);
    expectViolation(DELETION, "the outputs had changed");
  }

  @Test
  void detectsCopyThatIsNotCollected() throws IOException {
    putCollection("other.1.41", 40);
    expectViolation(DELETION, "freed 40 bytes, expected at least 80");
  }

  private void putDeletion(long startMs, boolean isAccepted) {
    history.events.put(
        "deletion at " + startMs, new DeletionReply(RUN, createInterval(startMs), isAccepted));
  }

  private void putRunListing(long startMs, String... runs) {
    history.events.put("runs at " + startMs, new RunListing(createInterval(startMs), Set.of(runs)));
  }

  private void putCollection(String otherStamp, long freedBytes) {
    history.events.put(
        "collection",
        new BlobCollection(
            RUN,
            history.createArtifacts("source.2.12", "sink.2.22", "link.1.31", otherStamp),
            80,
            freedBytes));
  }
}
