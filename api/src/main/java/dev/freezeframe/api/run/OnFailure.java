package dev.freezeframe.api.run;

/** What a run does when a task has failed and has no retries left. */
public enum OnFailure {
  /** Ends the run at once. */
  STOP,
  /** Finishes the tasks that do not depend on the failed one. */
  CONTINUE,
  /** Continues, and keeps the failed task's sandbox. */
  HOLD,
  /** Sets a failure breakpoint on every task. */
  FREEZE
}
