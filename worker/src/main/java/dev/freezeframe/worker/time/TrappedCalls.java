package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.Ptrace;
import dev.freezeframe.worker.linux.SeccompCall;
import dev.freezeframe.worker.linux.SeizedThread;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Answers the {@link TimeCall}s of a task whose virtual time is active. A listener can change
 * neither arguments nor results, so the caller is traced for the length of one call. Between calls,
 * the task's own debuggers and leak checkers can attach. Thread-safe.
 */
final class TrappedCalls {
  private static final long RETRY_INTERVAL_NANOS = 100_000;

  /** For this long a call leaves its thread to a stop that has begun. */
  private static final Duration STOP_PRECEDENCE = Duration.ofMillis(100);

  /** The tracer that has refused an attachment can have detached before its ID is read. */
  private static final int MAX_REFUSAL_COUNT = 10;

  private static final int X32_CALL_BIT = 0x40000000;

  /** On i386: stime, settimeofday, adjtimex, and both forms of clock_settime and clock_adjtime. */
  private static final Set<Integer> I386_CLOCK_SETTERS = Set.of(25, 79, 124, 264, 343, 404, 405);

  private final VdsoImage image;
  private final StatSites statSites;
  private final CallTranslator translator;
  private final Leaks leaks;
  private final Supplier<VirtualTime.Tracer> tracer;
  private final SteppedProcesses steppedProcesses;

  private final RetainedThreads retainedThreads;

  /** For each thread ID, a time that precedes the last interrupt by any tracer of the worker. */
  private final Map<Integer, Long> interruptNanosByThreadId = new ConcurrentHashMap<>();

  private volatile boolean stopping;

  TrappedCalls(
      VdsoImage image,
      VirtualClock clock,
      RetainedThreads retainedThreads,
      SteppedProcesses steppedProcesses,
      Supplier<VirtualTime.Tracer> tracer,
      Leaks leaks) {
    this.tracer = tracer;
    this.steppedProcesses = steppedProcesses;
    this.retainedThreads = retainedThreads;
    this.image = image;
    this.leaks = leaks;
    statSites = new StatSites(image);
    translator = new CallTranslator(image, clock, statSites);
  }

  void setStopping(boolean isStopping) {
    stopping = isStopping;
    interruptNanosByThreadId.clear();
  }

  /** A tracer has to repeat its interrupt until the thread has trapped. */
  void recordInterrupt(int threadId, long startNanos) {
    interruptNanosByThreadId.put(threadId, startNanos);
  }

  /** Returns whether {@code call} needs no {@link #handleCall}. Does not block. */
  boolean canContinue(SeccompCall call) {
    return !isForeignCall(call)
        && TimeCall.findCall(call.getNumber())
            .map(
                kind ->
                    kind.createsTimerOrSocket()
                        || (kind.returnsFileTimes() && StatSites.isConvertedByStub(call)))
            .orElse(true);
  }

  private static boolean isForeignCall(SeccompCall call) {
    return !call.hasNativeArchitecture() || (call.getNumber() & X32_CALL_BIT) != 0;
  }

  /** Blocks until the call has been answered. The calling thread must have no children. */
  void handleCall(SeccompCall call) {
    int threadId = call.getThreadId();
    if (isForeignCall(call)) {
      leaks.reportLeak(threadId, "makes 32-bit system calls");
      boolean refuses =
          call.hasNativeArchitecture() || I386_CLOCK_SETTERS.contains(call.getNumber());
      var _ = refuses ? call.failCall(CallResults.ENOSYS) : call.continueCall();
      return;
    }
    try {
      Optional<TimeCall> kind = TimeCall.findCall(call.getNumber());
      if (kind.isEmpty() || !tryAnswerCall(kind.get(), call)) {
        call.continueCall();
      }
    } catch (IOException e) {
      if (call.isPending()) {
        leaks.reportFailure(threadId, e);
        call.continueCall();
      }
    }
  }

  /** Returns false if the call has to execute unchanged. */
  private boolean tryAnswerCall(TimeCall kind, SeccompCall call) throws IOException {
    int threadId = call.getThreadId();
    switch (kind) {
      case CLOCK_SETTIME, SETTIMEOFDAY, ADJTIMEX, CLOCK_ADJTIME -> {
        call.failCall(CallResults.EPERM);
        leaks.reportPossibleFailure(threadId, "was refused " + kind.getName());
        return true;
      }
      // The deadlines in a ring cannot be translated. Event loops fall back to ordinary calls.
      case IO_URING_SETUP -> {
        leaks.reportPossibleFailure(threadId, "was refused an io_uring");
        call.failCall(CallResults.ENOSYS);
        return true;
      }
      case CONNECT -> {
        if (OutsidePeers.isRemoteAddress(threadId, call.getArgument(1))) {
          leaks.reportPossibleFailure(threadId, "connected to a machine whose clock did not stop");
        }
        return false;
      }
      case SECCOMP -> {
        if (TimeCall.requestsListener(call)) {
          leaks.reportLeak(threadId, "installs a seccomp listener, of which it can have only one");
        }
        return false;
      }
      default -> {}
    }
    if (hasUntranslatableDeadline(kind, call)) {
      leaks.reportLeak(threadId, "passes a deadline to " + kind.getName());
      return false;
    }
    if (steppedProcesses.isExemptCall(kind, threadId) || !needsTranslation(kind, call)) {
      return false;
    }
    Optional<SeizedThread> thread = seizeCaller(kind, call);
    if (thread.isPresent()) {
      try {
        // An exec in another thread kills a main thread, and takes over its ID.
        if (call.isPending()) {
          if (kind.accessesFiles()) {
            retainedThreads.beginTranslation(threadId);
          }
          translator.translateCall(kind, call, thread.get());
        } else {
          waitForSuccessor(thread.get());
        }
      } catch (IOException e) {
        if (call.isPending() || thread.get().isHeld()) {
          leaks.reportFailure(thread.get().getThreadId(), e);
        }
      } finally {
        // The thread cannot stop, as its release requires, while it waits for an answer.
        call.continueCall();
        retainedThreads.releaseThread(threadId, thread.get(), image);
      }
    }
    return true;
  }

  void patchNewProgram(SeizedThread thread) throws IOException {
    translator.patchNewProgram(thread);
  }

  /** Runs on the task's tracer thread, and returns false unless that traces the caller. */
  private boolean tryTranslateWatchedCall(TimeCall kind, SeccompCall call) {
    int threadId = call.getThreadId();
    try {
      ThreadStatus status = TaskAccess.readStatus(threadId);
      if (status.getNumber("TracerPid") != SeizedThread.getTracerId()) {
        return false;
      }
      // The tracer gets an event after an exec, and then calls patchNewProgram.
      if (kind != TimeCall.EXECVE && kind != TimeCall.EXECVEAT && call.isPending()) {
        boolean leadsOtherThreads =
            status.getNumber("Tgid") == threadId && status.getNumber("Threads") > 1;
        Optional<SeizedThread> thread =
            SeizedThread.tryInterruptTracee(threadId, leadsOtherThreads);
        if (thread.isPresent()) {
          translateWatchedCall(kind, call, thread.get());
        }
      }
    } catch (IOException e) {
      leaks.reportFailure(threadId, e);
    }
    call.continueCall();
    return true;
  }

  private void translateWatchedCall(TimeCall kind, SeccompCall call, SeizedThread thread)
      throws IOException {
    try {
      translator.translateCall(kind, call, thread);
    } catch (IOException e) {
      if (thread.isReplaced()) {
        // The watch no longer gets this event.
        patchNewProgram(SeizedThread.borrowThread(thread.getThreadId(), false));
      } else if (call.isPending() || thread.isHeld()) {
        throw e;
      }
    } finally {
      // The watch continues the thread at that trap.
      new Ptrace().trapAgain(thread.getThreadId(), 0);
    }
  }

  /** The successor can be waiting in a call of its own, which has to be aborted for it to stop. */
  private void waitForSuccessor(SeizedThread thread) throws IOException {
    while (!thread.hasEvent()) {
      long startNanos = System.nanoTime();
      if (thread.tryRepeatInterrupt()) {
        recordInterrupt(thread.getThreadId(), startNanos);
      }
      LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
    }
    thread.waitForStop();
  }

  private static boolean hasUntranslatableDeadline(TimeCall kind, SeccompCall call) {
    return switch (kind) {
      case FUTEX_WAITV, FUTEX_WAIT, MQ_TIMEDSEND, MQ_TIMEDRECEIVE -> true;
      case FUTEX ->
          (call.getArgument(1) & TimeCall.FUTEX_COMMAND_MASK) != TimeCall.FUTEX_WAIT_BITSET;
      default -> false;
    };
  }

  private boolean needsTranslation(TimeCall kind, SeccompCall call) throws IOException {
    return switch (kind) {
      // Without a usable clock source the vDSO makes this call, and the stub corrects its result.
      case CLOCK_GETTIME ->
          !Vdso.locateVdso(image, call.getThreadId()).containsAddress(call.getInstructionPointer());
      case CLOCK_NANOSLEEP -> {
        if (TaskAccess.hasOwnTimeNamespace(call.getThreadId())) {
          throw new IOException("it has a time namespace of its own");
        }
        yield VirtualClock.isVirtual((int) call.getArgument(0));
      }
      case PTRACE -> false;
      default -> true;
    };
  }

  /**
   * Returns nothing if the call has been answered, by its translation or so that it repeats after a
   * stop.
   */
  private Optional<SeizedThread> seizeCaller(TimeCall kind, SeccompCall call) throws IOException {
    int threadId = call.getThreadId();
    long startNanos = System.nanoTime();
    int refusalCount = 0;
    while (!wasInterruptedAfter(threadId, startNanos)) {
      if (!stopping || System.nanoTime() - startNanos > STOP_PRECEDENCE.toNanos()) {
        Optional<SeizedThread> thread = SeizedThread.tryInterrupt(threadId);
        if (thread.isPresent()) {
          return thread;
        }
        if (tracer
            .get()
            .tryRunForWatchedThread(threadId, () -> tryTranslateWatchedCall(kind, call))) {
          return Optional.empty();
        }
        ThreadStatus status = TaskAccess.readStatus(threadId);
        int tracerId = status.getNumber("TracerPid");
        if (status.hasExited()
            || (!TaskAccess.isWorkerThread(tracerId) && ++refusalCount > MAX_REFUSAL_COUNT)) {
          throw new IOException(tracerId == 0 ? "it may not be traced" : "it has a tracer");
        }
      }
      LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
    }
    call.failCall(CallResults.ERESTARTNOINTR);
    return Optional.empty();
  }

  /**
   * Without a pending interrupt, the thread would see the kernel's restart code as an error. An
   * interrupt after {@code pendingNanos}, when the call was waiting, has reached the caller and is
   * still pending, or else the call has ended and its answer has no effect.
   */
  private boolean wasInterruptedAfter(int threadId, long pendingNanos) {
    return interruptNanosByThreadId.getOrDefault(threadId, pendingNanos) - pendingNanos > 0;
  }
}
