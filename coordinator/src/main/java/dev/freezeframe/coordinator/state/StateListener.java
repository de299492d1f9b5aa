package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.util.BitSet;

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

  /**
   * Replaces {@link #onReadinessChanged} for a large number of tasks, and {@link #onTaskChanged}
   * for those among them that have neither a placement, before or after, nor a channel. A listener
   * must not keep {@code tasks}, nor visit all of them at once.
   */
  default void onManyTasksChanged(Run run, BitSet tasks) {}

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

  /** A user's token or quota has changed. */
  default void onUsersChanged() {}
}
