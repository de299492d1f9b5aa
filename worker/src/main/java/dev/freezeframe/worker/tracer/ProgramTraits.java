package dev.freezeframe.worker.tracer;

import java.util.List;

/** What is known about the program of the process {@code pid}. Every method can block. */
public interface ProgramTraits {
  /** Returns whether it repeats an {@code epoll_wait} that fails with {@code EINTR}. */
  boolean repeatsEventWait(int pid);

  /** Returns whether it writes the remaining bytes after a short count. */
  boolean repeatsShortWrite(int pid);

  /** Returns whether it reads the remaining bytes after a short count. */
  boolean repeatsShortRead(int pid);

  /** Returns whether it is known to replace no descriptor on which one of its threads waits. */
  boolean keepsDescriptors(int pid);

  /** Returns whether it is known not to reuse the {@code timespec} of a finished sleep. */
  boolean discardsSleepRequest(int pid);

  /** Returns whether it can call {@code ptrace} without starting another program. */
  boolean mayCallPtrace(int pid);

  /** Returns whether its executable is known to import {@code ptrace}, as a debugger's does. */
  boolean isTracer(int pid);

  /**
   * Returns whether a script of the task with the processes {@code pids} names a tracer for {@code
   * traceePid}.
   */
  boolean hasScriptWithTracer(List<Integer> pids, int traceePid);
}
