package dev.freezeframe.api.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One row of a task list.
 *
 * @param elapsedMs paused time excluded
 * @param waitingDetail {@code waitingOn} as a phrase that names the tasks, worker or requirements
 * @param stoppedAttempt for a pending task, the attempt that the end of its run has stopped
 */
public record TaskInfo(
    String task,
    int attempt,
    TaskStatus state,
    @Nullable String worker,
    long elapsedMs,
    @Nullable WaitReason waitingOn,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String waitingDetail,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer stoppedAttempt) {}
