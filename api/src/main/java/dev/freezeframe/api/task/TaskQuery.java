package dev.freezeframe.api.task;

import org.jspecify.annotations.Nullable;

/** Selects, sorts and pages a run's tasks. A null filter matches every task. */
public record TaskQuery(
    @Nullable TaskStatus state,
    @Nullable String glob,
    @Nullable WaitReason waitingOn,
    Sort sort,
    int offset,
    int limit) {
  public static final TaskQuery ALL =
      new TaskQuery(null, null, null, Sort.INDEX, 0, Integer.MAX_VALUE);

  /** The order of a task list. */
  public enum Sort {
    /** As in the workflow. */
    INDEX,
    NAME,
    /** Longest first. */
    ELAPSED
  }

  public TaskQuery withState(@Nullable TaskStatus state) {
    return new TaskQuery(state, glob, waitingOn, sort, offset, limit);
  }

  public TaskQuery withGlob(@Nullable String glob) {
    return new TaskQuery(state, glob, waitingOn, sort, offset, limit);
  }

  public TaskQuery withWaitingOn(@Nullable WaitReason waitingOn) {
    return new TaskQuery(state, glob, waitingOn, sort, offset, limit);
  }

  public TaskQuery withSort(Sort sort) {
    return new TaskQuery(state, glob, waitingOn, sort, offset, limit);
  }

  public TaskQuery withPage(int offset, int limit) {
    return new TaskQuery(state, glob, waitingOn, sort, offset, limit);
  }
}
