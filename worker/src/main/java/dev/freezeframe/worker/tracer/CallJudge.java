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
import java.util.function.IntPredicate;

/**
 * Decides what a stop has done to a thread's system call. A call is unaffected only if the kernel's
 * state proves it, and interrupted in every case that is not known.
 */
final class CallJudge {
  static final long EINTR = -4;

  /** The kernel restarts the call, unless a signal handler runs. */
  static final long ERESTARTNOHAND = -514;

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

  private final ProcessTable table;
  private final IntPredicate repeatsEventWait;
  private final ProcessMemory memory = new ProcessMemory();

  CallJudge(ProcessTable table, IntPredicate repeatsEventWait) {
    this.table = table;
    this.repeatsEventWait = repeatsEventWait;
  }

  static boolean isRestartCode(long result) {
    return result >= ERESTART_RESTARTBLOCK && result <= ERESTARTSYS;
  }

  /** Judges a thread that is in a ptrace stop. */
  CallOutcome judgeRegisters(TaskThread thread, Registers registers) {
    long result = registers.getResult();
    if (!registers.isReturningFromCall() || (result < 0 && result != EINTR)) {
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
      return wait.flatMap(call -> judgeFailedWait(thread, call, registers)).orElse(interrupted);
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
    try {
      return call.isEmpty()
          ? interrupted
          : new Transfer(thread, call.get(), registers, memory).findOutcome();
    } catch (IOException _) {
      return interrupted;
    }
  }

  /** A restart would begin a timeout anew, so that repeated stops could postpone it for ever. */
  private Optional<CallOutcome> judgeFailedWait(
      TaskThread thread, BlockingCall call, Registers registers) {
    boolean untimed =
        switch (call) {
          case EPOLL_WAIT, EPOLL_PWAIT -> (int) registers.getArgument(3) < 0;
          case EPOLL_PWAIT2, SEMTIMEDOP -> registers.getArgument(3) == 0;
          case RT_SIGTIMEDWAIT -> registers.getArgument(2) == 0;
          case SEMOP -> true;
          default -> false;
        };
    if (untimed) {
      return Optional.of(new CallOutcome.Restartable());
    }
    return isRepeatedEventWait(thread, call) ? Optional.of(UNAFFECTED) : Optional.empty();
  }

  private boolean isRepeatedEventWait(TaskThread thread, BlockingCall call) {
    return (call == BlockingCall.EPOLL_WAIT
            || call == BlockingCall.EPOLL_PWAIT
            || call == BlockingCall.EPOLL_PWAIT2)
        && repeatsEventWait.test(thread.pid());
  }

  /** Judges a thread by its {@code syscall} file, which shows a call but not its result. */
  CallOutcome judgeWithoutRegisters(TaskThread thread) {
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
      Optional<BlockingCall> call = BlockingCall.findCall(number);
      boolean unaffected =
          call.filter(RESTARTED_CALLS::contains).isPresent()
              || (call.equals(Optional.of(BlockingCall.READ))
                  && FileKind.classifyDescriptor(thread, Long.decode(fields.get(1)))
                      == FileKind.PIPE);
      return unaffected ? UNAFFECTED : new CallOutcome.Interrupted(describeCall(number));
    } catch (IOException | UncheckedIOException | NumberFormatException _) {
      return unknown;
    }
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
