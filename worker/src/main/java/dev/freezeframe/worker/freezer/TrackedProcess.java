package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ChildWait;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessStatus;
import dev.freezeframe.worker.linux.ProcessSummary;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.Signal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One process under the signal freezer. Its open procfs directory makes it safe from PID reuse. */
final class TrackedProcess implements AutoCloseable {
  /**
   * The result of {@link #advanceStop}.
   *
   * @param stopped whether no thread can run while the children are stopped
   * @param stoppableChildren the children that can be stopped now without this process noticing
   */
  record Observation(boolean stopped, List<Integer> stoppableChildren) {}

  private final int pid;
  private final ReadBuffer buffer;
  private final Descriptor directory;
  private final TrackedThread mainThread;
  private final Map<Integer, TrackedThread> otherThreads = new HashMap<>();
  private boolean signaled;

  /** Read just before the first signal, which makes the process runnable. */
  private ChildWait childWait = ChildWait.UNKNOWN;

  TrackedProcess(int pid, ReadBuffer buffer) throws ErrnoException {
    this.pid = pid;
    this.buffer = buffer;
    directory = Descriptor.openFile(Path.of("/proc/" + pid), Descriptor.Access.READ);
    mainThread = new TrackedThread(directory, pid, buffer);
  }

  List<Integer> openFilesAndListChildren() throws ErrnoException {
    List<Integer> children = mainThread.readChildren();
    mainThread.openFiles(!children.isEmpty());
    return children;
  }

  /** Returns whether the main thread is runnable. A SIGCONT may have discarded its stop. */
  boolean repeatStopIfRunnable() {
    try {
      if (mainThread.readStatus().state() != 'R') {
        return false;
      }
    } catch (ErrnoException e) {
      // The walk that follows handles the error.
      return false;
    }
    Signal.STOP.sendToProcess(directory);
    return true;
  }

  /** Observes every thread and sends SIGSTOP if one can still run. */
  Observation advanceStop() throws ErrnoException {
    ProcessStatus status =
        signaled ? mainThread.readStatus() : mainThread.readStatusWithoutBlocking();
    boolean mainThreadStopped = isThreadStopped(mainThread, status);
    // Children are read after the state, because only a stopped thread's list is final.
    List<Integer> children = mainThread.readChildren();
    boolean singleThreaded = status.threadCount() <= 1;
    if (!mainThreadStopped) {
      if (!signaled) {
        // Reading the system call also waits for an exec, in which no process sleeps interruptibly.
        childWait =
            singleThreaded && !children.isEmpty() && status.state() == 'S'
                ? mainThread.readChildWait()
                : ChildWait.UNKNOWN;
      }
      signaled = true;
      Signal.STOP.sendToProcess(directory);
      mainThread.raisePriority();
      return new Observation(false, childWait == ChildWait.EXITS_ONLY ? children : List.of());
    }
    boolean stopped = singleThreaded || advanceOtherThreads(status.threadCount(), children);
    return new Observation(stopped, stopped ? children : List.of());
  }

  private boolean advanceOtherThreads(int threadCount, List<Integer> children)
      throws ErrnoException {
    if (otherThreads.size() != threadCount - 1) {
      reloadOtherThreads();
    }
    try {
      boolean allStopped = true;
      for (Map.Entry<Integer, TrackedThread> entry : otherThreads.entrySet()) {
        TrackedThread thread = entry.getValue();
        if (!isThreadStopped(thread, thread.readStatus())) {
          // The kernel may have left the process's signal to a thread that waits in vfork.
          signaled = true;
          Signal.STOP.sendToThread(pid, entry.getKey());
          thread.raisePriority();
          allStopped = false;
        } else if (allStopped) {
          children.addAll(thread.readChildren());
        }
      }
      return allStopped && otherThreads.size() == threadCount - 1;
    } catch (ErrnoException e) {
      if (!e.isProcessGone()) {
        throw e;
      }
      reloadOtherThreads();
      return false;
    }
  }

  private void reloadOtherThreads() {
    otherThreads.values().forEach(TrackedThread::close);
    otherThreads.clear();
    for (int threadId : ProcessTable.listThreadIds(pid)) {
      if (threadId != pid) {
        otherThreads.put(threadId, new TrackedThread(directory, threadId, buffer));
      }
    }
  }

  /** A vfork parent needs a pending SIGSTOP, in case its child calls exec before it stops. */
  private boolean isThreadStopped(TrackedThread thread, ProcessStatus status)
      throws ErrnoException {
    return status.isStoppedOrDead()
        || (signaled && status.isUninterruptible() && thread.isWaitingForVforkChild());
  }

  /** Describes the process as the last walk has found it, which must have been stopped. */
  ProcessSummary summarizeStop(boolean isParent) {
    List<TrackedThread> threads = new ArrayList<>(List.of(mainThread));
    if (mainThread.getLastStatus().threadCount() > 1) {
      threads.addAll(otherThreads.values());
    }
    boolean inGroupStop = true;
    List<String> systemCalls = new ArrayList<>();
    for (TrackedThread thread : threads) {
      inGroupStop &= thread.getLastStatus().state() == 'T';
      systemCalls.add(thread.readSystemCall());
    }
    return new ProcessSummary(
        pid, inGroupStop, mainThread.getLastStatus().caughtSignals(), isParent, systemCalls);
  }

  int getParentPid() {
    return mainThread.getLastStatus().parentPid();
  }

  boolean isStoppedByTask() throws ErrnoException {
    return !signaled && mainThread.readStatus().state() == 'T';
  }

  /**
   * Returns whether this process, which is signaled but has yet to stop, could first get the stop
   * of {@code childPid} as the result of a wait. Where its system call is unknown, a separate
   * process group identifies the job of a job-control shell.
   */
  boolean mayObserveStop(int childPid) {
    return switch (childWait) {
      case EXITS_ONLY, NONE -> false;
      case POSSIBLY_STOPS -> true;
      case UNKNOWN -> ProcessTable.readGroupId(childPid) != ProcessTable.readGroupId(pid);
    };
  }

  /** Sends SIGCONT, unless the task itself had stopped this process. */
  void thaw() {
    mainThread.restorePriority();
    otherThreads.values().forEach(TrackedThread::restorePriority);
    if (signaled) {
      signaled = false;
      childWait = ChildWait.UNKNOWN;
      Signal.CONTINUE.sendToProcess(directory);
    }
  }

  @Override
  public void close() {
    otherThreads.values().forEach(TrackedThread::close);
    mainThread.close();
    directory.close();
  }
}
