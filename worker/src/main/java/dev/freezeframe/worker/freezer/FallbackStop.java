package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.tracer.Tracee;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Stops the threads of one stop that the worker does not trace: with the sandbox's cgroup if it has
 * one, and otherwise with SIGSTOP.
 *
 * <p>A parent must not see its child stop, or a job-control shell would go on to its next command.
 * So a process is signaled only once its parent has stopped, and is continued before its parent.
 */
final class FallbackStop {
  private final ProcessTree tree;
  private final ProcessTable table;
  private final Set<Integer> signaledGroupIds = new HashSet<>();

  /** Absent once a debugger takes part, because it would wait forever for a frozen thread. */
  private Optional<CgroupFreezer> cgroup;

  private boolean cgroupFreezing;
  private boolean signaled;

  FallbackStop(ProcessTree tree, ProcessTable table, Optional<CgroupFreezer> cgroup) {
    this.tree = tree;
    this.table = table;
    this.cgroup = cgroup;
  }

  boolean hasSignaled() {
    return signaled;
  }

  /** Returns whether the stop can have interrupted the untraced threads of {@code process}. */
  boolean hasAffected(TrackedProcess process) {
    return cgroupFreezing || process.signaled || process.stoppedByTask;
  }

  /** Freezes the cgroup and returns true if it can stop {@code process}. */
  boolean tryFreeze(TrackedProcess process) throws IOException {
    if (cgroup.isEmpty() || !cgroup.get().containsProcess(process.pid, table)) {
      return false;
    }
    if (!cgroupFreezing) {
      cgroupFreezing = true;
      cgroup.get().setFrozen(true);
    }
    return true;
  }

  /** Returns whether a signal or the cgroup keeps an untraced thread from executing. */
  boolean isStopInEffect(TrackedProcess process, ThreadStatus status) {
    return status.hasState('T')
        || status.hasState('t')
        || status.hasSignal("SigPnd", Signal.STOP.getNumber())
        || (cgroupFreezing && cgroup.orElseThrow().containsProcess(process.pid, table));
  }

  /** Must follow a successful {@link #tryFreeze}. */
  boolean isFrozen() throws IOException {
    return cgroup.orElseThrow().isFrozen();
  }

  /**
   * Returns whether a signal has stopped {@code thread}, which has {@code status}, and sends one if
   * not. A SIGCONT can have discarded an earlier one.
   */
  boolean advanceSignalStop(TrackedProcess process, TrackedThread thread, ThreadStatus status) {
    process.stoppedByTask |= !process.signaled && status.hasState('T');
    // A tracer's stop ends when that tracer detaches, so the thread needs a SIGSTOP too.
    if (status.hasState('T')
        || (status.hasState('t') && (process.signaled || process.stoppedByTask))) {
      return true;
    }
    if (process.parent.map(parent -> parent.stopped).orElse(true)) {
      sendStop(process, thread);
    }
    return false;
  }

  /**
   * Signals {@code thread} without waiting for a parent in the same process group, which is no
   * job-control shell. Returns false if another parent has yet to stop.
   */
  boolean trySendEarlyStop(TrackedProcess process, TrackedThread thread) {
    int groupId = ProcessTable.readGroupId(process.pid);
    if (process
        .parent
        .filter(parent -> !parent.stopped && ProcessTable.readGroupId(parent.pid) != groupId)
        .isPresent()) {
      return false;
    }
    sendStop(process, thread);
    return true;
  }

  /** A signal to the process would let its other threads execute until one had acted on it. */
  void sendStop(TrackedProcess process, TrackedThread thread) {
    recordSignal(process);
    Signal.STOP.sendToThread(process.pid, thread.id.threadId());
  }

  private void recordSignal(TrackedProcess process) {
    signaled = true;
    process.stoppedByTask |= isStoppedByTask(process);
    process.signaled = !process.stoppedByTask;
  }

  private boolean isStoppedByTask(TrackedProcess process) {
    return process.stoppedByTask
        || (!process.signaled
            && process.getThreads().stream()
                .anyMatch(
                    thread ->
                        thread.isHeld()
                            ? thread.tracee.filter(Tracee::isInGroupStop).isPresent()
                                || hasPendingStop(thread)
                            : thread.id.readStatus(table).hasState('T')));
  }

  /** The SIGCONT of the thaw would discard it. */
  private boolean hasPendingStop(TrackedThread thread) {
    ThreadStatus status = thread.id.readStatus(table);
    int signal = Signal.STOP.getNumber();
    return status.hasSignal("ShdPnd", signal) || status.hasSignal("SigPnd", signal);
  }

  /**
   * Signals the group {@code groupId}, which alone reaches the child of a fork in progress. Returns
   * false for a group with a process that the task has stopped, which the thaw would continue.
   */
  boolean tryStopGroup(int groupId) {
    if (signaledGroupIds.contains(groupId)) {
      return true;
    }
    var members =
        tree.getProcesses().stream()
            .filter(process -> ProcessTable.readGroupId(process.pid) == groupId)
            .toList();
    if (members.stream().anyMatch(this::isStoppedByTask)) {
      return false;
    }
    members.forEach(this::recordSignal);
    signaledGroupIds.add(groupId);
    Signal.STOP.sendToGroup(groupId);
    return true;
  }

  /** Uses signals for the rest of the stop. */
  void abandonCgroup() throws IOException {
    if (cgroupFreezing) {
      for (TrackedProcess process : tree.getProcesses()) {
        process.getThreads().stream()
            .filter(TrackedThread::isUntraced)
            .forEach(thread -> sendStop(process, thread));
      }
      thawCgroup();
    }
    cgroup = Optional.empty();
  }

  /** Undoes the signals and the cgroup's freeze. Held threads stay held. */
  void thaw() throws IOException {
    Set<Integer> liveGroupIds = new HashSet<>();
    for (TrackedProcess process : tree.getProcesses().reversed()) {
      if (!signaledGroupIds.isEmpty()) {
        liveGroupIds.add(ProcessTable.readGroupId(process.pid));
      }
      if (process.signaled) {
        Signal.CONTINUE.sendToPid(process.pid);
      }
    }
    // The ID of a group that has ended can belong to another task by now.
    signaledGroupIds.retainAll(liveGroupIds);
    signaledGroupIds.forEach(Signal.CONTINUE::sendToGroup);
    thawCgroup();
  }

  void thawCgroup() throws IOException {
    if (cgroupFreezing) {
      cgroup.orElseThrow().setFrozen(false);
      cgroupFreezing = false;
    }
  }
}
