package dev.freezeframe.worker.tracer;

import static dev.freezeframe.worker.tracer.CallOutcome.UNAFFECTED;

import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Ptrace;
import dev.freezeframe.worker.linux.Registers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Decides what a stop has done to a thread's system call. A call is unaffected only if the kernel's
 * state proves it, and interrupted in every case that is not known.
 */
final class CallJudge {
  static final long EINTR = -4;

  /** The kernel restarts the call, unless a signal handler runs. */
  static final long ERESTARTNOHAND = -514;

  private static final long EPERM = -1;
  private static final long ERESTARTSYS = -512;
  private static final long ERESTART_RESTARTBLOCK = -516;

  /** {@code svc #0}, the system call instruction of AArch64. */
  private static final int SUPERVISOR_CALL = 0xd4000001;

  /** Without a signal handler, these end only as they would have without the stop. */
  private static final Set<BlockingCall> RESTARTED_CALLS =
      EnumSet.of(
          BlockingCall.NANOSLEEP,
          BlockingCall.CLOCK_NANOSLEEP,
          BlockingCall.POLL,
          BlockingCall.PPOLL,
          BlockingCall.SELECT,
          BlockingCall.PSELECT6,
          BlockingCall.FUTEX,
          BlockingCall.RESTART_SYSCALL,
          BlockingCall.WAIT4,
          BlockingCall.WAITID,
          BlockingCall.VFORK,
          BlockingCall.PAUSE,
          BlockingCall.RT_SIGSUSPEND);

  private static final Set<TransferCall> PLAIN_TRANSFERS =
      EnumSet.of(
          TransferCall.READ, TransferCall.WRITE, TransferCall.PREAD64, TransferCall.PWRITE64);

  /** A write of up to this many bytes to a pipe is atomic. */
  private static final int PIPE_BUF = 4096;

  private static final Pattern FUSE_MOUNT = Pattern.compile(" - fuse(blk)?[. ]");

  /** A line of the {@code syscall} file. */
  private record Call(int number, List<Long> arguments) {}

  private final ProcessTable table;
  private final SharedDescriptors descriptors;
  private final ProcessMemory memory = new ProcessMemory();

  CallJudge(ProcessTable table) {
    this.table = table;
    descriptors = new SharedDescriptors(table);
  }

  void forgetDescriptors() {
    descriptors.forgetDescriptors();
  }

  static boolean isRestartCode(long result) {
    return result >= ERESTART_RESTARTBLOCK && result <= ERESTARTSYS;
  }

  /** Judges a thread that is in a ptrace stop. */
  CallOutcome judgeRegisters(TaskThread thread, Registers registers) {
    long result = registers.getResult();
    if (!registers.isReturningFromCall()) {
      return UNAFFECTED;
    }
    if (result == ERESTARTSYS) {
      return hasLostDescriptor(thread, registers)
          ? new CallOutcome.Interrupted(describeCall(registers.getCallNumber()))
          : UNAFFECTED;
    }
    if (result == EPERM
        && registers.usesNativeConvention()
        && registers.getCallNumber() == Ptrace.CALL_NUMBER) {
      // The worker's own tracing can have caused the refusal.
      return new CallOutcome.Restartable();
    }
    if (result < 0 && result != EINTR) {
      return UNAFFECTED;
    }
    if (!registers.usesNativeConvention()) {
      // The result is also 0 at the entry of a program or a signal handler.
      return result == 0 ? UNAFFECTED : new CallOutcome.Interrupted("a 32-bit system call");
    }
    int number = registers.getCallNumber();
    var interrupted = new CallOutcome.Interrupted(describeCall(number));
    Optional<BlockingCall> wait = BlockingCall.findCall(number);
    if (result == EINTR) {
      return wait.flatMap(call -> judgeFailedWait(call, registers)).orElse(interrupted);
    }
    // Its result counts the submissions, and says nothing about its wait.
    if (wait.equals(Optional.of(BlockingCall.IO_URING_ENTER))) {
      return registers.getArgument(2) == 0 && result == registers.getArgument(1)
          ? UNAFFECTED
          : interrupted;
    }
    if (result == 0 || IndivisibleCall.hasNumber(number)) {
      return UNAFFECTED;
    }
    Optional<TransferCall> call = TransferCall.findCall(number);
    if (call.isEmpty()) {
      return interrupted;
    }
    try {
      var transfer = new Transfer(thread, call.get(), registers, memory);
      CallOutcome outcome = transfer.findOutcome();
      if ((call.get() == TransferCall.WRITE || call.get() == TransferCall.WRITEV)
          && transfer.hasShortCount()
          && hasLostDescriptor(thread, registers)) {
        return interrupted;
      }
      return outcome;
    } catch (IOException _) {
      return interrupted;
    }
  }

  private boolean hasLostDescriptor(TaskThread thread, Registers registers) {
    return registers.usesNativeConvention()
        && descriptors.isLost(thread, registers.getCallNumber(), registers.getArgument(0));
  }

  /** Only virtual time can restart a timed wait without postponing its end. */
  private static Optional<CallOutcome> judgeFailedWait(BlockingCall call, Registers registers) {
    boolean untimed =
        switch (call) {
          case EPOLL_WAIT, EPOLL_PWAIT -> (int) registers.getArgument(3) < 0;
          case EPOLL_PWAIT2, SEMTIMEDOP -> registers.getArgument(3) == 0;
          case RT_SIGTIMEDWAIT -> registers.getArgument(2) == 0;
          case SEMOP -> true;
          default -> false;
        };
    return untimed ? Optional.of(new CallOutcome.Restartable()) : Optional.empty();
  }

  /** Judges a thread whose registers the worker cannot read, by its call. */
  CallOutcome judgeUntracedThread(TaskThread thread) {
    var unknown = new CallOutcome.Interrupted("a system call that the worker cannot examine");
    try {
      List<String> fields =
          List.of(
              table
                  .readText(thread.pid(), "task/" + thread.threadId() + "/syscall")
                  .strip()
                  .split(" ", -1));
      if (fields.size() == 1) {
        return thread.readStatus(table).hasExited() ? UNAFFECTED : unknown;
      }
      int number = Integer.parseInt(fields.getFirst());
      if (number < 0) {
        return followsSupervisorCall(thread, Long.decode(fields.getLast())) ? unknown : UNAFFECTED;
      }
      List<Long> values =
          fields.stream()
              .skip(1)
              .map(field -> Long.parseUnsignedLong(field.substring("0x".length()), 16))
              .toList();
      // A 32-bit program has other call numbers. The last value is the program counter, and the one
      // before it the stack pointer.
      if (values.get(values.size() - 2) >>> Integer.SIZE == 0) {
        return unknown;
      }
      return isUnaffectedCall(thread, new Call(number, values))
          ? UNAFFECTED
          : new CallOutcome.Interrupted(describeCall(number));
    } catch (IOException | UncheckedIOException | NumberFormatException _) {
      return unknown;
    }
  }

  private boolean isUnaffectedCall(TaskThread thread, Call call) throws IOException {
    return isRestartedCall(thread, call) || isHarmlessCall(thread, call);
  }

  private boolean isRestartedCall(TaskThread thread, Call call) throws IOException {
    Optional<BlockingCall> wait = BlockingCall.findCall(call.number());
    return wait.filter(RESTARTED_CALLS::contains).isPresent()
        || (wait.equals(Optional.of(BlockingCall.READ)) && isPipe(thread, call));
  }

  private boolean isPipe(TaskThread thread, Call call) throws IOException {
    long descriptorNumber = call.arguments().getFirst();
    return FileKind.classifyDescriptor(thread, descriptorNumber) == FileKind.PIPE;
  }

  /** A FUSE server can answer any interrupted request with {@code EINTR}. */
  private boolean isHarmlessCall(TaskThread thread, Call call) throws IOException {
    if (!Ptrace.supportsRegisters()
        || FUSE_MOUNT.matcher(table.readText(thread.pid(), "mountinfo")).find()) {
      return false;
    }
    Optional<TransferCall> transfer =
        TransferCall.findCall(call.number()).filter(PLAIN_TRANSFERS::contains);
    if (transfer.isEmpty()) {
      return LocalCall.hasNumber(call.number());
    }
    return FileKind.classifyDescriptor(thread, call.arguments().getFirst()) == FileKind.STORAGE
        || (isPipe(thread, call) && Long.compareUnsigned(call.arguments().get(2), PIPE_BUF) <= 0);
  }

  /**
   * On AArch64 a stopped thread shows no call. The kernel has moved its program counter back to the
   * instruction if the call restarts.
   */
  private boolean followsSupervisorCall(TaskThread thread, long programCounter) throws IOException {
    return !Ptrace.supportsRegisters()
        && memory
                .readBytes(thread.threadId(), programCounter - Integer.BYTES, Integer.BYTES)
                .getInt()
            == SUPERVISOR_CALL;
  }

  private static String describeCall(int number) {
    return BlockingCall.findCall(number)
        .map(BlockingCall::getName)
        .or(() -> TransferCall.findCall(number).map(TransferCall::getName))
        .orElse("system call " + number);
  }
}
