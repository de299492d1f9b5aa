package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * The ptrace requests of one tracer thread, whose exit kills its tracees. A tracee can be killed at
 * any time, so a request that changes it reports no error, and {@link #pollEvent} finds it.
 */
public final class Ptrace {
  /** The wait status of a tracee. */
  public sealed interface Event {}

  /** The tracee has ended and awaits {@link #reapThread}. {@code signal} is 0 after an exit. */
  public record Exit(int signal) implements Event {}

  /** The ID names no tracee: another thread has reaped it, or an exec has changed or taken it. */
  public record Vanished() implements Event {}

  /**
   * Why a tracee has stopped.
   *
   * @param code the {@code si_code} of {@code signal}
   */
  public record Trap(int signal, int code) implements Event {
    private static final int SIGTRAP = 5;
    private static final int SYSTEM_CALL_CODE = SIGTRAP | 0x80;
    private static final int PTRACE_EVENT_FORK = 1;
    private static final int PTRACE_EVENT_EXEC = 4;
    private static final int PTRACE_EVENT_STOP = 128;

    /** Returns whether the tracee enters or leaves a system call. */
    public boolean isSystemCall() {
      return signal == SIGTRAP && code == SYSTEM_CALL_CODE;
    }

    /** Returns whether a stop signal is in effect for the tracee's process. */
    public boolean isGroupStop() {
      return isEventStop() && signal != SIGTRAP;
    }

    /** Returns the signal that the tracee was about to receive, or 0. */
    public int getDequeuedSignal() {
      return isSystemCall() || isEventStop() || isProcessEvent() ? 0 : signal;
    }

    /** Returns whether the tracee is inside a fork, vfork, clone or exec. */
    public boolean isProcessEvent() {
      return signal == SIGTRAP && code >> 8 >= PTRACE_EVENT_FORK && code >> 8 <= PTRACE_EVENT_EXEC;
    }

    public boolean isExec() {
      return isProcessEvent() && code >> 8 == PTRACE_EVENT_EXEC;
    }

    private boolean isEventStop() {
      return code >> 8 == PTRACE_EVENT_STOP;
    }
  }

  /** An event of the tracee {@code threadId}. */
  public record ThreadEvent(int threadId, Event event) {}

  public static final int CALL_NUMBER = SystemCall.PTRACE.getNumber();

  private static final int PTRACE_CONT = 7;
  private static final int PTRACE_GETREGS = 12;
  private static final int PTRACE_SETREGS = 13;
  private static final int PTRACE_DETACH = 17;
  private static final int PTRACE_SYSCALL = 24;
  private static final int PTRACE_SETOPTIONS = 0x4200;
  private static final int PTRACE_GETSIGINFO = 0x4202;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final int PTRACE_INTERRUPT = 0x4207;
  private static final int PTRACE_LISTEN = 0x4208;
  private static final int PTRACE_O_TRACESYSGOOD = 1;
  private static final int PTRACE_O_EXITKILL = 1 << 20;
  private static final int OPTIONS = PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL;

  /**
   * Adds {@code PTRACE_O_TRACEFORK}, {@code TRACEVFORK}, {@code TRACECLONE} and {@code TRACEEXEC}.
   */
  private static final int FOLLOWING_OPTIONS = OPTIONS | 0x1e;

  private static final int P_ALL = 0;
  private static final int P_PID = 1;
  private static final int WNOHANG = 1;
  private static final int WSTOPPED = 2;
  private static final int WEXITED = 4;
  private static final int WNOWAIT = 0x1000000;

  private static final int WNOTHREAD = 0x20000000;
  private static final int WALL = 0x40000000;

  /** A tracer gets traps without asking for them. The status stays in place for the next wait. */
  private static final int EVENT_OPTIONS = WEXITED | WNOWAIT | WALL | WNOTHREAD;

  private static final int CLD_EXITED = 1;
  private static final int CLD_DUMPED = 3;
  private static final int CLD_TRAPPED = 4;
  private static final int SIGNAL_MASK = 0x7f;
  private static final long WORKER_PID = ProcessHandle.current().pid();
  private static final int SIGNAL_INFO_BYTES = 128;
  private static final int CODE_OFFSET = 8;
  private static final int PID_OFFSET = 16;
  private static final int STATUS_OFFSET = 24;

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment registers = arena.allocate(JAVA_LONG, Registers.COUNT);
  private final MemorySegment signalInfo = arena.allocate(SIGNAL_INFO_BYTES, Long.BYTES);

  /** Returns whether {@link Registers} describes this architecture. */
  public static boolean supportsRegisters() {
    return SystemCall.isX86();
  }

  /**
   * Returns false if the thread has exited, has a tracer or may not be traced. Blocks while it is
   * inside exec, and until a thread in a signal stop has had a CPU.
   */
  public boolean trySeize(int threadId, boolean followsChildren) {
    return sendRequest(PTRACE_SEIZE, threadId, followsChildren ? FOLLOWING_OPTIONS : OPTIONS);
  }

  /**
   * Makes the kernel trace what a held tracee starts, and report its {@link Trap#isProcessEvent}s.
   */
  public void followChildren(int threadId) {
    sendRequest(PTRACE_SETOPTIONS, threadId, FOLLOWING_OPTIONS);
  }

  /** Delivers {@code signal} unless it is 0. */
  public void continueThread(int threadId, int signal) {
    sendRequest(PTRACE_CONT, threadId, signal);
  }

  /** Like {@link #continueThread}, but the tracee traps before it returns to user mode. */
  public void trapAgain(int threadId, int signal) {
    tryInterrupt(threadId);
    continueThread(threadId, signal);
  }

  /** The tracee traps again at a SIGCONT or an interrupt. */
  public void keepInGroupStop(int threadId) {
    sendRequest(PTRACE_LISTEN, threadId, 0);
  }

  /** Removes the wait status of a trap, and leaves that of an exit. */
  public void consumeTrap(int threadId) {
    tryWait(threadId, WSTOPPED | WNOHANG | WALL | WNOTHREAD);
  }

  /** Like {@link #waitForEvent}, for all tracees. Returns at once if there is none. */
  public Optional<ThreadEvent> waitForAnyEvent() {
    if (SystemCall.WAITID.tryInvokeOnce(P_ALL, 0, signalInfo.address(), EVENT_OPTIONS, 0) != 0) {
      return Optional.empty();
    }
    int threadId = signalInfo.get(JAVA_INT, PID_OFFSET);
    return decodeEvent(threadId).map(event -> new ThreadEvent(threadId, event));
  }

  public boolean hasTracees() {
    return SystemCall.WAITID.tryInvokeOnce(
            P_ALL, 0, signalInfo.address(), EVENT_OPTIONS | WNOHANG, 0)
        == 0;
  }

  /**
   * Makes the tracee trap before it next returns to user mode. Returns false if {@code threadId} is
   * no tracee of the calling thread.
   */
  public boolean tryInterrupt(int threadId) {
    return sendRequest(PTRACE_INTERRUPT, threadId, 0);
  }

  /** Delivers {@code signal} unless it is 0, and also traps at each system call. */
  public void resumeThread(int threadId, int signal) {
    sendRequest(PTRACE_SYSCALL, threadId, signal);
  }

  /** Delivers {@code signal} unless it is 0. Returns false if the tracee has been killed. */
  public boolean tryDetach(int threadId, int signal) {
    return sendRequest(PTRACE_DETACH, threadId, signal);
  }

  /** Returns the tracee's current status, or nothing if it has neither trapped nor ended. */
  public Optional<Event> pollEvent(int threadId) {
    return tryWait(threadId, EVENT_OPTIONS | WNOHANG)
        ? decodeEvent(threadId)
        : Optional.of(new Vanished());
  }

  /** Like {@link #pollEvent}, but blocks until there is an event or a {@link WaitInterrupter}. */
  public Optional<Event> waitForEvent(int threadId) {
    return tryWait(threadId, EVENT_OPTIONS) ? decodeEvent(threadId) : pollEvent(threadId);
  }

  private boolean tryWait(int threadId, int options) {
    return SystemCall.WAITID.tryInvokeOnce(P_PID, threadId, signalInfo.address(), options, 0) == 0;
  }

  private Optional<Event> decodeEvent(int threadId) {
    int code = signalInfo.get(JAVA_INT, CODE_OFFSET);
    int status = signalInfo.get(JAVA_INT, STATUS_OFFSET);
    if (isExitCode(code)) {
      return Optional.of(new Exit(code == CLD_EXITED ? 0 : status));
    }
    if (code != CLD_TRAPPED) {
      return Optional.empty();
    }
    if (status > SIGNAL_MASK) {
      // The status of a trap that delivers no signal equals its code.
      return Optional.of(new Trap(status & SIGNAL_MASK, status));
    }
    return sendRequest(PTRACE_GETSIGINFO, threadId, signalInfo.address())
        ? Optional.of(new Trap(status, signalInfo.get(JAVA_INT, CODE_OFFSET)))
        : Optional.empty();
  }

  private static boolean isExitCode(int code) {
    return code >= CLD_EXITED && code <= CLD_DUMPED;
  }

  public Optional<Registers> readRegisters(int threadId) {
    return sendRequest(PTRACE_GETREGS, threadId, registers.address())
        ? Optional.of(new Registers(registers.toArray(JAVA_LONG)))
        : Optional.empty();
  }

  public void writeRegisters(int threadId, Registers values) {
    registers.copyFrom(MemorySegment.ofArray(values.getValues()));
    sendRequest(PTRACE_SETREGS, threadId, registers.address());
  }

  /**
   * Reaps a child or tracee of any thread of the worker if it has ended, and returns whether it is
   * gone. A plain wait would also consume the status of a trap.
   */
  public boolean tryReapExited(int threadId) {
    int options = WEXITED | WNOHANG | WALL;
    if (!tryWait(threadId, options | WNOWAIT)) {
      return true;
    }
    boolean exited = isExitCode(signalInfo.get(JAVA_INT, CODE_OFFSET));
    if (exited) {
      tryWait(threadId, options);
    }
    return exited;
  }

  /**
   * Passes a tracee that has ended to its parent. A child of the worker is left to the thread that
   * waits for its status.
   */
  public void reapThread(int pid, int threadId) {
    boolean workerChild =
        threadId == pid
            && new ProcessTable()
                .readStatus(pid)
                .filter(status -> status.parentPid() == WORKER_PID)
                .isPresent();
    if (!workerChild) {
      tryReapExited(threadId);
    }
  }

  private static boolean sendRequest(int request, int threadId, long data) {
    return SystemCall.PTRACE.tryInvokeOnce(request, threadId, 0, data, 0) == 0;
  }
}
