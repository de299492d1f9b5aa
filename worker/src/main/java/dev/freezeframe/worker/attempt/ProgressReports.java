package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.LocalOutputs;
import java.util.List;

/** Tells the leader what one attempt is doing, and whether one of its receives has timed out. */
final class ProgressReports {
  private final AttemptId id;
  private final AttemptContext context;
  private ActivityReport.Activity activity = ActivityReport.Activity.FETCHING_INPUTS;
  private boolean hasExpiredWait;

  ProgressReports(AttemptId id, AttemptContext context) {
    this.id = id;
    this.context = context;
  }

  void repeatReports() {
    reportActivity();
    reportExpiredWait();
  }

  void recordExpiredWait() {
    hasExpiredWait = true;
    reportExpiredWait();
  }

  void setActivity(ActivityReport.Activity next) {
    if (activity != next) {
      activity = next;
      reportActivity();
    }
  }

  private void reportActivity() {
    context
        .getProgressReport()
        .addActivities(ActivityReport.newBuilder().setAttempt(id).setActivity(activity));
  }

  private void reportExpiredWait() {
    if (hasExpiredWait) {
      context.getProgressReport().addExpiredWaits(id);
    }
  }

  void reportLocalOutputs(List<FileEntry> entries) {
    context
        .getProgressReport()
        .addLocalOutputs(LocalOutputs.newBuilder().setAttempt(id).addAllEntries(entries));
  }
}
