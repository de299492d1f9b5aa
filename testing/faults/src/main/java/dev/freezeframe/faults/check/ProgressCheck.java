package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.DisturbanceReport;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.StatusReply;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.List;

/** Fails a cluster that keeps the promises by refusing commands, stalling or rerunning tasks. */
final class ProgressCheck extends RunCheck {
  private final RerunCauses causes;

  ProgressCheck(RunRecords run, RerunCauses causes, Report report) {
    super(Promise.PROGRESS, run, report);
    this.causes = causes;
  }

  @Override
  void checkRun() {
    expectThat(!run.listEvents(Completion.class).isEmpty(), "the run did not succeed");
    run.listEvents(CommandReply.class).forEach(this::checkRejection);
    run.listAcceptedRestarts().stream()
        .collect(groupingBy(CommandReply::command))
        .forEach(this::checkRestart);
    for (TaskSpec task : run.getSubmission().tasks()) {
      long rerunCount = causes.countUnexplainedReruns(task.name());
      expectThat(
          rerunCount == 0,
          "no restart, outage or long stop explains %d reruns of %s",
          rerunCount,
          task.name());
      List<DisturbanceReport> falseReports = causes.listFalseDisturbances(task.name());
      expectThat(falseReports.isEmpty(), "no long stop explains %s", falseReports);
    }
    report.addCount("disturbances reported", run.listEvents(DisturbanceReport.class).size());
  }

  private void checkRejection(CommandReply reply) {
    EpochCommand command = reply.command();
    expectThat(
        reply.outcome() != Outcome.STALE || reply.epoch() != command.expectedEpoch(),
        "%s was rejected as stale in the epoch that it expected",
        command);
    expectThat(
        reply.outcome() != Outcome.REFUSED || mayBeRefused(command), "%s was refused", command);
  }

  /** A step needs a task that executes, which the history does not show reliably. */
  private boolean mayBeRefused(EpochCommand command) {
    return command.kind() == CommandKind.STEP
        || run.listEvents(StatusReply.class).stream()
            .anyMatch(
                status ->
                    status.epoch() == command.expectedEpoch()
                        && (status.state().isFinished()
                            || (command.kind() == CommandKind.RESUME
                                && status.state() == RunState.RUNNING)));
  }

  private void checkRestart(EpochCommand restart, List<CommandReply> replies) {
    expectThat(
        replies.stream().anyMatch(reply -> reply.outcome() == Outcome.ACKNOWLEDGED),
        "%s stayed pending",
        restart);
    for (Attempt attempt : replies.getFirst().superseded()) {
      expectThat(
          causes.maySupersede(replies.getFirst(), attempt),
          "the restart of %s superseded the unrelated %s",
          restart.task(),
          attempt);
    }
  }
}
