package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Event.AppendReply;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.List;

/** P3: an append takes effect once, however often it is repeated. */
final class GrowthCheck extends RunCheck {
  GrowthCheck(RunRecords run, Report report) {
    super(Promise.P3_MONOTONIC_EPOCHS, run, report);
  }

  @Override
  void checkRun() {
    List<String> names = run.getSubmission().tasks().stream().map(TaskSpec::name).toList();
    for (AppendReply reply : run.listEvents(AppendReply.class)) {
      int expectedIndex = names.indexOf(reply.task());
      expectThat(
          reply.index() == expectedIndex,
          "an append of %s was given index %d, expected %d",
          reply.task(),
          reply.index(),
          expectedIndex);
      report.addCount("appends verified", 1);
    }
  }
}
