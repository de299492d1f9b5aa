package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;

/** The sum of the estimated durations of a run's pending tasks. */
final class PendingWork {
  private final BitSet countedTasks = new BitSet();
  private long totalMs;

  void synchronizeTask(Run run, int task) {
    boolean isPending = run.getTask(task).getPhase() == TaskState.Phase.PENDING;
    if (isPending != countedTasks.get(task)) {
      countedTasks.set(task, isPending);
      totalMs += (isPending ? 1 : -1) * run.getGraph().getTask(task).getEstimatedDurationMs();
    }
  }

  /** A new graph can have other estimates, so each of its tasks has to be synchronized again. */
  void clearTasks() {
    countedTasks.clear();
    totalMs = 0;
  }

  long getTotalMs() {
    return totalMs;
  }
}
