package dev.freezeframe.api.task;

/** The state of a task's current attempt. A task that is missing from a freeze is running. */
public enum TaskStatus {
  PENDING,
  RUNNING,
  FROZEN,
  SUCCEEDED,
  FAILED,
  /** It was frozen, but its worker has since been fenced or restarted. */
  LOST
}
