package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.AwaitedReplay;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.Revalidation;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.UnreapedAttempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Questions about the state of one task. */
public final class TaskStates {
  public static final TaskState NEW_TASK =
      TaskState.newBuilder().setCurrent(AttemptState.newBuilder().setNumber(1)).build();

  private static final TaskState UNDECIDED_TASK =
      NEW_TASK.toBuilder().setRevalidation(Revalidation.getDefaultInstance()).build();

  private TaskStates() {}

  /** Returns whether the task has a hidden result that a verdict may restore. */
  public static boolean isStale(TaskState state) {
    return state.getRevalidation().hasStale();
  }

  /** Returns whether the hidden result has just executed, on the files that the task still has. */
  public static boolean isFresh(TaskState state) {
    return state.getRevalidation().getChecksReads()
        && state.getRevalidation().getExecutedViewVersion() == state.getViewVersion();
  }

  /** Returns whether the current attempt has been assigned or has a result, stale or not. */
  public static boolean hasStarted(TaskState state) {
    return state.getPhase() != TaskState.Phase.PENDING || isStale(state);
  }

  /** Returns the current attempt together with its result, even if that is stale. */
  public static AttemptState getLatestAttempt(TaskState state) {
    return isStale(state) ? state.getRevalidation().getStale() : state.getCurrent();
  }

  /** Returns the state in which a task enters its run. */
  public static TaskState createInitialState(TaskPlan plan) {
    if (plan.getPreviousResult().getValid()) {
      return NEW_TASK.toBuilder()
          .setPhase(TaskState.Phase.SUCCEEDED)
          .setCurrent(NEW_TASK.getCurrent().toBuilder().setResult(getPreviousResult(plan)))
          .build();
    }
    return plan.hasPreviousResult() || plan.getCacheable() || extendsGraph(plan)
        ? UNDECIDED_TASK
        : NEW_TASK;
  }

  /** Returns whether the task is pending, and has not changed since it entered its run. */
  static boolean isUntouched(TaskState state) {
    return state.equals(state.hasRevalidation() ? UNDECIDED_TASK : NEW_TASK);
  }

  /** Returns whether every attempt needs a verdict, which may add dependencies or tasks. */
  public static boolean extendsGraph(TaskPlan plan) {
    return plan.getEdge().hasDyndep() || plan.getEdge().hasExpansion();
  }

  /** Returns the result with which a task succeeds if its {@code previous_result} is valid. */
  public static AttemptResult getPreviousResult(TaskPlan plan) {
    return AttemptResult.newBuilder()
        .setSkipped(true)
        .setObservations(plan.getPreviousResult().getObservations())
        .build();
  }

  /**
   * Returns whether the task has a live attempt that stays stopped until its inputs are known
   * again.
   */
  public static boolean isSuspended(TaskState state) {
    return state.getCurrent().getSuspended();
  }

  /** Returns whether {@code attemptNumber} is that of the task's live duplicate. */
  public static boolean isDuplicate(TaskState state, int attemptNumber) {
    return state.hasDuplicate() && state.getDuplicate().getNumber() == attemptNumber;
  }

  /** Returns the duplicate if it has {@code attemptNumber}, and otherwise the current attempt. */
  public static AttemptState getLiveAttempt(TaskState state, int attemptNumber) {
    return isDuplicate(state, attemptNumber) ? state.getDuplicate() : state.getCurrent();
  }

  public static int getNextAttemptNumber(TaskState state) {
    return Math.max(state.getCurrent().getNumber(), state.getLastDuplicateNumber()) + 1;
  }

  /** Returns whether {@link #listUnreapedAttempts} has an element. */
  public static boolean hasUnreapedAttempt(TaskState state) {
    return state.hasUnreaped() || state.hasUnreapedLoser();
  }

  /** Returns the attempts that no longer count, but may still have processes. */
  public static List<UnreapedAttempt> listUnreapedAttempts(TaskState state) {
    List<UnreapedAttempt> attempts = new ArrayList<>(2);
    if (state.hasUnreaped()) {
      attempts.add(state.getUnreaped());
    }
    if (state.hasUnreapedLoser()) {
      attempts.add(state.getUnreapedLoser());
    }
    return attempts;
  }

  public static boolean isUnreaped(TaskState state, int attemptNumber) {
    return listUnreapedAttempts(state).stream()
        .anyMatch(attempt -> attempt.getNumber() == attemptNumber);
  }

  /** Returns what the current attempt expects the replay of {@code sender} to repeat. */
  public static Optional<AwaitedReplay> findAwaitedReplay(TaskState state, int sender) {
    return state.getCurrent().getAwaitedReplaysList().stream()
        .filter(awaited -> awaited.getSender() == sender)
        .findFirst();
  }

  /** A lost sender has counters, but no log from which its messages and its close could be read. */
  public static boolean isReadable(OutboundState channel) {
    return channel.hasLog() || channel.getSentCount() == 0;
  }
}
