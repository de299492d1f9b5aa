package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.tracer.TaskThread;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The stopped threads that are left to a user's debugger. One that the debugger has continued and
 * stopped again looks unchanged, except for its count of context switches.
 */
final class ReleasedThreads {
  private final ProcessTable table;
  private final Map<TaskThread, List<String>> schedulerStates = new HashMap<>();
  private boolean threadScheduled;

  ReleasedThreads(ProcessTable table) {
    this.table = table;
  }

  /** {@code thread} must be stopped. One that has been added keeps its earlier state. */
  void addThread(TaskThread thread) {
    // A thread shows its stop before its last switch. This read waits until it has left the CPU.
    table.readText(thread.pid(), "task/" + thread.threadId() + "/syscall");
    schedulerStates.putIfAbsent(thread, readSchedulerState(thread));
  }

  /** Must precede the worker's own attachment, which also schedules {@code thread}. */
  void removeThread(TaskThread thread) {
    if (schedulerStates.containsKey(thread)) {
      threadScheduled |= wasScheduled(thread);
      schedulerStates.remove(thread);
    }
  }

  /** Returns whether any thread has had a CPU while it was released, since {@link #clear}. */
  boolean wasAnyScheduled() {
    return threadScheduled || schedulerStates.keySet().stream().anyMatch(this::wasScheduled);
  }

  void clear() {
    schedulerStates.clear();
    threadScheduled = false;
  }

  private boolean wasScheduled(TaskThread thread) {
    return !readSchedulerState(thread).equals(schedulerStates.get(thread));
  }

  /** The counts grow only when the thread leaves the CPU. */
  private List<String> readSchedulerState(TaskThread thread) {
    ThreadStatus status = thread.readStatus(table);
    return List.of(
        status.getField("State"),
        status.getField("voluntary_ctxt_switches"),
        status.getField("nonvoluntary_ctxt_switches"));
  }
}
