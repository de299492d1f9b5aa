package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Ptrace;
import dev.freezeframe.worker.linux.Ptrace.Trap;
import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * A seized thread, which executes no instruction of its program before it is detached.
 *
 * <p>To complete a shortened call, it executes the same {@code syscall} instruction with the
 * remainder as its arguments. Whenever it is held, its own registers are back in place, with the
 * sum of the counts as the result. So a signal, a debugger or another stop can follow at any time.
 */
public final class Tracee {
  /** What the tracees of one {@link TraceeSet} share. */
  record Context(
      Ptrace ptrace,
      ProcessTable table,
      CallJudge judge,
      SignalWatch watch,
      OpenCompletions completions,
      StopHooks hooks,
      BiConsumer<TaskThread, String> interruptionListener) {
    /** Returns false if the ID of {@code thread} names no tracee. */
    boolean tryInterrupt(TaskThread thread) {
      long startNanos = System.nanoTime();
      boolean interrupted = ptrace.tryInterrupt(thread.threadId());
      if (interrupted) {
        hooks.afterInterrupt(thread, startNanos);
      }
      return interrupted;
    }
  }

  private static final long EAGAIN = -11;
  private static final long EPIPE = -32;
  private static final int CLD_STOPPED = 5;
  private static final int CLD_CONTINUED = 6;

  /** The code of a deferred SIGCHLD that was sent again when the thread was left to a debugger. */
  private static final int SI_TKILL = -6;

  private sealed interface State {}

  /** It traps once it has a CPU and its call has returned. */
  private record Interrupting() implements State {}

  /** It is where the kernel delivers signals. */
  private record Held(Trap trap) implements State {}

  /** It executes the remainder of a call, and has {@code entered} it after the first trap. */
  private record Completing(String callName, Registers original, boolean entered)
      implements State {}

  /** It has been detached, or has exited. */
  private record Released() implements State {}

  private final TaskThread thread;
  private final int threadId;
  private final Context context;
  private final Ptrace ptrace;
  private State state = new Interrupting();

  /** The last thaw after which the thread was resumed. A trap from before a thaw is outdated. */
  private long resumedThawCount = -1;

  /** Whether the remainder has shown that the call would have ended here in any case. */
  private boolean transferEnded;

  private Optional<String> unfinishedCallName = Optional.empty();

  /** Whether a SIGCHLD has been withheld. It can also stand for the exit of another child. */
  private boolean childSignalDeferred;

  /** Whether the call of the current trap has been judged, and needs no completion. */
  private boolean resolved;

  /** {@code thread} must have been seized and interrupted. */
  Tracee(TaskThread thread, Context context) {
    this.thread = thread;
    this.context = context;
    threadId = thread.threadId();
    ptrace = context.ptrace();
  }

  public TaskThread getThread() {
    return thread;
  }

  /** Returns whether the thread is in a ptrace stop. */
  public boolean isHeld() {
    return state instanceof Held;
  }

  public boolean isCompleting() {
    return state instanceof Completing;
  }

  public boolean isReleased() {
    return state instanceof Released;
  }

  /** Returns whether a stop signal was in effect when the thread trapped. */
  public boolean isInGroupStop() {
    return state instanceof Held(Trap trap) && trap.isGroupStop();
  }

  /** Returns whether that signal was SIGTSTP, SIGTTIN or SIGTTOU. */
  public boolean isSuspendedByJobControl() {
    return state instanceof Held(Trap trap)
        && trap.isGroupStop()
        && trap.signal() != Signal.STOP.getNumber();
  }

  /** Returns the reason for which a held thread has stopped. */
  public Optional<Trap> findTrap() {
    return state instanceof Held(Trap trap) ? Optional.of(trap) : Optional.empty();
  }

  /**
   * Makes a thread that is not held trap, and returns whether its ID still names a tracee. This
   * ends the remainder of a call early.
   */
  public boolean interrupt() {
    return !isReleased() && (isHeld() || context.tryInterrupt(thread));
  }

  /** Applies the thread's wait status, and returns whether its state has changed. */
  boolean handleEvent(Optional<Ptrace.Event> event) {
    if (isHeld() && event.orElse(null) instanceof Trap trap) {
      // An injected call can have let a pending SIGSTOP take effect.
      state = new Held(trap);
      return false;
    }
    if (event.isEmpty()) {
      boolean wasHeld = isHeld();
      if (wasHeld) {
        // It has been killed, or its ID has passed to a thread that has called exec.
        state = new Interrupting();
        interrupt();
      }
      return wasHeld;
    }
    switch (event.get()) {
      case Trap trap -> handleTrap(trap);
      case Ptrace.Exit(int signal) -> handleExit(signal);
      case Ptrace.Vanished() -> handleExit(Signal.KILL.getNumber());
    }
    return true;
  }

  /**
   * No other tracer could attach during the completion. One that tries, such as a leak checker or a
   * script's debugger, usually does so just before the thread is ended. SIGPIPE is the call's own
   * result, and SIGKILL is how the worker ends a task.
   */
  private void handleExit(int signal) {
    if (signal != Signal.KILL.getNumber() && signal != Signal.PIPE.getNumber()) {
      unfinishedCallName.ifPresent(this::reportInterruption);
    }
    ptrace.reapThread(thread.pid(), threadId);
    context.completions().closeCompletion(thread);
    state = new Released();
  }

  private void handleTrap(Trap trap) {
    resolved = false;
    if (!(state instanceof Completing(String callName, Registers original, boolean entered))) {
      holdAt(trap);
      if (isHeld()) {
        context.hooks().afterTrap(thread);
      }
    } else if (!trap.isSystemCall()) {
      ptrace.writeRegisters(threadId, original);
      holdAt(trap);
    } else if (!entered) {
      state = new Completing(callName, original, /* entered= */ true);
      ptrace.resumeThread(threadId, 0);
    } else {
      long result = ptrace.readRegisters(threadId).map(Registers::getResult).orElse(0L);
      ptrace.writeRegisters(
          threadId, original.withResult(original.getResult() + Math.max(result, 0)));
      transferEnded = result <= 0 && result != CallJudge.EINTR && !CallJudge.isRestartCode(result);
      // A socket reports some errors only once, and the program has now missed this one.
      if (transferEnded && result != 0 && result != EAGAIN && result != EPIPE) {
        reportInterruption(callName);
      }
      trapAgain(0);
    }
  }

  private void holdAt(Trap trap) {
    state = context.watch().tryHandleTrap(thread, trap) ? new Interrupting() : new Held(trap);
  }

  /** Returns the registers of a held thread. */
  public Optional<Registers> readRegisters() {
    return isHeld() && Ptrace.supportsRegisters()
        ? ptrace.readRegisters(threadId)
        : Optional.empty();
  }

  /** The thread must be held. */
  public void writeRegisters(Registers registers) {
    resolved = false;
    ptrace.writeRegisters(threadId, registers);
  }

  /** Returns whether the thread is held in a call that the stop has ended early. */
  public boolean hasShortenedCall() {
    return isHeld() && !resolved && findOutcome() instanceof CallOutcome.Shortened;
  }

  /** Judges the call of a held thread, and changes nothing. */
  CallOutcome findOutcome() {
    if (!Ptrace.supportsRegisters()) {
      return context.judge().judgeUntracedThread(thread);
    }
    return readRegisters()
        .filter(_ -> !transferEnded)
        .map(registers -> context.judge().judgeRegisters(thread, registers))
        .orElse(CallOutcome.UNAFFECTED);
  }

  /** Restarts or reports the call of a held thread, or else returns it if it needs completion. */
  Optional<CallOutcome.Shortened> resolveCall() {
    if (resolved) {
      return Optional.empty();
    }
    switch (findOutcome()) {
      case CallOutcome.Unaffected() -> {}
      case CallOutcome.Restartable() ->
          readRegisters()
              .map(registers -> registers.withResult(CallJudge.ERESTARTNOHAND))
              .ifPresent(registers -> ptrace.writeRegisters(threadId, registers));
      case CallOutcome.Interrupted(String callName) -> reportInterruption(callName);
      case CallOutcome.Shortened shortened -> {
        if (!mayDivertSignal()) {
          context.completions().openCompletion(thread, shortened.callName(), context.table());
          return Optional.of(shortened);
        }
        reportInterruption(shortened.callName());
      }
    }
    resolved = true;
    return Optional.empty();
  }

  /**
   * The kernel queues an ignored signal if its target thread is traced. While that thread is
   * trapped it wakes another, whose call nobody examines. The main thread is the target of every
   * signal to the process, and the parent thread of a child that of its SIGCHLD.
   */
  private boolean mayDivertSignal() {
    ProcessTable table = context.table();
    ThreadStatus status = thread.readStatus(table);
    return status.getNumber("Threads") > 1
        && (threadId == thread.pid()
            || (!status.hasSignal("SigCgt", Signal.CHILD.getNumber())
                && !table.readText(thread.pid(), "task/" + threadId + "/children").isBlank()));
  }

  /** Lets a held thread continue after the thaw with the number {@code thawCount}. */
  void resume(long thawCount) {
    if (state instanceof Interrupting) {
      interrupt();
    }
    if (!(state instanceof Held(Trap trap))) {
      return;
    }
    context.hooks().beforeDetach(this);
    Optional<CallOutcome.Shortened> call = resolveCall();
    Optional<Registers> original = call.flatMap(_ -> readRegisters());
    int signal = trap.getDequeuedSignal();
    unfinishedCallName = call.map(CallOutcome.Shortened::callName);
    if (call.isEmpty() || original.isEmpty()) {
      release();
    } else if (reportsStopOfChild(trap)) {
      childSignalDeferred = true;
      trapAgain(0);
    } else if (signal != 0 && thread.readStatus(context.table()).hasSignal("SigCgt", signal)) {
      // The handler ends the call, as it would have without the stop unless that has sent its
      // signal.
      if (signal == Signal.CONTINUE.getNumber()) {
        reportInterruption(call.get().callName());
      }
      release();
    } else if (signal != 0 || resumedThawCount != thawCount) {
      if (signal != 0 && signal != Signal.PIPE.getNumber() && threadId != thread.pid()) {
        // The kernel can have diverted another ignored signal, to a thread that may have exited.
        reportInterruption(call.get().callName());
      }
      resumedThawCount = thawCount;
      trapAgain(signal);
    } else if (trap.isGroupStop()) {
      // The task has stopped the process itself.
      release();
    } else {
      state = new Completing(call.get().callName(), original.get(), /* entered= */ false);
      ptrace.writeRegisters(threadId, call.get().remainder());
      ptrace.resumeThread(threadId, 0);
    }
  }

  /** Lets a held thread execute, under the {@link SignalWatch} if that is enabled. */
  private void release() {
    context.watch().sendDeferredSignal(thread);
    release(/* mayWatch= */ true);
  }

  /** Leaves a held thread without a tracer. */
  public void detach() {
    release(/* mayWatch= */ false);
  }

  private void release(boolean mayWatch) {
    if (state instanceof Held(Trap trap)) {
      detachFrom(trap, mayWatch);
      context.completions().closeCompletion(thread);
    }
  }

  private void detachFrom(Trap trap, boolean mayWatch) {
    if (childSignalDeferred) {
      Signal.CHILD.sendToThread(thread.pid(), threadId);
    }
    state =
        (mayWatch && context.watch().tryAdoptThread(threadId, trap.getDequeuedSignal()))
                || ptrace.tryDetach(threadId, trap.getDequeuedSignal())
            ? new Released()
            : new Interrupting();
  }

  /** Lets a held thread receive {@code signal} unless it is 0, and trap before it executes. */
  public void trapAgain(int signal) {
    ptrace.tryInterrupt(threadId);
    state = new Interrupting();
    ptrace.resumeThread(threadId, signal);
  }

  private static boolean reportsStopOfChild(Trap trap) {
    return trap.getDequeuedSignal() == Signal.CHILD.getNumber()
        && (trap.code() == CLD_STOPPED || trap.code() == CLD_CONTINUED || trap.code() == SI_TKILL);
  }

  private void reportInterruption(String callName) {
    context.interruptionListener().accept(thread, callName);
  }
}
