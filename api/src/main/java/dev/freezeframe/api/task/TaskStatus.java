package dev.freezeframe.api.task;

/** The state of a task's current attempt. A task that is missing from a freeze is running. */
public enum TaskStatus {
  PENDING,
  RUNNING,
  FROZEN,
  SUCCEEDED,
  FAILED,
  /** The run is paused, and the worker of the live attempt has been fenced or restarted. */
  LOST
}
