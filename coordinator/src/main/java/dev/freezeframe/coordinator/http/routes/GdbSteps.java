package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.inspection.TaskStatuses;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.StepCommand;
import java.util.OptionalLong;

/**
 * Creates the step of a gdb session. In the log it is an ordinary step, since the task's worker
 * learns from the session that gdb controls it.
 */
final class GdbSteps {
  private static final String REASON = "released to gdb";

  private GdbSteps() {}

  /** The step always names its epoch, because the worker has to know that in advance. */
  static EpochCommand createStep(ApiExchange exchange, RunReport report, AttemptId attempt) {
    RunHeader header = report.run().header();
    String user = exchange.getUser().getName();
    OptionalLong expectedEpoch = exchange.findLongParameter("expected_epoch", 0, Long.MAX_VALUE);
    if (!RunStates.isPaused(header)
        || new TaskStatuses(report).getStatus(attempt.getTask()) != TaskStatus.FROZEN
        || !report.run().getCurrentAttempt(attempt.getTask()).equals(attempt)) {
      throw new ApiException(
          ErrorCode.INVALID_STATE,
          header.hasSteppingTask()
              ? "run " + header.getId() + " is stepping a task; pause it first"
              : "task \"%s\" is not frozen; pause the run while it executes"
                  .formatted(report.run().graph().getTaskName(attempt.getTask())));
    }
    if (expectedEpoch.isEmpty() && !header.getPause().getUser().equals(user)) {
      throw RefusalException.createStaleEpoch(
          header.getPause().getUser()
              + " paused this run, so the command must name its expected epoch",
          report.run().history().getLast());
    }
    if (expectedEpoch.orElse(header.getEpoch()) != header.getEpoch()) {
      throw RefusalException.createStaleEpoch(
          "expected epoch " + expectedEpoch.orElseThrow(), report.run().history().getLast());
    }
    return EpochCommand.newBuilder()
        .setUser(user)
        .setReason(REASON)
        .setExpectedEpoch(header.getEpoch())
        .setStep(StepCommand.newBuilder().setTask(attempt.getTask()))
        .build();
  }
}
