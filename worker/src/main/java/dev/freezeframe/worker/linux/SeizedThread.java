package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;

/**
 * Makes a thread that the calling thread has seized execute system calls. The methods block until
 * the thread has had a CPU, and fail with {@code ESRCH} once it has been killed.
 */
public final class SeizedThread {
  /** Why the thread has stopped. */
  public enum Stop {
    /** After an interrupt, or in a group stop. The kernel restarts a call from here. */
    EVENT,
    SYSTEM_CALL,
    /** In a new program. */
    EXEC,
    /** Before the delivery of a signal. */
    SIGNAL
  }

  /** A queued {@code siginfo_t}. {@code timerId} is valid only for the code {@code SI_TIMER}. */
  public record PendingSignal(int number, int code, int timerId) {}

  private static final int PTRACE_POKEDATA = 5;
  private static final int PTRACE_CONT = 7;
  private static final int PTRACE_SINGLESTEP = 9;
  private static final int PTRACE_GETREGS = 12;
  private static final int PTRACE_SETREGS = 13;
  private static final int PTRACE_DETACH = 17;
  private static final int PTRACE_SYSCALL = 24;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final int PTRACE_INTERRUPT = 0x4207;
  private static final int PTRACE_PEEKSIGINFO = 0x4209;
  private static final int PTRACE_GETSIGMASK = 0x420a;
  private static final int PTRACE_SETSIGMASK = 0x420b;
  private static final int PTRACE_GET_RSEQ_CONFIGURATION = 0x420f;

  /** {@code PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL}. */
  private static final int SEIZE_OPTIONS = 1 | 1 << 4 | 1 << 20;

  private static final int PTRACE_EVENT_EXEC = 4;
  private static final int SIGTRAP = 5;
  private static final int SYSTEM_CALL_STATUS = SIGTRAP | 0x80;

  /** The kernel would reset the handler of a blocked SIGTRAP at a single step. */
  private static final long STEP_SIGNAL_MASK = ~(1L << (SIGTRAP - 1));

  private static final int P_ALL = 0;
  private static final int P_PID = 1;
  private static final int WNOHANG = 1;
  private static final int WSTOPPED = 2;
  private static final int WEXITED = 4;
  private static final int WCONTINUED = 8;
  private static final int WNOWAIT = 0x1000000;

  /** {@code __WNOTHREAD | __WALL}. */
  private static final int OWN_TRACEES = 0x60000000;

  private static final int CLD_TRAPPED = 4;
  private static final int CLD_CONTINUED = 6;
  private static final int CODE_OFFSET = 8;
  private static final int PID_OFFSET = 16;
  private static final int TIMER_ID_OFFSET = 16;
  private static final int STATUS_OFFSET = 24;

  private static final int MAX_YIELD_COUNT = 200;
  private static final long POLL_INTERVAL_NANOS = 100_000;

  /** Holds the registers, a {@code siginfo_t} or a signal mask. */
  private static final ThreadLocal<MemorySegment> BUFFER =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, Registers.COUNT));

  private enum WaitMode {
    /** The caller has no other tracee, so the wait follows an exec that changes the thread's ID. */
    ANY_TRACEE,
    BLOCKING,
    /** The exit of a main thread is reported only after the caller has reaped the other threads. */
    POLLING,
    /** Like {@link #POLLING}, for a caller whose other tracees execute, and so can exit. */
    REAPING
  }

  private final MemorySegment buffer = BUFFER.get();
  private boolean isReplaced;
  private final WaitMode waitMode;
  private int threadId;

  /** The status of the last stop, which is the signal of a {@link Stop#SIGNAL}. */
  private int stopStatus;

  private SeizedThread(int threadId, WaitMode waitMode) {
    this.threadId = threadId;
    this.waitMode = waitMode;
  }

  /**
   * Seizes and interrupts a thread, unless it has exited, has a tracer or may not be traced. The
   * calling thread must have no children and no other tracee, and must call {@link #release}.
   */
  public static Optional<SeizedThread> tryInterrupt(int threadId) {
    if (SystemCall.PTRACE.tryInvokeFast(PTRACE_SEIZE, threadId, 0, SEIZE_OPTIONS, 0) < 0) {
      return Optional.empty();
    }
    SystemCall.PTRACE.tryInvokeFast(PTRACE_INTERRUPT, threadId, 0, 0, 0);
    return Optional.of(new SeizedThread(threadId, WaitMode.ANY_TRACEE));
  }

  /**
   * Borrows a thread that the caller holds in a {@link Stop#EVENT}. The caller reaps it.
   *
   * @param leadsOtherThreads whether it is the main thread of a process that has further ones
   */
  public static SeizedThread borrowThread(int threadId, boolean leadsOtherThreads) {
    return new SeizedThread(threadId, leadsOtherThreads ? WaitMode.POLLING : WaitMode.BLOCKING);
  }

  /**
   * Interrupts a running tracee of the calling thread, unless it is none. The caller continues it.
   */
  public static Optional<SeizedThread> tryInterruptTracee(int threadId, boolean leadsOtherThreads) {
    var thread =
        new SeizedThread(threadId, leadsOtherThreads ? WaitMode.REAPING : WaitMode.BLOCKING);
    return Optional.of(thread).filter(SeizedThread::tryRepeatInterrupt);
  }

  /**
   * Returns whether another thread's exec has taken over the ID of a {@link #tryInterruptTracee}.
   * That thread is then held at its exec.
   */
  public boolean isReplaced() {
    return isReplaced;
  }

  public int getThreadId() {
    return threadId;
  }

  /** Returns the ID that {@code TracerPid} shows for the tracees of the calling thread. */
  public static int getTracerId() {
    return (int) SystemCall.GETTID.tryInvokeFast(0, 0, 0, 0, 0);
  }

  /** Returns false if the thread's ID no longer names a tracee of the calling thread. */
  public boolean tryRepeatInterrupt() {
    return SystemCall.PTRACE.tryInvokeFast(PTRACE_INTERRUPT, threadId, 0, 0, 0) == 0;
  }

  /** Returns whether {@link #waitForStop} would return at once. */
  public boolean hasEvent() throws ErrnoException {
    return tryWait(WSTOPPED | WEXITED | WNOWAIT | WNOHANG);
  }

  /**
   * Returns whether the parent of the thread's process has yet to wait for its continuation. The
   * thread is in a {@link Stop#EVENT} before and after.
   */
  public boolean hasContinuationEvent() throws ErrnoException {
    // The status of the trap would hide it.
    tryWait(WSTOPPED | WNOHANG);
    boolean found =
        tryWait(WCONTINUED | WNOHANG | WNOWAIT)
            && buffer.get(JAVA_INT, CODE_OFFSET) == CLD_CONTINUED;
    trapAgain();
    return found;
  }

  /** Returns false if the thread has been killed since its last stop. */
  public boolean isHeld() {
    return SystemCall.PTRACE.tryInvokeFast(PTRACE_GETREGS, threadId, 0, buffer.address(), 0) == 0;
  }

  public Registers readRegisters() throws ErrnoException {
    sendRequest(PTRACE_GETREGS, 0, buffer.address());
    return new Registers(buffer.toArray(JAVA_LONG));
  }

  public void writeRegisters(Registers registers) throws ErrnoException {
    MemorySegment.copy(registers.getValues(), 0, buffer, JAVA_LONG, 0, Registers.COUNT);
    sendRequest(PTRACE_SETREGS, 0, buffer.address());
  }

  /** Also writes to read-only memory, of which the process then has a private copy. */
  public void writeWords(long address, long... words) throws ErrnoException {
    for (int index = 0; index < words.length; index++) {
      sendRequest(PTRACE_POKEDATA, address + (long) index * Long.BYTES, words[index]);
    }
  }

  /** Returns the {@code si_code} of {@code signal} if it is pending for the whole process. */
  public Optional<Integer> findPendingSignalCode(Signal signal) throws ErrnoException {
    return listPendingSignals(/* isShared= */ true).stream()
        .filter(pending -> pending.number() == signal.getNumber())
        .findFirst()
        .map(PendingSignal::code);
  }

  /** Lists the queue of the whole process if {@code isShared}, and otherwise the thread's own. */
  public List<PendingSignal> listPendingSignals(boolean isShared) throws ErrnoException {
    List<PendingSignal> signals = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      // A struct ptrace_peeksiginfo_args for one entry.
      MemorySegment request =
          arena.allocateFrom(JAVA_LONG, 0, 1L << Integer.SIZE | (isShared ? 1 : 0));
      while (SystemCall.PTRACE.invoke(
              PTRACE_PEEKSIGINFO, threadId, request.address(), buffer.address())
          > 0) {
        signals.add(
            new PendingSignal(
                buffer.get(JAVA_INT, 0),
                buffer.get(JAVA_INT, CODE_OFFSET),
                buffer.get(JAVA_INT, TIMER_ID_OFFSET)));
        request.set(JAVA_LONG, 0, signals.size());
      }
    }
    return signals;
  }

  /** Returns the address of the thread's {@code struct rseq}, or 0 if it has registered none. */
  public long readRseqAddress() throws ErrnoException {
    sendRequest(PTRACE_GET_RSEQ_CONFIGURATION, Long.BYTES, buffer.address());
    return buffer.get(JAVA_LONG, 0);
  }

  @SuppressWarnings("ThreadPriorityCheck") // The tracee can be waiting for this CPU.
  public Stop waitForStop() throws ErrnoException {
    int options =
        WSTOPPED
            | WEXITED
            | WNOWAIT
            | (waitMode == WaitMode.POLLING || waitMode == WaitMode.REAPING ? WNOHANG : 0);
    for (int pollCount = 0; !tryWait(options); pollCount++) {
      if (pollCount < MAX_YIELD_COUNT) {
        Thread.yield();
      } else {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        if (waitMode == WaitMode.REAPING) {
          reapOtherThreads();
        }
      }
    }
    threadId = buffer.get(JAVA_INT, PID_OFFSET);
    if (buffer.get(JAVA_INT, CODE_OFFSET) != CLD_TRAPPED) {
      throw new ErrnoException("thread " + threadId, ErrnoException.ESRCH);
    }
    stopStatus = buffer.get(JAVA_INT, STATUS_OFFSET);
    if (stopStatus >> Byte.SIZE == PTRACE_EVENT_EXEC) {
      // After a change of the thread's ID, the kernel refuses requests until this is consumed.
      tryWait(WSTOPPED | WNOHANG);
      if (waitMode == WaitMode.REAPING) {
        isReplaced = true;
        throw new ErrnoException("thread " + threadId, ErrnoException.ESRCH);
      }
    }
    return switch (stopStatus >> Byte.SIZE) {
      case 0 -> stopStatus == SYSTEM_CALL_STATUS ? Stop.SYSTEM_CALL : Stop.SIGNAL;
      case PTRACE_EVENT_EXEC -> Stop.EXEC;
      default -> Stop.EVENT;
    };
  }

  /**
   * Executes the {@code syscall} instruction at the instruction pointer of {@code call}, past any
   * {@link SeccompFilter}, and returns the result. The caller restores the registers.
   *
   * @param interrupts whether a call that would block returns at once, as it does for a signal
   */
  public long executeCall(Registers call, boolean interrupts) throws IOException {
    long signalMask = blockSignals(-1L);
    try {
      writeRegisters(
          call.withArgument(
              5, SeccompFilter.BYPASS_COOKIE | Integer.toUnsignedLong((int) call.getArgument(5))));
      resumeUntil(PTRACE_SYSCALL, SYSTEM_CALL_STATUS);
      if (interrupts) {
        sendRequest(PTRACE_INTERRUPT, 0, 0);
      }
      resumeUntil(PTRACE_SYSCALL, SYSTEM_CALL_STATUS);
      return readRegisters().getResult();
    } finally {
      writeSignalMask(signalMask);
    }
  }

  /** Executes single instructions while their address matches {@code addressFilter}. */
  public void stepWhile(LongPredicate addressFilter, int maxStepCount) throws IOException {
    long signalMask = blockSignals(STEP_SIGNAL_MASK);
    try {
      for (int count = 0; addressFilter.test(readRegisters().getInstructionPointer()); count++) {
        if (count == maxStepCount) {
          throw new IOException("thread %d needs over %d steps".formatted(threadId, count));
        }
        resumeUntil(PTRACE_SINGLESTEP, SIGTRAP);
      }
    } finally {
      writeSignalMask(signalMask);
    }
  }

  /** Moves the thread to a {@link Stop#EVENT}, in which it executes no instruction. */
  public void trapAgain() throws ErrnoException {
    int signal = 0;
    do {
      sendRequest(PTRACE_INTERRUPT, 0, 0);
      sendRequest(PTRACE_CONT, 0, signal);
      signal = waitForStop() == Stop.SIGNAL ? stopStatus : 0;
    } while (signal != 0);
  }

  /** Detaches from a thread of {@link #tryInterrupt}, or passes it to its parent if it has died. */
  public void release() {
    while (SystemCall.PTRACE.tryInvokeFast(PTRACE_DETACH, threadId, 0, 0, 0) < 0) {
      try {
        waitForStop();
      } catch (ErrnoException _) {
        int pid = ThreadStatus.readStatus(new ProcessTable(), threadId, threadId).getNumber("Tgid");
        new Ptrace().reapThread(pid, threadId);
        return;
      }
    }
  }

  /** SIGSTOP cannot be blocked, so it is passed on and takes effect after the detachment. */
  private void resumeUntil(int request, int expectedStatus) throws IOException {
    int signal = 0;
    while (true) {
      sendRequest(request, 0, signal);
      Stop stop = waitForStop();
      if (stopStatus == expectedStatus) {
        return;
      }
      signal = stop == Stop.SIGNAL ? stopStatus : 0;
      if (signal != 0 && signal != Signal.STOP.getNumber()) {
        throw new IOException("thread %d has raised signal %d".formatted(threadId, signal));
      }
    }
  }

  /** Returns the previous mask. */
  public long blockSignals(long newMask) throws ErrnoException {
    sendRequest(PTRACE_GETSIGMASK, Long.BYTES, buffer.address());
    long signalMask = buffer.get(JAVA_LONG, 0);
    writeSignalMask(newMask);
    return signalMask;
  }

  public void writeSignalMask(long signalMask) throws ErrnoException {
    buffer.set(JAVA_LONG, 0, signalMask);
    sendRequest(PTRACE_SETSIGMASK, Long.BYTES, buffer.address());
  }

  private void reapOtherThreads() {
    var reaper = new Ptrace();
    ProcessTable.listThreadIds(threadId).stream()
        .filter(id -> id != threadId)
        .forEach(reaper::tryReapExited);
  }

  private boolean tryWait(int options) throws ErrnoException {
    int idType = waitMode == WaitMode.ANY_TRACEE ? P_ALL : P_PID;
    if (SystemCall.WAITID.tryInvokeFast(
            idType, threadId, buffer.address(), options | OWN_TRACEES, 0)
        < 0) {
      throw new ErrnoException("thread " + threadId, ErrnoException.ESRCH);
    }
    return buffer.get(JAVA_INT, PID_OFFSET) != 0;
  }

  private void sendRequest(int request, long address, long data) throws ErrnoException {
    SystemCall.PTRACE.checkResult(
        SystemCall.PTRACE.tryInvokeFast(request, threadId, address, data, 0));
  }
}
