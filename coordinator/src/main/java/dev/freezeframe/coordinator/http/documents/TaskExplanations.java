package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.task.TaskExplanation;
import dev.freezeframe.coordinator.applier.RestartManager;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;

/** Says why a task executed or was reused. */
public final class TaskExplanations {
  private TaskExplanations() {}

  public static TaskExplanation explainTask(RunView run, int task) {
    TaskState state = run.tasks().get(task);
    Explanation explanation = state.getCurrent().getExplanation();
    TaskExplanation.Decision decision = getDecision(state);
    String reason =
        !explanation.getReason().isEmpty()
            ? explanation.getReason()
            : switch (decision) {
              case EXECUTED -> explainExecution(run, task);
              case RESTORED -> "everything that it observed is identical after the restart";
              case UP_TO_DATE -> "everything that it observed in an earlier build is identical";
              case CACHED -> "everything that it observed in another run is identical";
              case UNDECIDED -> "it is reused if everything that it observed turns out identical";
            };
    return new TaskExplanation(
        run.graph().getTaskName(task),
        state.getCurrent().getNumber(),
        decision,
        reason,
        explanation.getPath().isEmpty() ? null : explanation.getPath());
  }

  private static TaskExplanation.Decision getDecision(TaskState state) {
    if (TaskStates.isSuspended(state)
        || (state.hasRevalidation() && !state.getRevalidation().getMustExecute())) {
      return TaskExplanation.Decision.UNDECIDED;
    }
    return switch (state.getCurrent().getExplanation().getDecision()) {
      case RESTORED -> TaskExplanation.Decision.RESTORED;
      case UP_TO_DATE -> TaskExplanation.Decision.UP_TO_DATE;
      case CACHED -> TaskExplanation.Decision.CACHED;
      case EXECUTED, UNRECOGNIZED ->
          state.getCurrent().getResult().getSkipped()
              ? TaskExplanation.Decision.UP_TO_DATE
              : TaskExplanation.Decision.EXECUTED;
    };
  }

  /** Explains an attempt that no verdict has ordered. */
  private static String explainExecution(RunView run, int task) {
    TaskState state = run.tasks().get(task);
    if (state.getEarlierCount() == 0) {
      String planned = run.graph().getTask(task).getExecutionReason();
      return state.hasOverride()
          ? "a restart has changed its command or environment"
          : planned.isEmpty() ? "it has no earlier result to reuse" : planned;
    }
    AttemptState previous = state.getEarlierList().getLast();
    return run.history().reversed().stream()
        .filter(event -> supersedesAttempt(event, task, previous.getNumber()))
        .findFirst()
        .map(
            event ->
                "%s restarted %s in epoch %d"
                    .formatted(
                        event.getUser(),
                        describeRestartedTasks(run, event, task),
                        event.getEpoch()))
        .orElseGet(() -> "attempt " + previous.getNumber() + " " + describeEnd(previous));
  }

  private static String describeRestartedTasks(RunView run, EpochEvent event, int explainedTask) {
    if (RestartManager.isRestartOf(event, explainedTask)) {
      return "it";
    }
    return event.getChanges().getSelection().getTasksCount() > 1
        ? event.getChanges().getSelection().getTasksCount() + " tasks"
        : run.graph().getTaskName(event.getTask());
  }

  private static boolean supersedesAttempt(EpochEvent event, int task, int number) {
    int index = event.getSupersededTasksList().indexOf(task);
    return index >= 0 && event.getSupersededAttempts(index) == number;
  }

  private static String describeEnd(AttemptState attempt) {
    return switch (attempt.getSupersessionCause()) {
      case RESTARTED -> "was restarted";
      case RETRIED -> describeFailure(attempt.getResult().getTermination());
      case WORKER_LOST -> "lost its worker";
      case ARTIFACTS_LOST -> "lost every copy of its result";
      case RUN_ENDED -> "was stopped because the run ended";
      case UPSTREAM_SUPERSEDED -> "was superseded because something upstream ran again";
      case FAILED_BEFORE_OTHER_WRITERS ->
          "failed, and was repeated after the other writers of its files";
      case INPUTS_CHANGED -> "was superseded because its inputs changed";
      case SUSPENSION_EXPIRED -> "was suspended, and held resources that its ancestors needed";
      case MOVED -> "was late, so the task was moved to another machine";
      case OVERTAKEN -> "was late, and its duplicate succeeded first";
      case UNKNOWN, UNRECOGNIZED -> describeFailure(attempt.getResult().getTermination());
    };
  }

  private static String describeFailure(Termination termination) {
    return switch (termination.getCause()) {
      case SUCCESS -> "was superseded for a cause that was not recorded";
      case DISTURBED -> "was disturbed: " + termination.getMessage();
      case LOST -> (termination.hasProbePassed() ? "" : "was lost: ") + termination.getMessage();
      default -> "failed: " + termination.getMessage();
    };
  }
}
