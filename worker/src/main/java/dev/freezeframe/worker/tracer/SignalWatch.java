package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Ptrace;
import dev.freezeframe.worker.linux.Ptrace.Trap;
import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Keeps the threads of a running task traced, since only a tracer can hold a process at a {@link
 * FatalSignal}. Runs on the tracer thread, and does nothing unless a breakpoint has enabled it.
 *
 * <p>A watched thread executes freely and is no {@link Tracee}. A stop makes it one with an
 * interrupt, and the thaw passes it back instead of detaching. The kernel traces new threads and
 * children by itself. A watch that is disabled detaches each thread at its next trap.
 */
public final class SignalWatch {
  /** The instruction raises these again when it is repeated: SIGILL, SIGBUS, SIGFPE and SIGSEGV. */
  private static final Set<Integer> FAULT_SIGNALS = Set.of(4, 7, 8, 11);

  /** Bounds the scans of a task that starts threads faster than they are seized. */
  private static final int MAX_SCAN_COUNT = 100;

  private final TraceeSet tracees;
  private final Ptrace ptrace;
  private final ProcessTable table;
  private final TracerWaits waits;
  private final CallJudge judge;
  private final StopHooks hooks;

  /** The signals before whose delivery a thread is stopped. */
  private final Map<FatalSignal, Trap> caughtSignals = new HashMap<>();

  /** The signals that a stop has suppressed, and that no instruction would raise again. */
  private final Map<TaskThread, Integer> deferredSignals = new HashMap<>();

  private Optional<Consumer<FatalSignal>> listener = Optional.empty();
  private IntPredicate isMainProcess = _ -> false;
  private volatile boolean mayHaveThreads;

  SignalWatch(
      TraceeSet tracees, ProcessTable table, TracerWaits waits, CallJudge judge, StopHooks hooks) {
    this.tracees = tracees;
    this.ptrace = tracees.getPtrace();
    this.table = table;
    this.waits = waits;
    this.judge = judge;
    this.hooks = hooks;
  }

  /** Thread-safe. */
  public boolean mayHaveThreads() {
    return mayHaveThreads;
  }

  public boolean isEnabled() {
    return listener.isPresent();
  }

  /**
   * A stopped task is watched from its thaw on. A running one also needs {@link #seizeThreads}. The
   * process that matches {@code mainProcessFilter} is reaped by its sandbox.
   */
  public void enable(Consumer<FatalSignal> newListener, IntPredicate mainProcessFilter) {
    isMainProcess = mainProcessFilter;
    listener = Optional.of(newListener);
    mayHaveThreads = true;
  }

  public void disable() {
    listener = Optional.empty();
    List.copyOf(caughtSignals.keySet()).forEach(this::deliverSignal);
  }

  /** Interrupts nothing, so the task cannot notice it. */
  public void seizeThreads(Supplier<List<TaskThread>> threadLister) {
    Set<TaskThread> visited = new HashSet<>();
    for (int count = 0; count < MAX_SCAN_COUNT; count++) {
      boolean hasSeized = false;
      for (TaskThread thread : threadLister.get()) {
        hasSeized |= visited.add(thread) && waits.trySeize(thread, /* followsChildren= */ true);
      }
      if (!hasSeized) {
        return;
      }
    }
  }

  /** Returns whether {@code signal} has been neither delivered nor deferred since its report. */
  public boolean isCaught(FatalSignal signal) {
    return caughtSignals.containsKey(signal);
  }

  /** Does nothing unless {@link #isCaught}. */
  public void deliverSignal(FatalSignal signal) {
    if (caughtSignals.remove(signal) != null) {
      continueThread(signal.thread().threadId(), signal.number());
    }
  }

  /** Must precede a stop, whose injected calls need each thread in an event stop. */
  public void deferCaughtSignals() {
    caughtSignals.forEach((signal, trap) -> deferSignal(signal.thread(), trap));
    caughtSignals.clear();
  }

  /** Must precede the release of a held thread. */
  void sendDeferredSignal(TaskThread thread) {
    Integer number = deferredSignals.remove(thread);
    if (number != null) {
      Signal.sendToThread(thread.pid(), thread.threadId(), number);
    }
  }

  /** Sends the signals of the threads that a debugger has at the thaw. */
  void sendSignalsOfUntracedThreads() {
    List.copyOf(deferredSignals.keySet()).stream()
        .filter(thread -> tracees.findTracee(thread.threadId()).isEmpty())
        .forEach(this::sendDeferredSignal);
  }

  /**
   * Handles a trap of a {@link Tracee} that only the watch causes, and returns whether it was one.
   * The thread then traps again before it executes.
   */
  boolean tryHandleTrap(TaskThread thread, Trap trap) {
    if (trap.isProcessEvent()) {
      ptrace.consumeTrap(thread.threadId());
      handleProcessEvent(thread.threadId(), trap);
      ptrace.trapAgain(thread.threadId(), 0);
      return true;
    }
    if (isEnabled() && isFatal(thread, trap)) {
      deferSignal(thread, trap);
      return true;
    }
    return false;
  }

  /** Takes over a held thread, unless the watch is disabled. */
  boolean tryAdoptThread(int threadId, int signal) {
    if (isEnabled()) {
      ptrace.followChildren(threadId);
      // Only a new trap tells whether a stop signal is in effect.
      ptrace.trapAgain(threadId, signal);
    }
    return isEnabled();
  }

  /**
   * Handles the next event of a watched thread. It returns early for a request or for an event of a
   * {@link Tracee}, and returns false at once if no thread is traced.
   */
  public boolean handleNextEvent(Duration timeout) {
    Optional<Ptrace.ThreadEvent> next =
        waits.waitForAnyEvent(System.nanoTime() + timeout.toNanos());
    if (next.isEmpty()) {
      return ptrace.hasTracees();
    }
    int threadId = next.get().threadId();
    if (tracees.findTracee(threadId).isPresent()) {
      return true;
    }
    if (next.get().event() instanceof Trap trap) {
      handleTrap(threadId, trap);
    } else {
      caughtSignals.keySet().removeIf(signal -> signal.thread().threadId() == threadId);
      // An orphan that is left to the worker would hide the events of all later threads.
      if (!isMainProcess.test(threadId)) {
        ptrace.tryReapExited(threadId);
      }
    }
    return true;
  }

  /** Ends a wait in {@link #handleNextEvent} sooner than the monitor would. Thread-safe. */
  public void wakeUp() {
    waits.interruptWait();
  }

  private void handleTrap(int threadId, Trap trap) {
    int signal = trap.getDequeuedSignal();
    if (signal != 0) {
      var thread =
          new TaskThread(
              ThreadStatus.readStatus(table, threadId, threadId).getNumber("Tgid"), threadId);
      if (hasChangedCall(thread, signal)) {
        tracees.adoptThread(thread);
        return;
      }
      if (isEnabled() && isFatal(thread, trap)) {
        catchSignal(thread, trap);
        return;
      }
    }
    ptrace.consumeTrap(threadId);
    if (trap.isProcessEvent()) {
      handleProcessEvent(threadId, trap);
    }
    if (trap.isGroupStop() && isEnabled()) {
      ptrace.keepInGroupStop(threadId);
    } else {
      continueThread(threadId, signal);
    }
  }

  private void handleProcessEvent(int threadId, Trap trap) {
    if (trap.isExec()) {
      hooks.afterWatchedExec(threadId);
    }
  }

  private void continueThread(int threadId, int signal) {
    if (isEnabled()) {
      ptrace.continueThread(threadId, signal);
    } else {
      ptrace.tryDetach(threadId, signal);
    }
  }

  private void catchSignal(TaskThread thread, Trap trap) {
    ptrace.consumeTrap(thread.threadId());
    Optional<Registers> registers = readRegisters(thread);
    if (registers.isEmpty() && Ptrace.supportsRegisters()) {
      // Another thread's signal has killed the process.
      return;
    }
    var signal =
        new FatalSignal(
            thread,
            trap.signal(),
            registers.map(Registers::getInstructionPointer).orElse(0L),
            ThreadStatus.readStatus(table, thread.pid(), thread.pid()).getField("Name"));
    caughtSignals.put(signal, trap);
    listener.orElseThrow().accept(signal);
  }

  private void deferSignal(TaskThread thread, Trap trap) {
    // The kernel's own signals have a positive code.
    if (trap.code() <= 0 || !FAULT_SIGNALS.contains(trap.signal())) {
      deferredSignals.put(thread, trap.signal());
    }
    ptrace.trapAgain(thread.threadId(), 0);
  }

  /** A JVM or a Go program handles its own faults. */
  private boolean isFatal(TaskThread thread, Trap trap) {
    int signal = trap.getDequeuedSignal();
    if (!FatalSignal.NAMES_BY_NUMBER.containsKey(signal)) {
      return false;
    }
    ThreadStatus status = thread.readStatus(table);
    return !status.hasSignal("SigCgt", signal) && !status.hasSignal("SigIgn", signal);
  }

  /** The kernel also wakes a traced thread for a signal that it ignores, such as SIGCHLD. */
  private boolean hasChangedCall(TaskThread thread, int signal) {
    ThreadStatus status = thread.readStatus(table);
    return (status.hasSignal("SigIgn", signal)
            || (Signal.isIgnoredByDefault(signal) && !status.hasSignal("SigCgt", signal)))
        && readRegisters(thread)
            .filter(Registers::isReturningFromCall)
            .filter(
                registers ->
                    registers.getResult() == CallJudge.EINTR
                        || judge.judgeRegisters(thread, registers) instanceof CallOutcome.Shortened)
            .isPresent();
  }

  private Optional<Registers> readRegisters(TaskThread thread) {
    return Ptrace.supportsRegisters() ? ptrace.readRegisters(thread.threadId()) : Optional.empty();
  }
}
