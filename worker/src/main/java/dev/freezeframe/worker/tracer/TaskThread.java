package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;

/** The thread {@code threadId} of the process {@code pid}. */
record TaskThread(int pid, int threadId) {
  ThreadStatus readStatus(ProcessTable table) {
    return ThreadStatus.readStatus(table, pid, threadId);
  }

  /** Returns the program's name and PID, as the process lists of the debugger show them. */
  String describeProcess(ProcessTable table) {
    return "%s (PID %d)".formatted(ThreadStatus.readStatus(table, pid, pid).getField("Name"), pid);
  }
}
