package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.TaskLogRequest;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.util.List;
import java.util.Optional;

/**
 * An attempt's log is with the holders of its result or archive or, without those, with its worker.
 */
record LogLocation(TaskLogRequest request, List<Incarnation> holders) {
  /** Returns nothing for an attempt that has written no log. */
  static Optional<LogLocation> findLog(RunView run, int task, AttemptState attempt) {
    TaskLogRequest.Builder request =
        TaskLogRequest.newBuilder()
            .setAttempt(
                Identifiers.createAttemptId(run.header().getId(), task, attempt.getNumber()));
    if (attempt.getResult().hasLog()) {
      return Optional.of(
          new LogLocation(
              request.setSaved(attempt.getResult().getLog()).build(),
              attempt.getResult().getSaved().getHoldersList()));
    }
    if (attempt.getArchivedLog().getBundle().getBlobsCount() > 0) {
      return Optional.of(
          new LogLocation(
              request.setSaved(attempt.getArchivedLog().getBundle().getBlobs(0)).build(),
              attempt.getArchivedLog().getHoldersList()));
    }
    return attempt.hasWorker()
            && (!attempt.hasResult()
                || attempt.getResult().getTermination().getCause() == Termination.Cause.LOST)
        ? Optional.of(
            new LogLocation(
                request.setWriter(attempt.getWorker()).build(), List.of(attempt.getWorker())))
        : Optional.empty();
  }

  /** The end of a run supersedes its live attempts, and their successors never start. */
  static AttemptState getDefaultAttempt(RunView run, TaskState state) {
    boolean abandoned =
        RunStates.isFinished(run.header())
            && !TaskStates.hasStarted(state)
            && state.getEarlierCount() > 0;
    return abandoned ? state.getEarlierList().getLast() : TaskStates.getLatestAttempt(state);
  }
}
