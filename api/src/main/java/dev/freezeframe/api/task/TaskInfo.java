package dev.freezeframe.api.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of a task list.
 *
 * @param elapsedMs paused time excluded
 * @param waitingDetail {@code waitingOn} as a phrase that names the tasks, worker or requirements
 * @param stoppedAttempt for a pending task, the attempt that the end of its run has stopped
 * @param lateAttempts the attempts that were moved or duplicated, oldest first, if there are any
 */
public record TaskInfo(
    String task,
    int attempt,
    TaskStatus state,
    @Nullable String worker,
    long elapsedMs,
    @Nullable WaitReason waitingOn,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String waitingDetail,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer stoppedAttempt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<LateAttempt> lateAttempts) {

  /** An attempt that another machine was expected to finish sooner. */
  public record LateAttempt(int attempt, Outcome outcome, String worker) {
    /** What was done about it. A duplicate has the next attempt number. */
    public enum Outcome {
      /** It was ended, and the task ran again on another machine. */
      MOVED,
      /** Its duplicate is still executing, or was discarded. */
      DUPLICATED,
      /** Its duplicate has become the task's current attempt. */
      REPLACED
    }
  }
}
