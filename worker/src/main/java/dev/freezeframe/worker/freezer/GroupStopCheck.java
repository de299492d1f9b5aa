package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Tells whether a SIGCONT has reached a stopped process while it was left to the worker's debugger.
 * An attachment schedules the threads too, but after the detachment they return to their stop by
 * themselves, unless a SIGCONT has ended it.
 */
final class GroupStopCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** An attachment takes microseconds, but {@code utime} and {@code stime} are each rounded. */
  private static final int MAX_ATTACHMENT_TICKS = 2;

  // The indexes of utime and stime among the fields of `stat` that follow the thread's name.
  private static final int USER_TICKS_INDEX = 11;
  private static final int SYSTEM_TICKS_INDEX = 12;

  private final ProcessTable table = new ProcessTable();
  private final int pid;
  private final Map<Integer, Long> cpuTicksByThreadId = new HashMap<>();

  /** Must precede the release of the process {@code pid}. */
  GroupStopCheck(int pid) {
    this.pid = pid;
    for (int threadId : ProcessTable.listThreadIds(pid)) {
      ThreadStatus status = ThreadStatus.readStatus(table, pid, threadId);
      if (status.hasState('t') || status.hasState('T')) {
        cpuTicksByThreadId.put(threadId, readCpuTicks(threadId));
      }
    }
  }

  /** Must follow the debugger's exit, and precede the next stop signal. Blocks. */
  boolean wasContinued() {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    return cpuTicksByThreadId.entrySet().stream()
        .anyMatch(entry -> wasThreadContinued(entry.getKey(), entry.getValue(), deadlineNanos));
  }

  private boolean wasThreadContinued(int threadId, long initialTicks, long deadlineNanos) {
    while (true) {
      ThreadStatus status = ThreadStatus.readStatus(table, pid, threadId);
      if (status.hasExited()
          || status.hasState('S')
          || readCpuTicks(threadId) - initialTicks > MAX_ATTACHMENT_TICKS) {
        return true;
      }
      if (status.hasState('T') || status.hasState('t') || System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Returns 0 if the thread is gone. */
  private long readCpuTicks(int threadId) {
    String text = table.readText(pid, "task/" + threadId + "/stat");
    if (text.isEmpty()) {
      return 0;
    }
    String[] fields = text.substring(text.lastIndexOf(')') + 2).split(" ", -1);
    return Long.parseLong(fields[USER_TICKS_INDEX]) + Long.parseLong(fields[SYSTEM_TICKS_INDEX]);
  }
}
