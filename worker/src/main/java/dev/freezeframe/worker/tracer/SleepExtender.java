package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.Registers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Makes an interrupted sleep exclude the stopped time. The kernel would restart it with its
 * original deadline. Runs on the {@link TracerThread}.
 */
final class SleepExtender {
  private static final int CLOCK_REALTIME = 0;
  private static final int CLOCK_MONOTONIC = 1;
  private static final int TIMER_ABSTIME = 1;

  /** A {@code timespec} this close above the stack pointer is a local variable of the caller. */
  private static final int MAX_FRAME_BYTES = 4096;

  private final ProgramTraits traits;
  private final ProcessMemory memory = new ProcessMemory();

  /** When each deadline was last moved. A stop can be examined again before its thaw. */
  private final Map<TaskThread, Long> extensionNanosByThread = new HashMap<>();

  SleepExtender(ProgramTraits traits) {
    this.traits = traits;
  }

  /**
   * Returns the registers with which {@code thread} sleeps for as long as it still had to at {@code
   * stopNanos}. Returns nothing if it is in no sleep, or in one whose remainder is unknown.
   */
  Optional<Registers> extendSleep(TaskThread thread, Registers registers, long stopNanos) {
    if (!registers.isReturningFromCall()
        || !registers.usesNativeConvention()
        || !CallJudge.isRestartCode(registers.getResult())) {
      return Optional.empty();
    }
    return BlockingCall.findCall(registers.getCallNumber())
        .flatMap(
            call ->
                switch (call) {
                  // The kernel has replaced the timeout by the time that remains.
                  case SELECT, PSELECT6, PPOLL -> Optional.of(registers);
                  case CLOCK_NANOSLEEP, RESTART_SYSCALL ->
                      extendClockSleep(thread, registers, stopNanos);
                  default -> Optional.empty();
                });
  }

  /**
   * A {@code restart_syscall} keeps its arguments, and those of no other call pass these checks.
   */
  private Optional<Registers> extendClockSleep(
      TaskThread thread, Registers registers, long stopNanos) {
    long clockId = registers.getArgument(0);
    long flags = registers.getArgument(1);
    long requestAddress = registers.getArgument(2);
    long remainderAddress = registers.getArgument(3);
    if ((clockId != CLOCK_REALTIME && clockId != CLOCK_MONOTONIC)
        || requestAddress <= Integer.MAX_VALUE) {
      return Optional.empty();
    }
    long frameOffset = requestAddress - registers.getStackPointer();
    boolean isRequestWritable =
        frameOffset >= 0
            && frameOffset < MAX_FRAME_BYTES
            && traits.discardsSleepRequest(thread.pid());
    try {
      if (flags == 0
          && remainderAddress != 0
          && (remainderAddress == requestAddress || isRequestWritable)) {
        writeTime(thread, requestAddress, readTime(thread, remainderAddress));
        return Optional.of(
            registers.withCall(BlockingCall.CLOCK_NANOSLEEP).withResult(CallJudge.ERESTARTNOHAND));
      }
      if (flags == TIMER_ABSTIME
          && clockId == CLOCK_MONOTONIC
          && registers.getResult() == CallJudge.ERESTARTNOHAND
          && isRequestWritable) {
        moveDeadline(thread, requestAddress, stopNanos);
        return Optional.of(registers);
      }
      return Optional.empty();
    } catch (ErrnoException _) {
      return Optional.empty();
    }
  }

  private void moveDeadline(TaskThread thread, long address, long stopNanos) throws ErrnoException {
    extensionNanosByThread.values().removeIf(extensionNanos -> extensionNanos - stopNanos < 0);
    long nowNanos = System.nanoTime();
    long stoppedNanos = nowNanos - extensionNanosByThread.getOrDefault(thread, stopNanos);
    writeTime(thread, address, readTime(thread, address).plusNanos(stoppedNanos));
    extensionNanosByThread.put(thread, nowNanos);
  }

  private Duration readTime(TaskThread thread, long address) throws ErrnoException {
    ByteBuffer value = memory.readBytes(thread.threadId(), address, 2 * Long.BYTES);
    return Duration.ofSeconds(value.getLong(0), value.getLong(Long.BYTES));
  }

  private void writeTime(TaskThread thread, long address, Duration time) throws ErrnoException {
    memory.writeLong(thread.threadId(), address, time.getSeconds());
    memory.writeLong(thread.threadId(), address + Long.BYTES, time.getNano());
  }
}
