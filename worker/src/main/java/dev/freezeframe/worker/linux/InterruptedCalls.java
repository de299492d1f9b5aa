package dev.freezeframe.worker.linux;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Restarts the system calls that a signal has failed only because they waited for a {@link
 * SeccompListener}.
 *
 * <p>That wait is interruptible until the listener has received the call, so a handler without
 * {@code SA_RESTART} fails a {@code stat} with {@code EINTR}. The program sees the error only after
 * the handler's {@code rt_sigreturn}, which the filter also reports. This class then changes the
 * registers in the signal frame to those of a restarted call. Not thread-safe.
 */
public final class InterruptedCalls {
  private static final int RT_SIGACTION = SeccompFilter.selectNumber(13, 134);
  private static final int RT_SIGRETURN = SeccompFilter.selectNumber(15, 139);

  /** The calls that the filter must report. */
  public static final List<SeccompFilter.Rule> RULES =
      List.of(
          new SeccompFilter.Rule(RT_SIGACTION, 0, List.of()).withPointer(1),
          new SeccompFilter.Rule(RT_SIGRETURN, 0, List.of()));

  private static final long EINTR_RESULT = -4;
  private static final long SIG_IGN = 1;
  private static final long SA_RESTART = 0x10000000;

  // The layout of the kernel's struct sigaction, which starts with the handler.
  private static final int FLAGS_INDEX = 1;
  private static final int RESTORER_INDEX = 2;

  // From the stack pointer of rt_sigreturn to the saved general registers.
  private static final int X86_REGISTERS_OFFSET = 40;
  private static final int AARCH64_REGISTERS_OFFSET = 312;

  // The indexes in struct sigcontext on x86-64.
  private static final int[] X86_ARGUMENT_INDEXES = {8, 9, 12, 2, 0, 1};
  private static final int RAX_INDEX = 13;
  private static final int RCX_INDEX = 14;
  private static final int RIP_INDEX = 16;

  private static final int AARCH64_NUMBER_INDEX = 8;
  private static final int SYSCALL_INSTRUCTION_BYTES = 2;

  /** What can have caused the {@code EINTR} of a call. */
  public enum Cause {
    /** The filter does not report the call, so it has failed as it does without one. */
    CALL,
    /** The filter reports the call, which never blocks by itself. */
    FILTER,
    EITHER
  }

  private record SignalFrame(int threadId, long stackPointer) {}

  /** Knows the filter's other rules. */
  public interface CallClassifier {
    Cause findCause(int number, long[] arguments) throws IOException;
  }

  private final SeccompListener listener;
  private final CallClassifier classifier;

  /**
   * The {@code sa_restorer} of each handler that can fail a call. That address identifies a program
   * and its forks, and is also in the signal frame. AArch64 has none, so all count as 0.
   */
  private final Set<Long> interruptingRestorers = new HashSet<>();

  /**
   * The listener's count of interrupted calls at the last {@code rt_sigreturn} from each frame. A
   * nested handler returns before the one that has failed a call, but from another address.
   */
  private final Map<SignalFrame, Long> interruptionCounts = new HashMap<>();

  private long restartCount;
  private boolean hasForeignArchitecture;
  private boolean mayHaveFailedCall;

  public InterruptedCalls(SeccompListener listener, CallClassifier classifier) {
    this.listener = listener;
    this.classifier = classifier;
  }

  /** Must see each received call. Returns true if only {@link #RULES} have reported it. */
  public boolean inspectCall() {
    if (!listener.hasNativeArchitecture()) {
      hasForeignArchitecture = true;
      return false;
    }
    if (listener.getNumber() == RT_SIGACTION) {
      recordNewHandler();
      return true;
    }
    if (listener.getNumber() != RT_SIGRETURN) {
      return false;
    }
    // Most handlers interrupt no wait for the listener, and then cost no further system call.
    if (listener.getInterruptedCallCount() > restartCount) {
      try {
        inspectSignalFrame();
      } catch (IOException | UncheckedIOException _) {
        mayHaveFailedCall |= listener.isCallPending();
      }
    }
    return true;
  }

  /** Returns whether a call may have failed that could not be restarted. */
  public boolean mayHaveFailedCall() {
    return mayHaveFailedCall
        || (hasForeignArchitecture && listener.getInterruptedCallCount() > restartCount);
  }

  /** Records the kernel's {@code struct sigaction}, also one from before the filter. */
  public void recordHandler(long[] action) {
    if (Long.compareUnsigned(action[0], SIG_IGN) > 0 && (action[FLAGS_INDEX] & SA_RESTART) == 0) {
      interruptingRestorers.add(SystemCall.isX86() ? action[RESTORER_INDEX] : 0);
    }
  }

  private void recordNewHandler() {
    long address = listener.getArgument(1);
    if (address == 0) {
      return;
    }
    try {
      recordHandler(
          ProcessMemory.getThreadInstance()
              .readLongs(listener.getThreadId(), address, RESTORER_INDEX + 1));
    } catch (ErrnoException _) {
      // Either the call fails too, or the signal frames of the process are unreadable as well.
    }
  }

  private void inspectSignalFrame() throws IOException {
    int threadId = listener.getThreadId();
    long interruptionCount = listener.getInterruptedCallCount();
    long stackPointer = readStackPointer();
    Long earlierCount =
        interruptionCounts.put(new SignalFrame(threadId, stackPointer), interruptionCount);
    Cause cause =
        SystemCall.isX86() ? restartX86Call(stackPointer) : classifyAarch64Call(stackPointer);
    mayHaveFailedCall |=
        cause == Cause.EITHER && (earlierCount == null || earlierCount < interruptionCount);
  }

  /** Restarts the call to which the frame returns if the result is {@link Cause#FILTER}. */
  private Cause restartX86Call(long stackPointer) throws IOException {
    int threadId = listener.getThreadId();
    long restorer =
        ProcessMemory.getThreadInstance()
            .readBytes(threadId, stackPointer - Long.BYTES, Long.BYTES)
            .getLong();
    long registersAddress = stackPointer + X86_REGISTERS_OFFSET;
    LongBuffer registers =
        ProcessMemory.getThreadInstance()
            .readBytes(threadId, registersAddress, (RIP_INDEX + 1) * Long.BYTES)
            .asLongBuffer();
    long returnAddress = registers.get(RIP_INDEX);
    // The syscall instruction leaves its return address in rcx.
    if (!interruptingRestorers.contains(restorer)
        || registers.get(RAX_INDEX) != EINTR_RESULT
        || registers.get(RCX_INDEX) != returnAddress) {
      return Cause.CALL;
    }
    long callAddress = returnAddress - SYSCALL_INSTRUCTION_BYTES;
    OptionalInt number =
        decodeNumber(
            ProcessMemory.getThreadInstance()
                .readBytes(threadId, callAddress - Long.BYTES, Long.BYTES));
    if (number.isEmpty()) {
      return Cause.EITHER;
    }
    Cause cause =
        number.getAsInt() == RT_SIGACTION || number.getAsInt() == RT_SIGRETURN
            ? Cause.FILTER
            : classifier.findCause(
                number.getAsInt(),
                Arrays.stream(X86_ARGUMENT_INDEXES).mapToLong(registers::get).toArray());
    if (cause == Cause.CALL) {
      cause = listener.getInterceptor().findInterruptionCause(number.getAsInt());
    }
    if (cause == Cause.FILTER) {
      ProcessMemory.getThreadInstance()
          .writeLong(threadId, registersAddress + RAX_INDEX * Long.BYTES, number.getAsInt());
      ProcessMemory.getThreadInstance()
          .writeLong(threadId, registersAddress + RIP_INDEX * Long.BYTES, callAddress);
      restartCount++;
    }
    return cause;
  }

  /**
   * The result has replaced the call's number in the frame, so this decodes the last instruction in
   * {@code code}, the eight bytes before the {@code syscall}. The wrappers of glibc set the number
   * there, except {@code syscall} and, from version 2.41, the cancellation points.
   */
  static OptionalInt decodeNumber(ByteBuffer code) {
    int constant = code.getInt(4);
    int opcodes = code.getInt(0);
    boolean isCallNumber = constant >= 0 && constant <= SeccompFilter.MAX_KNOWN_NUMBER;
    // b8 is "mov eax, imm32", unless the prefix 41 selects r8d. 48 c7 c0 is "mov rax, imm32".
    if (isCallNumber
        && ((opcodes >>> 24 == 0xb8 && opcodes >>> 16 != 0xb841) || opcodes >>> 8 == 0xc0c748)) {
      return OptionalInt.of(constant);
    }
    // 31 c0 is "xor eax, eax", unless the R or B bit of a REX prefix selects r8.
    int prefix = code.get(5);
    return constant >>> 16 == 0xc031 && (prefix >> 4 != 4 || (prefix & 0b101) == 0)
        ? OptionalInt.of(0)
        : OptionalInt.empty();
  }

  /** The result has replaced the call's first argument, so it cannot be restarted. */
  private Cause classifyAarch64Call(long stackPointer) throws IOException {
    long[] registers = new long[AARCH64_NUMBER_INDEX + 1];
    ProcessMemory.getThreadInstance()
        .readBytes(
            listener.getThreadId(),
            stackPointer + AARCH64_REGISTERS_OFFSET,
            registers.length * Long.BYTES)
        .asLongBuffer()
        .get(registers);
    int number = (int) registers[AARCH64_NUMBER_INDEX];
    return interruptingRestorers.isEmpty()
            || registers[0] != EINTR_RESULT
            || (number != RT_SIGACTION
                && number != RT_SIGRETURN
                && classifier.findCause(number, registers) == Cause.CALL)
        ? Cause.CALL
        : Cause.EITHER;
  }

  /** procfs shows it once the caller, which has woken this thread, has left its CPU. */
  private long readStackPointer() throws IOException {
    while (listener.isCallPending()) {
      List<String> fields =
          List.of(new ProcessTable().readText(listener.getThreadId(), "syscall").split(" ", -1));
      if (fields.size() > 2) {
        return Long.decode(fields.get(fields.size() - 2));
      }
      if (!fields.getFirst().startsWith("running")) {
        break;
      }
      LockSupport.parkNanos(1);
    }
    throw new IOException("the registers of thread " + listener.getThreadId() + " are unreadable");
  }
}
