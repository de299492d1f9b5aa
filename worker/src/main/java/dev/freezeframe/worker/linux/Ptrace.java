package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The ptrace requests of one tracer thread, whose exit kills its tracees. A tracee can be killed at
 * any time, so a request that changes it reports no error, and {@link #findExitSignal} finds it.
 */
public final class Ptrace {
  /**
   * Why a tracee has stopped.
   *
   * @param code the {@code si_code} of {@code signal}
   */
  public record Trap(int signal, int code) {
    private static final int SIGTRAP = 5;
    private static final int SYSTEM_CALL_CODE = SIGTRAP | 0x80;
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
      return isSystemCall() || isEventStop() ? 0 : signal;
    }

    private boolean isEventStop() {
      return code >> 8 == PTRACE_EVENT_STOP;
    }
  }

  private static final int PTRACE_GETREGS = 12;
  private static final int PTRACE_SETREGS = 13;
  private static final int PTRACE_DETACH = 17;
  private static final int PTRACE_SYSCALL = 24;
  private static final int PTRACE_GETSIGINFO = 0x4202;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final int PTRACE_INTERRUPT = 0x4207;
  private static final int PTRACE_O_TRACESYSGOOD = 1;
  private static final int PTRACE_O_EXITKILL = 1 << 20;

  private static final int P_PID = 1;
  private static final int WNOHANG = 1;
  private static final int WEXITED = 4;
  private static final int WNOWAIT = 0x1000000;

  /** {@code __WNOTHREAD | __WALL}: any thread that the calling thread traces. */
  private static final int OWN_TRACEES = 0x60000000;

  private static final int EXIT_OPTIONS = WEXITED | WNOHANG | OWN_TRACEES;
  private static final int CLD_EXITED = 1;
  private static final int CLD_DUMPED = 3;
  private static final int SIGNAL_INFO_BYTES = 128;
  private static final int CODE_OFFSET = 8;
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
  public boolean trySeize(int threadId) {
    return sendRequest(PTRACE_SEIZE, threadId, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL);
  }

  /** Makes the tracee trap before it next returns to user mode. */
  public void interruptThread(int threadId) {
    sendRequest(PTRACE_INTERRUPT, threadId, 0);
  }

  /** Delivers {@code signal} unless it is 0, and also traps at each system call. */
  public void resumeThread(int threadId, int signal) {
    sendRequest(PTRACE_SYSCALL, threadId, signal);
  }

  /** Delivers {@code signal} unless it is 0. Returns false if the tracee has been killed. */
  public boolean tryDetach(int threadId, int signal) {
    return sendRequest(PTRACE_DETACH, threadId, signal);
  }

  /** Unlike a wait, this is unaffected by the waits of the worker's other threads. */
  public Optional<Trap> readTrap(int threadId) {
    return sendRequest(PTRACE_GETSIGINFO, threadId, signalInfo.address())
        ? Optional.of(new Trap(signalInfo.get(JAVA_INT, 0), signalInfo.get(JAVA_INT, CODE_OFFSET)))
        : Optional.empty();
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
   * Returns the signal that has ended the tracee, or 0 if it has exited. One that has already been
   * reaped counts as killed.
   */
  public OptionalInt findExitSignal(int threadId) {
    if (SystemCall.WAITID.tryInvoke(P_PID, threadId, signalInfo.address(), EXIT_OPTIONS | WNOWAIT)
        < 0) {
      return OptionalInt.of(Signal.KILL.getNumber());
    }
    int code = signalInfo.get(JAVA_INT, CODE_OFFSET);
    if (code < CLD_EXITED || code > CLD_DUMPED) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(code == CLD_EXITED ? 0 : signalInfo.get(JAVA_INT, STATUS_OFFSET));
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
                .filter(status -> status.parentPid() == ProcessHandle.current().pid())
                .isPresent();
    if (!workerChild) {
      SystemCall.WAITID.tryInvoke(P_PID, threadId, signalInfo.address(), EXIT_OPTIONS);
    }
  }

  private static boolean sendRequest(int request, int threadId, long data) {
    return SystemCall.PTRACE.tryInvoke(request, threadId, 0, data) == 0;
  }
}
