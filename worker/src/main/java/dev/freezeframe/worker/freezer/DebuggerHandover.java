package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.freezer.Debuggers.Access;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.tracer.Tracee;
import dev.freezeframe.worker.tracer.TraceeSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Passes processes of one stop to debuggers and back. A thread has only one tracer, so the worker
 * detaches from it with SIGSTOP pending. Runs on the tracer thread.
 */
final class DebuggerHandover {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofNanos(100_000);

  interface Listener {
    void prepareHandover(int pid) throws IOException;
  }

  private final TraceeSet tracees;
  private final ProcessTree tree;
  private final ProcessTable table;
  private final FallbackStop fallback;
  private final Debuggers debuggers;
  private final Listener handoverListener;
  private final ReleasedThreads releasedThreads;

  /** The access that is in effect for each process that has been handed over. */
  private final Map<Integer, Access> accessByPid = new HashMap<>();

  DebuggerHandover(
      TraceeSet tracees,
      ProcessTree tree,
      ProcessTable table,
      FallbackStop fallback,
      Debuggers debuggers,
      Listener handoverListener) {
    this.handoverListener = handoverListener;
    this.tracees = tracees;
    this.tree = tree;
    this.table = table;
    this.fallback = fallback;
    this.debuggers = debuggers;
    releasedThreads = new ReleasedThreads(table);
  }

  boolean isLeftToDebugger(TrackedProcess process) {
    return debuggers.findAccess(process.pid) != Access.NONE;
  }

  /** Threads look runnable while such a debugger attaches, but execute no user code. */
  boolean isKeptStopped(TrackedProcess process) {
    return isBeingStepped(process) || debuggers.findAccess(process.pid) == Access.READ;
  }

  boolean isBeingStepped(TrackedProcess process) {
    return debuggers.findAccess(process.pid) == Access.STEP;
  }

  /** Must precede the worker's own attachment, which also schedules {@code thread}. */
  void beginSeize(TrackedThread thread) {
    releasedThreads.removeThread(thread.id);
  }

  /** Returns whether a thread can have executed while it was left to a user's debugger. */
  boolean mayHaveExecuted() {
    return releasedThreads.wasAnyScheduled();
  }

  /** Makes the next {@link #applyDebuggers} begin anew. */
  void forgetHandovers() {
    releasedThreads.clear();
    accessByPid.clear();
  }

  /** Hands over or takes back each process whose debuggers have changed. */
  void applyDebuggers() throws IOException {
    for (TrackedProcess process : tree.getProcesses()) {
      Access access = debuggers.findAccess(process.pid);
      if (access == accessByPid.getOrDefault(process.pid, Access.NONE)) {
        continue;
      }
      accessByPid.put(process.pid, access);
      process.getThreads().forEach(this::beginSeize);
      if (access == Access.NONE) {
        holdThreads(process);
      } else {
        releaseThreads(process, access);
      }
    }
  }

  /** gdb sends SIGCONT to a process that it finds stopped by another signal than SIGSTOP. */
  Optional<String> findAttachmentObstacle(int pid) {
    Optional<TrackedProcess> process = tree.findProcess(pid);
    if (process.isEmpty()) {
      return Optional.of("the process has exited");
    }
    accessByPid.remove(pid);
    holdThreads(process.get());
    for (TrackedThread thread : process.get().getThreads()) {
      if (thread.isUntraced() && thread.id.readStatus(table).getNumber("TracerPid") != 0) {
        return Optional.of("the process already has a tracer");
      }
      if (!thread.isHeld() && thread.id.readStatus(table).hasState('D')) {
        return Optional.of("a thread of the process sleeps uninterruptibly in the kernel");
      }
      if (thread.tracee.filter(Tracee::isSuspendedByJobControl).isPresent()) {
        return Optional.of("job control has suspended the process, and gdb would continue it");
      }
    }
    return Optional.empty();
  }

  private void holdThreads(TrackedProcess process) {
    for (TrackedThread thread : process.getThreads()) {
      if (thread.isUntraced()) {
        beginSeize(thread);
        tree.trySeize(thread);
      }
    }
    waitForTraps(process);
  }

  private void waitForTraps(TrackedProcess process) {
    tracees.waitForTraps(
        process.getThreads().stream()
            .filter(thread -> !thread.waitingInKernel && !thread.exited)
            .flatMap(thread -> thread.tracee.stream())
            .filter(tracee -> !tracee.getThread().readStatus(table).hasState('D'))
            .toList(),
        TIMEOUT);
  }

  private void releaseThreads(TrackedProcess process, Access access) throws IOException {
    fallback.abandonCgroup();
    waitForTraps(process);
    handoverListener.prepareHandover(process.pid);
    process.getThreads().forEach(thread -> thread.tracee.ifPresent(tracees::pollEvent));
    List<TrackedThread> held = process.getThreads().stream().filter(TrackedThread::isHeld).toList();
    // A debugger's stop ends when that debugger detaches or dies.
    (access == Access.STEP ? process.getThreads() : held)
        .forEach(thread -> fallback.sendStop(process, thread));
    held.forEach(thread -> tracees.leaveToDebugger(thread.tracee.orElseThrow()));
    waitForSignalStops();
    if (access == Access.CONTINUE) {
      process.getThreads().stream()
          .filter(TrackedThread::isUntraced)
          .forEach(thread -> releasedThreads.addThread(thread.id));
    }
  }

  /** A debugger would take a SIGSTOP that is still pending for its own, and discard it. */
  private void waitForSignalStops() {
    List<TrackedThread> runnable = new ArrayList<>();
    for (TrackedProcess process : tree.getProcesses()) {
      if (process.signaled || process.stoppedByTask) {
        process.getThreads().stream().filter(TrackedThread::isUntraced).forEach(runnable::add);
      }
    }
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      runnable.removeIf(thread -> !thread.id.readStatus(table).hasState('R'));
      if (runnable.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
        return;
      }
      runnable.forEach(thread -> tracees.raisePriority(thread.id));
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
