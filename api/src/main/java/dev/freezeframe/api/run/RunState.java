package dev.freezeframe.api.run;

/** The state of a run. {@link #FROZEN} means that every live task has acknowledged the epoch. */
public enum RunState {
  RUNNING,
  PARTIALLY_FROZEN,
  FROZEN,
  STEPPING,
  SUCCEEDED,
  FAILED,
  CANCELLED;

  public boolean isPaused() {
    return this == PARTIALLY_FROZEN || this == FROZEN;
  }

  public boolean isFinished() {
    return this == SUCCEEDED || this == FAILED || this == CANCELLED;
  }
}
