package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.ForeignFile;
import dev.freezeframe.worker.linux.SeizedThread;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Puts the processes of one task under virtual time, and suspends and resumes their timers. Only
 * the tracer thread uses it.
 */
final class TaskProcesses {
  /** A clock function has about 100 instructions, and repeats them after a timer tick. */
  private static final int MAX_STEP_COUNT = 20_000;

  /** A process in which calls can be injected through {@code thread}. */
  record Target(
      StoppedProcess process,
      SeizedThread thread,
      Vdso vdso,
      boolean needsFilter,
      boolean areAllThreadsHeld) {}

  private final VirtualTimeService.Support support;
  private final TaskFilter filter;
  private final Supplier<VirtualTime.Tracer> tracer;
  private final Map<Integer, ProcessTimers> timersByPid = new HashMap<>();

  TaskProcesses(
      VirtualTimeService.Support support, TaskFilter filter, Supplier<VirtualTime.Tracer> tracer) {
    this.support = support;
    this.filter = filter;
    this.tracer = tracer;
  }

  /**
   * Changes nothing, and fails if the process cannot be put under virtual time.
   *
   * @param hasFilter whether it has a filter with the rules of {@link TimeCall}
   */
  Target inspectProcess(StoppedProcess process, boolean hasFilter) throws IOException {
    ThreadStatus status = TaskAccess.readStatus(selectThreadId(process));
    int filterCount = status.getNumber("Seccomp_filters") - support.inheritedFilterCount();
    // Such a filter could kill the process for an injected call. So would the strict mode.
    if (filterCount > (hasFilter ? 1 : 0) || status.getNumber("Seccomp") == 1) {
      throw new IOException("it has a seccomp filter of its own");
    }
    if (filterCount == 0 && !ForeignFile.SUPPORTS_THREADS && TaskAccess.hasExited(process.pid())) {
      throw new IOException("its main thread has exited");
    }
    int threadId = selectThreadId(process);
    if (TaskAccess.hasOwnTimeNamespace(threadId)) {
      throw new IOException("it has a time namespace of its own");
    }
    return new Target(
        process,
        SeizedThread.borrowThread(
            threadId, threadId == process.pid() && status.getNumber("Threads") > 1),
        Vdso.locateVdso(support.image(), threadId),
        filterCount == 0,
        status.getNumber("Threads") == process.heldThreadIds().size());
  }

  /**
   * Returns whether the process may have seen the clock since the stop.
   *
   * @param offsetNanos the clock offset with which the process has last run
   */
  boolean suspendProcess(Target target, long offsetNanos) throws IOException {
    int pid = target.process().pid();
    tracer.get().raisePriority(pid, target.thread().getThreadId());
    boolean hasReadClock = false;
    if (!target.vdso().isPatched()) {
      hasReadClock = leaveVdso(target);
      target.vdso().applyPatch(target.thread());
    }
    try (var injector = new CallInjector(target.thread(), target.vdso())) {
      boolean hasExpiredTimer =
          timersByPid
              .computeIfAbsent(pid, _ -> new ProcessTimers())
              .suspendTimers(injector, target.process().heldThreadIds(), offsetNanos);
      if (target.needsFilter()) {
        List<long[]> signalActions = injector.readSignalActions();
        filter.addListener(injector.installFilter(pid, support.filterCode()), signalActions);
      }
      return hasReadClock || hasExpiredTimer;
    }
  }

  void resumeProcess(Target target, VirtualClock clock) throws IOException {
    target.vdso().writeClock(target.thread(), clock);
    ProcessTimers timers = timersByPid.get(target.process().pid());
    if (timers != null && timers.hasSuspendedTimer()) {
      tracer.get().raisePriority(target.process().pid(), target.thread().getThreadId());
      try (var injector = new CallInjector(target.thread(), target.vdso())) {
        timers.resumeTimers(injector, clock.getOffsetNanos());
      }
    }
  }

  boolean hasAnyTimer(int pid) {
    ProcessTimers timers = timersByPid.get(pid);
    return timers != null && timers.hasAnyTimer();
  }

  boolean hasTimers() {
    return timersByPid.values().stream().anyMatch(ProcessTimers::hasSuspendedTimer);
  }

  boolean hasTimers(int pid) {
    return timersByPid.containsKey(pid) && timersByPid.get(pid).hasSuspendedTimer();
  }

  void retainProcesses(Set<Integer> pids) {
    timersByPid.keySet().retainAll(pids);
  }

  /**
   * A thread inside the vDSO would return the real time, or continue in the middle of a jump. So it
   * finishes the kernel's function now, and stops before the first instruction of its program.
   */
  private boolean leaveVdso(Target target) throws IOException {
    List<Integer> threadIds = target.process().heldThreadIds();
    boolean hasStepped = false;
    for (int threadId : threadIds) {
      SeizedThread thread =
          threadId == target.thread().getThreadId()
              ? target.thread()
              : SeizedThread.borrowThread(threadId, threadId == target.process().pid());
      if (target.vdso().containsAddress(thread.readRegisters().getInstructionPointer())) {
        hasStepped = true;
        tracer.get().raisePriority(target.process().pid(), threadId);
        try {
          thread.stepWhile(target.vdso()::containsAddress, MAX_STEP_COUNT);
        } finally {
          thread.trapAgain();
        }
      }
    }
    return hasStepped;
  }

  /** Prefers a thread other than the main one, whose exit a wait can miss. */
  private static int selectThreadId(StoppedProcess process) {
    List<Integer> threadIds = process.heldThreadIds();
    return threadIds.getLast() == process.pid() ? threadIds.getFirst() : threadIds.getLast();
  }
}
