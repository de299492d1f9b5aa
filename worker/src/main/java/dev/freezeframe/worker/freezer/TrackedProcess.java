package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.tracer.TaskThread;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** What one stop knows about a process. */
final class TrackedProcess {
  final int pid;

  /** The process among whose children this one was found. */
  final Optional<TrackedProcess> parent;

  /** By thread ID, in the kernel's order. */
  final Map<Integer, TrackedThread> threadsById = new LinkedHashMap<>();

  /** Whether the children of its main thread have been listed, which precedes its seizure. */
  boolean childrenListed;

  /** Whether it had no children while all its threads were held, so that it can get none. */
  boolean settled;

  /** Whether the last round has found that none of its threads can execute. */
  boolean stopped;

  /** Whether the stop has sent SIGSTOP, which the thaw must undo. */
  boolean signaled;

  /** Whether the task itself had stopped it with a signal, which the thaw must not undo. */
  boolean stoppedByTask;

  TrackedProcess(int pid, Optional<TrackedProcess> parent) {
    this.pid = pid;
    this.parent = parent;
  }

  Collection<TrackedThread> getThreads() {
    return threadsById.values();
  }

  TrackedThread addThread(int threadId) {
    var thread = new TrackedThread(new TaskThread(pid, threadId));
    threadsById.put(threadId, thread);
    return thread;
  }
}
