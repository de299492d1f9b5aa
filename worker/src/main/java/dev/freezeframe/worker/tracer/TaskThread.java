package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;

/** The thread {@code threadId} of the process {@code pid}. */
public record TaskThread(int pid, int threadId) {
  public ThreadStatus readStatus(ProcessTable table) {
    return ThreadStatus.readStatus(table, pid, threadId);
  }

  /** Returns the program's name and PID, as the process lists of the debugger show them. */
  public String describeProcess(ProcessTable table) {
    return "%s (PID %d)".formatted(ThreadStatus.readStatus(table, pid, pid).getField("Name"), pid);
  }
}
