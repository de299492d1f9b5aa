package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;

/**
 * Told of each change while a record is being applied. The record may have further changes to make,
 * so a listener notes what changed and acts afterwards.
 */
public interface StateListener {
  /** Also called for each existing run when the listener is added. */
  default void onRunAdded(Run run) {}

  default void onRunRemoved(Run run) {}

  default void onHeaderChanged(Run run, RunHeader previous) {}

  default void onTaskChanged(Run run, int task, TaskState previous) {}

  /** The task's last dependency has succeeded, or one of them has been superseded since. */
  default void onReadinessChanged(Run run, int task) {}

  /** The run has gained {@code task}, on which no other task depends yet. */
  default void onTaskAppended(Run run, int task) {
    onReadinessChanged(run, task);
  }

  /**
   * Existing tasks have been edited, and others may have been added, so any task's readiness may
   * have changed.
   */
  default void onGraphChanged(Run run) {}

  /** The worker has joined or been fenced, or its machine's drain state has changed. */
  default void onWorkerChanged(WorkerId worker) {}
}
