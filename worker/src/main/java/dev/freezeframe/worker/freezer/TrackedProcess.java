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
import java.time.Duration;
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

  /** The stages of a thread's stop, in order. A process is at the earliest of its threads. */
  private enum Progress {
    /** It may execute user code, or get a child's stop as the result of a wait. */
    RUNNING,
    /**
     * It sleeps uninterruptibly, which a wait for a child never does, and stops when its system
     * call returns. It may need a lock that a child or another thread holds at idle priority.
     */
    BLOCKED,
    STOPPED;

    Progress selectEarlier(Progress other) {
      return compareTo(other) <= 0 ? this : other;
    }
  }

  /** An older process is unlikely to be inside exec, so its state is read in the faster way. */
  private static final Duration START_UP_PERIOD = Duration.ofSeconds(10);

  private final long discoveryNanos = System.nanoTime();
  private final int pid;
  private final ReadBuffer buffer;
  private final Descriptor directory;
  private final TrackedThread mainThread;
  private final Map<Integer, TrackedThread> otherThreads = new HashMap<>();

  /** Whether this stop has sent SIGSTOP, which the thaw must undo. */
  private boolean signaled;

  /** Whether this stop has found the process stopped, which a tracer's hold would later hide. */
  private boolean foundStopped;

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
    sendStop();
    return true;
  }

  private void sendStop() {
    signaled = true;
    Signal.STOP.sendToProcess(directory);
  }

  /** Returns false if the thread is gone or the signal is not permitted. */
  boolean sendStopToThread(int threadId) {
    signaled = true;
    return Signal.STOP.sendToThread(pid, threadId);
  }

  /** Records that a SIGSTOP to a process group may have reached this process. */
  void recordGroupSignal() {
    signaled |= !foundStopped;
  }

  /** Observes every thread and sends SIGSTOP if one can still run. */
  Observation advanceStop() throws ErrnoException {
    ProcessStatus status =
        signaled || System.nanoTime() - discoveryNanos > START_UP_PERIOD.toNanos()
            ? mainThread.readStatus()
            : mainThread.readStatusWithoutBlocking();
    Progress progress = readProgress(mainThread, status);
    // Children are read after the state, because only a stopped thread's list is final.
    List<Integer> children = mainThread.readChildren();
    boolean singleThreaded = status.threadCount() <= 1;
    if (progress != Progress.STOPPED) {
      if (!signaled) {
        // Reading the system call also waits for an exec, in which no process sleeps interruptibly.
        childWait =
            singleThreaded && !children.isEmpty() && status.state() == 'S'
                ? mainThread.readChildWait()
                : ChildWait.UNKNOWN;
      }
      sendStop();
    }
    // A stopped thread also needs a CPU, to enter the tracer's hold.
    mainThread.raisePriority();
    if (progress != Progress.RUNNING && !singleThreaded) {
      progress = progress.selectEarlier(advanceOtherThreads(status.threadCount(), children));
    }
    boolean mayStopChildren = progress != Progress.RUNNING || childWait == ChildWait.EXITS_ONLY;
    return new Observation(progress == Progress.STOPPED, mayStopChildren ? children : List.of());
  }

  private Progress advanceOtherThreads(int threadCount, List<Integer> children)
      throws ErrnoException {
    if (otherThreads.size() != threadCount - 1) {
      reloadOtherThreads();
    }
    try {
      Progress result =
          otherThreads.size() == threadCount - 1 ? Progress.STOPPED : Progress.RUNNING;
      for (TrackedThread thread : otherThreads.values()) {
        Progress progress = readProgress(thread, thread.readStatus());
        if (progress != Progress.STOPPED) {
          // The kernel may have left the process's signal to a thread that waits in vfork.
          sendStopToThread(thread.getThreadId());
        }
        thread.raisePriority();
        result = result.selectEarlier(progress);
        if (result != Progress.RUNNING) {
          children.addAll(thread.readChildren());
        }
      }
      return result;
    } catch (ErrnoException e) {
      if (!e.isProcessGone()) {
        throw e;
      }
      reloadOtherThreads();
      return Progress.RUNNING;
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
  private Progress readProgress(TrackedThread thread, ProcessStatus status) throws ErrnoException {
    foundStopped |= !signaled && status.state() == 'T';
    if (status.isStoppedOrDead()) {
      // A tracer's stop ends when that tracer detaches, so the thread needs a SIGSTOP too.
      return status.state() == 't' && !signaled && !foundStopped
          ? Progress.RUNNING
          : Progress.STOPPED;
    }
    if (!signaled || !status.isUninterruptible()) {
      return Progress.RUNNING;
    }
    if (thread.isWaitingForVforkChild()) {
      return Progress.STOPPED;
    }
    // The state counts only if it was read after a signal to this very thread.
    return sendStopToThread(thread.getThreadId())
            && thread.readStatusWithoutBlocking().isUninterruptible()
        ? Progress.BLOCKED
        : Progress.RUNNING;
  }

  /** Describes the process as the last walk has found it, which must have been stopped. */
  ProcessSummary summarizeStop(boolean isParent) {
    return new ProcessSummary(pid, mainThread.getLastStatus().caughtSignals(), isParent);
  }

  int getParentPid() {
    return mainThread.getLastStatus().parentPid();
  }

  boolean isStoppedByTask() throws ErrnoException {
    foundStopped |= !signaled && mainThread.readStatusWithoutBlocking().state() == 'T';
    return !signaled && foundStopped;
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
    foundStopped = false;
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
