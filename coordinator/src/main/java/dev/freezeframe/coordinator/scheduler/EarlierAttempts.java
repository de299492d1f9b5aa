package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import java.util.List;
import java.util.function.Predicate;

/** What has ended a task's attempts since its last success or restart. Lists are newest first. */
final class EarlierAttempts {
  private EarlierAttempts() {}

  /** Returns whether the task has failed by itself, as far as its worker can tell. */
  static boolean isTaskFailure(Termination termination) {
    return switch (termination.getCause()) {
      case EXIT_CODE, SIGNAL, TIMEOUT, BAD_OUTPUT, SETUP_FAILED -> true;
      case SUCCESS, LOST, DISTURBED, UNRECOGNIZED -> false;
    };
  }

  static List<WorkerId> listFailedWorkers(TaskState state) {
    return listWorkers(state, attempt -> isTaskFailure(attempt.getResult().getTermination()));
  }

  static List<WorkerId> listWorkersMovedFrom(TaskState state) {
    return listWorkers(
        state, attempt -> attempt.getSupersessionCause() == AttemptState.SupersessionCause.MOVED);
  }

  /** Returns the workers that have died without notice while the task was assigned to them. */
  static List<WorkerId> listCrashedWorkers(TaskState state) {
    return listWorkers(
        state,
        attempt ->
            attempt.getSupersessionCause() == AttemptState.SupersessionCause.WORKER_LOST
                && !attempt.getWorkerExited());
  }

  private static List<WorkerId> listWorkers(TaskState state, Predicate<AttemptState> filter) {
    if (state.getEarlierCount() == 0) {
      return List.of();
    }
    return state.getEarlierList().reversed().stream()
        .takeWhile(attempt -> !isSuccessOrRestart(attempt))
        .filter(AttemptState::hasWorker)
        .filter(filter)
        .map(attempt -> WorkerId.of(attempt.getWorker()))
        .toList();
  }

  private static boolean isSuccessOrRestart(AttemptState attempt) {
    return attempt.getSupersessionCause() == AttemptState.SupersessionCause.RESTARTED
        || (attempt.hasResult()
            && attempt.getResult().getTermination().getCause() == Termination.Cause.SUCCESS);
  }
}
