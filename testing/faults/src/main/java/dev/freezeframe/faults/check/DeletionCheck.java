package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Event.BlobCollection;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.DeletionReply;
import dev.freezeframe.faults.history.Event.RunListing;
import dev.freezeframe.faults.history.Event.Submission;
import dev.freezeframe.faults.history.Interval;
import java.util.List;

/** A run and its outputs exist until it has finished and is deleted, and not afterwards. */
final class DeletionCheck extends RunCheck {
  private final List<RunListing> listings;

  DeletionCheck(RunRecords run, List<RunListing> listings, Report report) {
    super(Promise.DELETION, run, report);
    this.listings = listings;
  }

  @Override
  void checkRun() {
    expectThat(
        run.listEvents(Submission.class).size() == 1, "several submissions were given this run ID");
    Interval deletionTime = new Interval(RunRecords.END_OF_TIME_MS, RunRecords.END_OF_TIME_MS);
    for (DeletionReply reply : run.listEvents(DeletionReply.class)) {
      checkReply(reply);
      if (reply.accepted()) {
        deletionTime = reply.time();
      }
    }
    for (RunListing listing : listings) {
      checkListing(listing, deletionTime);
    }
    run.listEvents(BlobCollection.class).forEach(this::checkCollection);
  }

  private void checkReply(DeletionReply reply) {
    boolean hadFinished =
        run.listEvents(Completion.class).stream()
            .anyMatch(completion -> completion.time().endMs() <= reply.time().startMs());
    expectThat(hadFinished || !reply.accepted(), "the unfinished run was deleted");
    expectThat(!hadFinished || reply.accepted(), "the deletion of the finished run was refused");
    report.addCount(reply.accepted() ? "deletions accepted" : "deletions refused", 1);
  }

  private void checkListing(RunListing listing, Interval deletionTime) {
    Interval time = listing.time();
    if (listing.runs().contains(run.getId())) {
      expectThat(
          time.startMs() <= deletionTime.endMs(), "the deleted run was listed during %s", time);
    } else {
      expectThat(
          time.startMs() <= run.getSubmission().time().endMs()
              || time.endMs() >= deletionTime.startMs(),
          "the run was not listed during %s, before its deletion",
          time);
    }
  }

  private void checkCollection(BlobCollection collection) {
    expectThat(
        run.hasFinalArtifacts(collection.artifacts()),
        "the outputs had changed to %s before the deletion",
        collection.artifacts());
    expectThat(
        collection.freedBytes() >= collection.minStoredBytes(),
        "the deletion freed %d bytes, expected at least %d",
        collection.freedBytes(),
        collection.minStoredBytes());
    report.addCount("bytes collected after a deletion", collection.freedBytes());
  }
}
