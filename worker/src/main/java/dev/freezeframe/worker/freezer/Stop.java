package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.tracer.StopHooks;
import dev.freezeframe.worker.tracer.StoppedTask;
import dev.freezeframe.worker.tracer.TaskThread;
import dev.freezeframe.worker.tracer.Tracee;
import dev.freezeframe.worker.tracer.TraceeSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * One stop of a task, from its request until the thaw. Runs on the tracer thread.
 *
 * <p>The stop advances in rounds. Each waits for the traps of the seized threads, examines the few
 * that are not held, and scans the {@link ProcessTree}. A thread counts as stopped if it is held,
 * has exited, is stopped by the {@link FallbackStop}, or sleeps uninterruptibly with its stop
 * pending.
 */
final class Stop {
  /** Most uninterruptible sleeps end sooner, and their calls then precede the confirmation. */
  private static final Duration BLOCKED_CALL_DELAY = Duration.ofMillis(10);

  /** A thread that has not trapped by then is judged after the thaw, before it executes. */
  private static final Duration THAW_TRAP_TIMEOUT = Duration.ofMillis(100);

  private static final Duration THAW_SEIZE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SEIZE_POLL_INTERVAL = Duration.ofMillis(1);

  /** A filter on the worker's own system calls can refuse ptrace for good. */
  private static final int MAX_REFUSAL_COUNT = 15;

  private static final Duration MAX_BUSY_PERIOD = Duration.ofSeconds(1);

  private static final int MAX_GENERATION_COUNT = 32;

  /** The result of a round. */
  enum Progress {
    /** No thread can execute. */
    STOPPED,
    /** The next round is due at once, and waits by itself if it has to. */
    ADVANCING,
    /** An untraced thread has yet to stop, for which no event will arrive. */
    POLLING
  }

  private final long startNanos = System.nanoTime();
  private final TraceeSet tracees;
  private final ProcessTree tree;
  private final ProcessTable table;
  private final KernelWaits kernelWaits;
  private final FallbackStop fallback;
  private final DebuggerHandover handover;
  private final StopHooks hooks;
  private final List<BlockedCall> blockedCalls = new ArrayList<>();
  private volatile Optional<TaskThread> uninterruptibleThread = Optional.empty();

  /** The number of rounds that have found a new process although all known threads had stopped. */
  private int generationCount;

  private boolean scanned;
  private boolean needsPolling;
  private boolean continuedThreadFound;
  private boolean foreignTracerFound;

  Stop(
      TraceeSet tracees,
      ProcessTree tree,
      ProcessTable table,
      FallbackStop fallback,
      Debuggers debuggers,
      StopHooks hooks) {
    this.tracees = tracees;
    this.tree = tree;
    this.table = table;
    this.fallback = fallback;
    this.hooks = hooks;
    kernelWaits = new KernelWaits(table);
    handover =
        new DebuggerHandover(
            tracees,
            tree,
            table,
            fallback,
            debuggers,
            pid -> hooks.beforeHandover(describeTask(/* confirmed= */ true), pid));
  }

  DebuggerHandover getHandover() {
    return handover;
  }

  /** Returns the calls that the last round has found blocked. */
  List<BlockedCall> listBlockedCalls() {
    return List.copyOf(blockedCalls);
  }

  /** Returns whether every live thread is held, or is traced and waits in the kernel. */
  boolean areAllThreadsTraced() {
    return tree.getProcesses().stream()
        .flatMap(process -> process.getThreads().stream())
        .allMatch(
            thread ->
                thread.isHeld() || thread.exited || (thread.isTraced() && thread.waitingInKernel));
  }

  /** Returns whether the last round has found an untraced thread that may have executed. */
  boolean hasContinuedThread() {
    return continuedThreadFound || foreignTracerFound;
  }

  /** Returns a thread that the last round has found in uninterruptible sleep. Thread-safe. */
  Optional<TaskThread> findUninterruptibleThread() {
    return uninterruptibleThread;
  }

  /** Runs one round. */
  Progress advanceStop() throws IOException {
    if (!scanned) {
      scanned = true;
      tracees.listTracees().forEach(Tracee::interrupt);
      tree.scanTree();
    }
    boolean waited = waitForTraps();
    boolean stopped = examineThreads();
    if (tree.scanTree()) {
      if (stopped) {
        stopChainsOfForks();
      }
      // A process that procfs hides from the worker looks like a change in every scan.
      return waited || System.nanoTime() - startNanos < MAX_BUSY_PERIOD.toNanos()
          ? Progress.ADVANCING
          : Progress.POLLING;
    }
    if (stopped && !hasReplacedMainThread()) {
      return Progress.STOPPED;
    }
    return waited || !needsPolling ? Progress.ADVANCING : Progress.POLLING;
  }

  /**
   * A process that is seized inside a fork still gets its child, so a chain of forks can stay one
   * generation ahead for good. Only a signal to the group reaches that child, and the task may
   * notice it. Every older thread must have stopped, or a job-control shell would see its job stop.
   */
  private void stopChainsOfForks() {
    List<Integer> pids = tree.listLastFoundPids();
    if (!pids.isEmpty() && ++generationCount > MAX_GENERATION_COUNT) {
      pids.stream()
          .map(ProcessTable::readGroupId)
          .filter(groupId -> groupId > 0)
          .distinct()
          .forEach(fallback::tryStopGroup);
    }
  }

  /**
   * A thread that calls exec takes the ID of the main thread, so a scan can find the same IDs for
   * other threads. The main thread is therefore examined last, and verified after the scan.
   */
  private boolean hasReplacedMainThread() {
    for (TrackedProcess process : tree.getProcesses()) {
      TrackedThread thread = process.threadsById.get(process.pid);
      // The scan has polled a held one.
      if (thread != null && !thread.isHeld()) {
        ThreadStatus status = thread.id.readStatus(table);
        if (status.hasExited() != thread.exited
            || (thread.waitingInKernel && status.getNumber("TracerPid") != thread.tracerId)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether any thread was expected to trap. */
  private boolean waitForTraps() {
    List<Tracee> expected = new ArrayList<>();
    for (TrackedProcess process : tree.getProcesses()) {
      for (TrackedThread thread : process.getThreads()) {
        if (thread.isTraced() && !thread.isHeld()) {
          Tracee tracee = thread.tracee.orElseThrow();
          if (thread.waitingInKernel || thread.exited) {
            tracees.pollEvent(tracee);
          } else {
            expected.add(tracee);
          }
        }
      }
    }
    tracees.awaitEvents(expected, TraceeSet.selectWaitTimeout(startNanos));
    return !expected.isEmpty();
  }

  /** Returns whether every known thread is stopped. */
  private boolean examineThreads() throws IOException {
    blockedCalls.clear();
    needsPolling = false;
    continuedThreadFound = false;
    foreignTracerFound = false;
    Optional<TaskThread> previousThread = uninterruptibleThread;
    boolean stopped = true;
    // The collections can grow during a seize.
    for (TrackedProcess process : List.copyOf(tree.getProcesses())) {
      process.stopped = false;
      boolean processStopped = true;
      for (TrackedThread thread : List.copyOf(process.getThreads()).reversed()) {
        if (!thread.isHeld()) {
          process.settled = false;
          processStopped &= examineThread(process, thread);
        }
      }
      process.stopped = processStopped;
      stopped &= processStopped;
    }
    if (previousThread.filter(thread -> !thread.readStatus(table).hasState('D')).isPresent()) {
      uninterruptibleThread = Optional.empty();
    }
    return stopped;
  }

  /** Returns whether {@code thread}, which is not held, counts as stopped. */
  private boolean examineThread(TrackedProcess process, TrackedThread thread) throws IOException {
    ThreadStatus status = thread.id.readStatus(table);
    thread.exited = status.hasExited();
    thread.tracerId = status.getNumber("TracerPid");
    thread.waitingInKernel = false;
    if (thread.exited) {
      return true;
    }
    if (thread.isTraced()) {
      return thread.tracee.orElseThrow().interrupt() && examinePendingThread(thread, status);
    }
    if (isBlockedInTranslation(thread, status)) {
      return true;
    }
    if (handover.isKeptStopped(process)) {
      return true;
    }
    continuedThreadFound |=
        !fallback.isStopInEffect(process, status)
            && !status.hasState('D')
            && !hooks.isRetained(thread.id);
    // The fallback wakes a thread inside exec, where it can sleep again and so block a seize.
    boolean isWokenInExec = thread.inExec && fallback.hasAffected(process) && status.hasState('R');
    if (!handover.isLeftToDebugger(process) && !isWokenInExec) {
      handover.beginSeize(thread);
      if (tree.trySeize(thread)) {
        return false;
      }
      if (!fallback.hasAffected(process) && isRefusalTransient(thread)) {
        if (isInTranslatedCall(thread)) {
          tracees.raisePriority(thread.id);
        }
        needsPolling = true;
        return false;
      }
    }
    boolean stopped = examineUntracedThread(process, thread, status);
    needsPolling |= !stopped;
    return stopped;
  }

  /** Returns whether another thread of the worker waits for a slow call of {@code thread}. */
  private boolean isBlockedInTranslation(TrackedThread thread, ThreadStatus status) {
    return thread.tracerId != 0
        && (status.hasState('D') || status.hasState('S'))
        && isBlockedCallDue()
        && hooks.tryRetainThread(thread.id, thread.tracerId)
        && recordBlockedCall(thread);
  }

  private boolean isBlockedCallDue() {
    return System.nanoTime() - startNanos >= BLOCKED_CALL_DELAY.toNanos();
  }

  private boolean recordBlockedCall(TrackedThread thread) {
    Optional<BlockedCall> call = kernelWaits.findBlockedCall(thread.id);
    call.ifPresent(blockedCalls::add);
    thread.waitingInKernel = call.isPresent();
    return call.isPresent();
  }

  /**
   * Another thread of the worker traces only briefly, any tracer may just have detached, and most
   * execs end soon.
   */
  private boolean isRefusalTransient(TrackedThread thread) {
    ThreadStatus status = thread.id.readStatus(table);
    int tracerId = status.getNumber("TracerPid");
    if (tracerId != 0 || status.hasExited()) {
      thread.refusalCount = 0;
      return status.hasExited() || isWorkerThread(tracerId);
    }
    boolean mayEndSoon =
        thread.inExec ? !isBlockedCallDue() : ++thread.refusalCount <= MAX_REFUSAL_COUNT;
    return mayEndSoon && kernelWaits.mayTrace(thread.id);
  }

  /** Returns whether another thread of the worker traced {@code thread} in the last round. */
  private static boolean isInTranslatedCall(TrackedThread thread) {
    return thread.isUntraced() && thread.tracerId != 0 && isWorkerThread(thread.tracerId);
  }

  private static boolean isWorkerThread(int threadId) {
    return Files.exists(Path.of("/proc/self/task/" + threadId));
  }

  private boolean examineUntracedThread(
      TrackedProcess process, TrackedThread thread, ThreadStatus status) throws IOException {
    if (!process.signaled && fallback.tryFreeze(process)) {
      return fallback.isFrozen() || examinePendingThread(thread, thread.id.readStatus(table));
    }
    boolean stopped =
        fallback.advanceSignalStop(process, thread, status)
            // The state counts only if it was read after a signal to this very thread.
            || (process.signaled && examinePendingThread(thread, thread.id.readStatus(table)));
    // A tracer outside the task keeps running, and can continue a thread in a signal stop.
    int tracerId = status.getNumber("TracerPid");
    boolean hasForeignTracer = tracerId != 0 && !isKnownThread(tracerId);
    foreignTracerFound |= hasForeignTracer;
    return stopped && !hasForeignTracer;
  }

  private boolean isKnownThread(int threadId) {
    int pid = ThreadStatus.readStatus(table, threadId, threadId).getNumber("Tgid");
    return tree.findProcess(pid).isPresent();
  }

  /** Returns whether {@code thread}, whose stop was pending before {@code status}, is blocked. */
  private boolean examinePendingThread(TrackedThread thread, ThreadStatus status) {
    if (status.hasState('D')) {
      if (kernelWaits.isWaitingForVforkChild(thread.id)) {
        thread.waitingInKernel = true;
        return true;
      }
      uninterruptibleThread = Optional.of(thread.id);
      if (isBlockedCallDue()) {
        recordBlockedCall(thread);
      }
    }
    if (!thread.waitingInKernel) {
      tracees.raisePriority(thread.id);
    }
    return thread.waitingInKernel;
  }

  /**
   * Tries to ensure that no thread returns to user mode before the thaw, without waiting for any to
   * get a CPU, and returns whether that now holds. A thread can still complete its current call.
   */
  boolean preventExecution() throws IOException {
    if (!scanned) {
      return false;
    }
    examineThreads();
    if (foreignTracerFound) {
      return false;
    }
    if (tree.getProcesses().stream()
        .flatMap(process -> process.getThreads().stream())
        .anyMatch(Stop::isInTranslatedCall)) {
      // In a frozen cgroup that call would never end, and the thread could not be seized.
      fallback.abandonCgroup();
    }
    Set<Integer> groupIds = new HashSet<>();
    for (TrackedProcess process : tree.getProcesses()) {
      for (TrackedThread thread : process.getThreads()) {
        if (!thread.isHeld() && !thread.exited && !preventExecution(process, thread, groupIds)) {
          return false;
        }
      }
    }
    return groupIds.stream().allMatch(fallback::tryStopGroup) && !tree.scanTree();
  }

  /** Adds the process group to {@code groupIds} if a fork in progress needs a signal to it. */
  private boolean preventExecution(
      TrackedProcess process, TrackedThread thread, Set<Integer> groupIds) throws IOException {
    ThreadStatus status = thread.id.readStatus(table);
    if (status.hasState('D')
        && kernelWaits.seesFileServer(thread.id)
        && !kernelWaits.isWaitingForVforkChild(thread.id)) {
      return false;
    }
    if (process.stopped || (!process.signaled && fallback.tryFreeze(process))) {
      return true;
    }
    groupIds.add(ProcessTable.readGroupId(process.pid));
    return thread.isTraced()
        || process.signaled
        // A translated call ends with a detachment, after which the signal takes effect.
        || (isInTranslatedCall(thread) && fallback.trySendEarlyStop(process, thread));
  }

  /**
   * Like {@link #preventExecution}, but without ptrace, for another thread while the tracer thread
   * waits in a seize for an exec of the process {@code execPid}.
   */
  boolean preventExecutionDuringSeize(int execPid) throws IOException {
    tree.addUnseizedThreads(table);
    Set<Integer> groupIds = new HashSet<>();
    for (TrackedProcess process : tree.getProcesses()) {
      process.stopped = false;
      boolean processStopped = true;
      for (TrackedThread thread : process.getThreads()) {
        ThreadStatus status = thread.id.readStatus(table);
        int tracerId = status.getNumber("TracerPid");
        if (status.hasExited() || (thread.isTraced() && status.hasState('t'))) {
          continue;
        }
        // Reading the wait channel of the exec can block.
        boolean isVforkParent =
            status.hasState('D')
                && process.pid != execPid
                && kernelWaits.isWaitingForVforkChild(thread.id);
        if ((status.hasState('D') && !isVforkParent && kernelWaits.seesFileServer(thread.id))
            || (tracerId != 0 && !isWorkerThread(tracerId) && !isKnownThread(tracerId))) {
          return false;
        }
        if (process.signaled || !fallback.tryFreeze(process)) {
          if (!fallback.trySendEarlyStop(process, thread)) {
            return false;
          }
          groupIds.add(ProcessTable.readGroupId(process.pid));
        }
        processStopped &= isVforkParent || status.hasState('T');
      }
      process.stopped = processStopped;
    }
    return groupIds.stream().allMatch(fallback::tryStopGroup) && !tree.addUnseizedThreads(table);
  }

  /** Seizes the threads that only a signal stops, so that their calls can be judged. */
  void prepareThaw() throws IOException {
    if (tracees.hasRaisedPriority()) {
      // This finds the children that have inherited one.
      tree.scanTree();
    }
    long deadlineNanos = System.nanoTime() + THAW_SEIZE_TIMEOUT.toNanos();
    List<Tracee> seized = new ArrayList<>();
    for (TrackedProcess process : tree.getProcesses()) {
      for (TrackedThread thread : process.getThreads()) {
        if (thread.isUntraced()
            && fallback.hasAffected(process)
            && trySeizeBefore(thread, deadlineNanos)) {
          seized.add(thread.tracee.orElseThrow());
        }
      }
    }
    handover.forgetHandovers();
    tracees.waitForTraps(seized, THAW_TRAP_TIMEOUT);
  }

  /**
   * Waits for the end of an exec or a translated call, unless that may depend on a file server. An
   * untraced thread would disturb the task.
   */
  private boolean trySeizeBefore(TrackedThread thread, long deadlineNanos) throws IOException {
    while (!tree.trySeize(thread)) {
      ThreadStatus status = thread.id.readStatus(table);
      thread.tracerId = status.getNumber("TracerPid");
      boolean isInCall = thread.inExec || isInTranslatedCall(thread);
      boolean mayWaitForFileServer =
          (thread.inExec || hooks.isRetained(thread.id)) && kernelWaits.seesFileServer(thread.id);
      if (status.hasExited()
          || System.nanoTime() - deadlineNanos >= 0
          || (isInCall ? mayWaitForFileServer : !isRefusalTransient(thread))) {
        return false;
      }
      if (isInTranslatedCall(thread)) {
        fallback.abandonCgroup();
      }
      LockSupport.parkNanos(SEIZE_POLL_INTERVAL.toNanos());
    }
    return true;
  }

  /** Returns whether the threads that do not count as stopped only lack a CPU. */
  private boolean isStarved() {
    return tree.getProcesses().stream()
        .flatMap(process -> process.getThreads().stream())
        .filter(thread -> thread.isTraced() && !thread.isHeld() && !thread.waitingInKernel)
        .map(thread -> thread.id.readStatus(table))
        .allMatch(status -> status.hasExited() || status.hasState('R') || status.hasState('t'));
  }

  StoppedTask describeTask(boolean confirmed) throws IOException {
    List<Integer> pids = new ArrayList<>();
    List<TaskThread> untracedThreads = new ArrayList<>();
    List<Integer> steppedPids = new ArrayList<>();
    for (TrackedProcess process : tree.getProcesses()) {
      pids.add(process.pid);
      if (handover.isBeingStepped(process)) {
        steppedPids.add(process.pid);
        continue;
      }
      for (TrackedThread thread : process.getThreads()) {
        if (thread.isUntraced()
            && fallback.hasAffected(process)
            && !thread.id.readStatus(table).hasExited()) {
          untracedThreads.add(thread.id);
        }
      }
    }
    if (untracedThreads.isEmpty()) {
      // Nothing depends on the cgroup any more, in which a held thread could execute no call.
      fallback.thawCgroup();
    }
    return new StoppedTask(
        tracees,
        pids,
        confirmed,
        /* starved= */ !confirmed && untracedThreads.isEmpty() && isStarved(),
        untracedThreads,
        steppedPids,
        fallback.hasSignaled());
  }

  /** Returns the processes that the thaw continues with SIGCONT, parents first. */
  List<Integer> listSignaledPids() {
    return tree.getProcesses().stream()
        .filter(process -> process.signaled)
        .map(process -> process.pid)
        .toList();
  }

  /** Undoes everything but the tracing. */
  void endStop() throws IOException {
    tracees.restorePriorities();
    // The reverse of the order of seizure, for the same reasons.
    for (TrackedProcess process : tree.getProcesses()) {
      process.getThreads().forEach(thread -> tracees.moveToEnd(thread.id));
    }
    fallback.thaw();
  }
}
