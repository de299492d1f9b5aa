package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ChildWait;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessStatus;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.Signal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Pattern;

/** One process under the signal freezer. Its open procfs directory makes it safe from PID reuse. */
final class TrackedProcess implements AutoCloseable {
  /**
   * The result of {@link #advanceStop}.
   *
   * @param stopped whether no thread can run while the children are stopped
   * @param stoppableChildren the children that can be stopped now without this process noticing
   */
  record Observation(boolean stopped, List<Integer> stoppableChildren) {}

  private static final Pattern WRITABLE_SHARED_MAPPING = Pattern.compile("^\\S+ .w.s ");

  /** A line of a status file. SIGCHLD (0x10000) and SIGSTOP (0x40000) cannot end a process. */
  private static final Pattern TRACER_OR_OTHER_SIGNAL =
      Pattern.compile("^(TracerPid:\\t[1-9]|(Sig|Shd)Pnd:\\t(?!0+[0145]0000$))");

  private final int pid;
  private final ReadBuffer buffer;
  private final Descriptor directory;
  private final TrackedThread mainThread;
  private final Map<Integer, TrackedThread> otherThreads = new HashMap<>();
  private boolean signaled;

  /** Whether the process counts as stopped although its SIGSTOP is only pending. */
  private boolean heldInKernel;

  /**
   * Whether the last walk found the main thread stopped, so that anything else proves a SIGCONT.
   */
  private boolean stopObserved;

  /** Read just before the first signal, which makes the process runnable. */
  private ChildWait childWait = ChildWait.UNKNOWN;

  TrackedProcess(int pid, ReadBuffer buffer) throws ErrnoException {
    this.pid = pid;
    this.buffer = buffer;
    directory = Descriptor.openFile(Path.of("/proc/" + pid), Descriptor.Access.READ);
    mainThread = new TrackedThread(directory, pid, buffer);
  }

  List<Integer> openFilesAndListChildren() throws ErrnoException {
    mainThread.readStatus();
    List<Integer> children = mainThread.readChildren();
    if (!children.isEmpty()) {
      mainThread.readChildWait();
    }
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

  boolean raisePriority() {
    return mainThread.raisePriority();
  }

  /** Observes every thread and sends SIGSTOP if one can still run. */
  Observation advanceStop() throws ErrnoException {
    ProcessStatus status = mainThread.readStatus();
    boolean mainThreadStopped = isThreadStopped(mainThread, status) || isHeldInKernel(status);
    heldInKernel &= !status.isStoppedOrDead();
    stopObserved = mainThreadStopped;
    // Children are read after the state, because only a stopped thread's list is final.
    List<Integer> children = mainThread.readChildren();
    boolean singleThreaded = status.threadCount() <= 1;
    if (!mainThreadStopped) {
      boolean mayStopChildren = signalProcess(singleThreaded && !children.isEmpty());
      // After the signal, so that no child is forked with the raised priority.
      raisePriority();
      return new Observation(false, mayStopChildren ? children : List.of());
    }
    boolean stopped = singleThreaded || advanceOtherThreads(status.threadCount(), children);
    return new Observation(stopped, stopped ? children : List.of());
  }

  /**
   * Sends SIGSTOP, and returns whether the process cannot get a child's stop as the result of a
   * wait.
   *
   * <p>That holds if it was blocked in another system call, and has not had a CPU from then until
   * the signal.
   */
  private boolean signalProcess(boolean isSingleThreadedParent) {
    OptionalInt timeSliceCount = OptionalInt.empty();
    if (!signaled && isSingleThreadedParent) {
      childWait = mainThread.readChildWait();
      if (childWait == ChildWait.NONE) {
        timeSliceCount = mainThread.readTimeSliceCount();
        childWait = mainThread.readChildWait();
      }
    }
    signaled = true;
    Signal.STOP.sendToProcess(directory);
    return childWait == ChildWait.EXITS_ONLY
        || (childWait == ChildWait.NONE
            && timeSliceCount.isPresent()
            && timeSliceCount.equals(mainThread.readTimeSliceCount()));
  }

  /**
   * Returns whether the process, which has not stopped, can neither return to user mode nor change
   * a file. Its disk may take seconds to answer. journal/pending-stops.md has the argument.
   */
  private boolean isHeldInKernel(ProcessStatus status) throws ErrnoException {
    if (heldInKernel) {
      // The kernel reads the state before the signals, so one read can miss both.
      heldInKernel = status.hasPendingStop() || mainThread.readStatus().isStoppedOrDead();
    } else if (signaled
        && !stopObserved
        && status.isUninterruptible()
        && status.threadCount() == 1) {
      heldInKernel = Signal.STOP.sendToThread(pid, pid) && isBlockedWithoutSideEffect();
    }
    return heldInKernel;
  }

  private boolean isBlockedWithoutSideEffect() {
    try {
      if (!mainThread.isBlockedInReadOrFlush()) {
        return false;
      }
      ProcessStatus status = mainThread.readStatus();
      return status.hasPendingStop()
          && status.threadCount() == 1
          && Files.readString(
                  directory.getProcPath().resolve("status"), StandardCharsets.ISO_8859_1)
              .lines()
              .noneMatch(TRACER_OR_OTHER_SIGNAL.asPredicate())
          && Files.readAllLines(
                  directory.getProcPath().resolve("maps"), StandardCharsets.ISO_8859_1)
              .stream()
              .noneMatch(WRITABLE_SHARED_MAPPING.asPredicate());
    } catch (IOException _) {
      // Without ptrace access, the stop is awaited as usual.
      return false;
    }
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
      heldInKernel = false;
      stopObserved = false;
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
