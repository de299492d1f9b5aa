package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.ThreadPriority;

/**
 * The priority of a task's thread before its stop. A thread has to run to act on a stop, which at
 * idle priority takes seconds on a saturated core.
 *
 * @param wasIdle whether the thread has left SCHED_IDLE
 */
record PriorityBoost(int threadId, boolean wasIdle, int originalNiceValue) {
  /** What a task's first process inherits. */
  private static final int INITIAL_NICE_VALUE = ThreadPriority.readInitialNiceValue();

  /** Raises the priority of the thread, as far as the worker is permitted to. */
  static PriorityBoost raisePriority(int threadId) {
    int niceValue = ThreadPriority.readNiceValue(threadId);
    int boostedValue = ThreadPriority.STOPPING.getNiceValue();
    // A fork that had begun before the signal can pass on the boost, which the unusual value marks.
    boolean inherited = niceValue == boostedValue && INITIAL_NICE_VALUE != boostedValue;
    if (niceValue > boostedValue) {
      ThreadPriority.trySetNiceValue(threadId, boostedValue);
    }
    boolean wasIdle =
        SchedulingPolicy.IDLE.isAppliedTo(threadId)
            ? SchedulingPolicy.NORMAL.tryApply(threadId)
            : inherited && SchedulingPolicy.NORMAL.isAppliedTo(threadId);
    return new PriorityBoost(threadId, wasIdle, inherited ? INITIAL_NICE_VALUE : niceValue);
  }

  /** The caller has to know that {@code threadId} still belongs to the same thread. */
  void restorePriority() {
    if (wasIdle) {
      SchedulingPolicy.IDLE.tryApply(threadId);
    }
    ThreadPriority.trySetNiceValue(threadId, originalNiceValue);
  }
}
