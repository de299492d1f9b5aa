package dev.freezeframe.worker.time;

import static dev.freezeframe.worker.time.Timespec.MICROSECONDS;
import static dev.freezeframe.worker.time.Timespec.NANOSECONDS;
import static dev.freezeframe.worker.time.Timespec.NANOS_PER_SECOND;

import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.KernelClock;
import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.SeccompCall;
import dev.freezeframe.worker.linux.SeizedThread;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Executes a trapped call between virtual and real time. Its thread has a pending interrupt, so it
 * stops as soon as the call is answered and has returned. Thread-safe.
 *
 * <p>A call that returns a time executes as it is, and its result is corrected. A call that takes a
 * time is aborted, and executed again with a translated copy of that argument.
 */
final class CallTranslator {
  private static final int STAT_TIMES_OFFSET = 72;
  private static final int STATX_TIMES_OFFSET = 64;
  private static final long NANOS_PER_CLOCK_TICK = NANOS_PER_SECOND / 100;
  private static final int CLOCK_BOOTTIME = 7;

  private final VdsoImage image;
  private final VirtualClock clock;
  private final StatSites statSites;
  private final Semaphore slotPermits = new Semaphore(ClockStub.SLOT_COUNT);
  private final Queue<Integer> freeSlotIndexes =
      new ConcurrentLinkedQueue<>(IntStream.range(0, ClockStub.SLOT_COUNT).boxed().toList());

  CallTranslator(VdsoImage image, VirtualClock clock, StatSites statSites) {
    this.statSites = statSites;
    this.image = image;
    this.clock = clock;
  }

  void translateCall(TimeCall kind, SeccompCall call, SeizedThread thread) throws IOException {
    switch (kind) {
      case EXECVE, EXECVEAT -> translateExec(call, thread);
      case FUTEX, CLOCK_NANOSLEEP -> translateWait(kind, abortCall(call, thread), thread);
      case TIMER_SETTIME, TIMERFD_SETTIME -> translateTimer(kind, abortCall(call, thread), thread);
      case UTIME, UTIMES, FUTIMESAT, UTIMENSAT ->
          translateNewFileTimes(kind, abortCall(call, thread), thread);
      case STAT, LSTAT, FSTAT, NEWFSTATAT, STATX -> {
        translateResult(kind, call, thread);
        statSites.patchSite(kind, call, thread);
      }
      default -> translateResult(kind, call, thread);
    }
  }

  void patchNewProgram(SeizedThread thread) throws IOException {
    Vdso vdso = Vdso.locateVdso(image, thread.getThreadId());
    vdso.applyPatch(thread);
    vdso.writeClock(thread, clock);
  }

  private void translateExec(SeccompCall call, SeizedThread thread) throws IOException {
    call.continueCall();
    if (thread.waitForStop() == SeizedThread.Stop.EXEC) {
      patchNewProgram(thread);
      return;
    }
    Registers registers = thread.readRegisters();
    // ERESTARTNOINTR means that a stop was seizing another thread, and the call is trapped again.
    if (wasInterrupted(registers) && registers.getResult() != CallResults.ERESTARTNOINTR) {
      // The pending interrupt would end every repetition too, for example on a FUSE file system.
      throw new IOException("its execve cannot be traced");
    }
  }

  private void translateResult(TimeCall kind, SeccompCall call, SeizedThread thread)
      throws IOException {
    call.continueCall();
    thread.waitForStop();
    Registers registers = thread.readRegisters();
    if (wasInterrupted(registers)) {
      registers = registers.withResult(thread.executeCall(repeatCall(registers), false));
      thread.writeRegisters(registers);
    }
    if (registers.getResult() < 0) {
      return;
    }
    long offsetNanos = clock.getOffsetNanos();
    switch (kind) {
      case STAT, LSTAT, FSTAT ->
          rewriteFileTimes(thread, call.getArgument(1) + STAT_TIMES_OFFSET, 3, 1);
      case NEWFSTATAT -> rewriteFileTimes(thread, call.getArgument(2) + STAT_TIMES_OFFSET, 3, 1);
      // A statx_timestamp has the layout of a timespec, since its padding is zero.
      case STATX -> rewriteFileTimes(thread, call.getArgument(4) + STATX_TIMES_OFFSET, 4, 3);
      case CLOCK_GETTIME -> {
        long[] words =
            TaskAccess.getMemory().readLongs(thread.getThreadId(), call.getArgument(1), 2);
        convertTimes(words, NANOSECONDS, nanos -> nanos - offsetNanos);
        thread.writeWords(call.getArgument(1), words);
      }
      case GETTIMEOFDAY -> {
        long nanos = readVirtualNanos(KernelClock.REALTIME);
        writeUnlessNull(
            thread,
            call.getArgument(0),
            nanos / NANOS_PER_SECOND,
            nanos % NANOS_PER_SECOND / MICROSECONDS);
      }
      case TIME -> {
        long seconds = readVirtualNanos(KernelClock.REALTIME_COARSE) / NANOS_PER_SECOND;
        writeUnlessNull(thread, call.getArgument(0), seconds);
        thread.writeRegisters(registers.withResult(seconds));
      }
      case TIMES ->
          thread.writeRegisters(
              registers.withResult(registers.getResult() - offsetNanos / NANOS_PER_CLOCK_TICK));
      case SYSINFO ->
          writeUnlessNull(
              thread,
              call.getArgument(0),
              Math.ceilDiv(readVirtualNanos(CLOCK_BOOTTIME), NANOS_PER_SECOND));
      default -> throw new IllegalArgumentException(kind + " returns no time");
    }
  }

  /**
   * Starts the wait with a real timeout, and interrupts it at once. The kernel keeps the deadline,
   * so the thread continues in {@code restart_syscall}, detached and with its own arguments.
   */
  private void translateWait(TimeCall kind, Registers registers, SeizedThread thread)
      throws IOException {
    boolean isFutex = kind == TimeCall.FUTEX;
    int index = isFutex ? 3 : 2;
    Registers call = repeatCall(registers);
    Optional<long[]> deadline =
        tryReadWords(thread, call.getArgument(index), 2)
            .filter(words -> Timespec.isValid(words, 0, NANOSECONDS));
    if (deadline.isPresent()) {
      long nanos = Timespec.getNanos(deadline.get(), 0, NANOSECONDS) + clock.getOffsetNanos();
      if (!isFutex) {
        // Only a relative sleep continues in restart_syscall.
        nanos -= KernelClock.readNanos((int) call.getArgument(0));
        call = call.withArgument(1, 0).withArgument(3, 0);
      }
      deadline = Optional.of(Timespec.createWords(nanos, NANOSECONDS));
    }
    long result = executeWithCopy(thread, call, index, deadline, /* interrupts= */ true);
    thread.writeRegisters(
        result == CallResults.ERESTART_RESTARTBLOCK
            ? InterruptedWaits.continueAbsoluteWait(registers)
            : registers.withResult(result));
  }

  private void translateTimer(TimeCall kind, Registers registers, SeizedThread thread)
      throws IOException {
    int timerId = (int) registers.getArgument(0);
    boolean isVirtual =
        kind == TimeCall.TIMERFD_SETTIME
            || PosixTimer.listTimers(thread.getThreadId()).stream()
                .anyMatch(timer -> timer.id() == timerId);
    Optional<long[]> setting =
        tryReadWords(thread, registers.getArgument(2), 4)
            .filter(words -> isVirtual && Timespec.isValid(words, 2, NANOSECONDS))
            .filter(words -> Timespec.getNanos(words, 2, NANOSECONDS) != 0);
    setting.ifPresent(
        words ->
            Timespec.setNanos(
                words,
                2,
                NANOSECONDS,
                Timespec.getNanos(words, 2, NANOSECONDS) + clock.getOffsetNanos()));
    completeCall(thread, registers, 2, setting);
  }

  private void translateNewFileTimes(TimeCall kind, Registers registers, SeizedThread thread)
      throws IOException {
    int index = kind == TimeCall.UTIME || kind == TimeCall.UTIMES ? 1 : 2;
    LongUnaryOperator toReal = clock.getFileTimes()::convertToReal;
    Optional<long[]> times =
        tryReadWords(thread, registers.getArgument(index), kind == TimeCall.UTIME ? 2 : 4);
    if (times.isPresent() && kind == TimeCall.UTIME) {
      long[] words = {times.get()[0], 0, times.get()[1], 0};
      convertTimes(words, NANOS_PER_SECOND, toReal);
      times = Optional.of(new long[] {words[0], words[2]});
    } else if (times.isPresent()) {
      convertTimes(times.get(), kind == TimeCall.UTIMENSAT ? NANOSECONDS : MICROSECONDS, toReal);
    }
    completeCall(thread, registers, index, times);
  }

  private void completeCall(
      SeizedThread thread, Registers registers, int index, Optional<long[]> words)
      throws IOException {
    long result =
        executeWithCopy(thread, repeatCall(registers), index, words, /* interrupts= */ false);
    thread.writeRegisters(registers.withResult(result));
  }

  /** Executes {@code call} with {@code words}, if any, as its argument at {@code index}. */
  private long executeWithCopy(
      SeizedThread thread, Registers call, int index, Optional<long[]> words, boolean interrupts)
      throws IOException {
    if (words.isEmpty()) {
      return thread.executeCall(call, interrupts);
    }
    Vdso vdso = Vdso.locateVdso(image, thread.getThreadId());
    slotPermits.acquireUninterruptibly();
    int slotIndex = freeSlotIndexes.remove();
    try {
      long address = vdso.getSlotAddress(slotIndex);
      thread.writeWords(address, words.get());
      return thread.executeCall(call.withArgument(index, address), interrupts);
    } finally {
      freeSlotIndexes.add(slotIndex);
      slotPermits.release();
    }
  }

  /** Ends the call without executing it, and returns the registers of the stopped thread. */
  private Registers abortCall(SeccompCall call, SeizedThread thread) throws IOException {
    // If the process had no slots, the aborted call would be trapped again and again.
    var _ = Vdso.locateVdso(image, thread.getThreadId()).getSlotAddress(0);
    call.failCall(CallResults.ERESTARTNOINTR);
    thread.waitForStop();
    Registers registers = thread.readRegisters();
    if (registers.getCallNumber() != call.getNumber()
        || !CallResults.isRestartCode(registers.getResult())) {
      throw new IOException("it has left system call " + call.getNumber());
    }
    return registers;
  }

  private static Registers repeatCall(Registers registers) {
    return registers.withNewCall(registers.getCallNumber());
  }

  private static boolean wasInterrupted(Registers registers) {
    return registers.getResult() == CallResults.EINTR
        || CallResults.isRestartCode(registers.getResult());
  }

  private long readVirtualNanos(int clockId) {
    return KernelClock.readNanos(clockId) - clock.getOffsetNanos();
  }

  /** The kernel reports an invalid address itself. */
  private static Optional<long[]> tryReadWords(SeizedThread thread, long address, int count) {
    try {
      return Optional.of(TaskAccess.getMemory().readLongs(thread.getThreadId(), address, count));
    } catch (ErrnoException _) {
      return Optional.empty();
    }
  }

  private static void writeUnlessNull(SeizedThread thread, long address, long... words)
      throws ErrnoException {
    if (address != 0) {
      thread.writeWords(address, words);
    }
  }

  /** Converts {@code count} timespecs, of which the third is the ctime. */
  private void rewriteFileTimes(SeizedThread thread, long address, int count, int mtimeIndex)
      throws ErrnoException {
    FileTimes times = clock.getFileTimes();
    long[] realWords = TaskAccess.getMemory().readLongs(thread.getThreadId(), address, 2 * count);
    long changeNanos = Timespec.getNanos(realWords, 4, NANOSECONDS);
    long[] mtime = Arrays.copyOfRange(realWords, 2 * mtimeIndex, 2 * mtimeIndex + 2);
    convertTimes(mtime, NANOSECONDS, nanos -> times.convertModificationTime(nanos, changeNanos));
    long[] words = realWords.clone();
    convertTimes(words, NANOSECONDS, times::convertToVirtual);
    System.arraycopy(mtime, 0, words, 2 * mtimeIndex, mtime.length);
    if (!Arrays.equals(words, realWords)) {
      thread.writeWords(address, words);
    }
  }

  /** Skips {@code UTIME_NOW} and {@code UTIME_OMIT}. */
  private static void convertTimes(long[] words, long unit, LongUnaryOperator conversion) {
    for (int index = 0; index < words.length; index += 2) {
      if (Timespec.isValid(words, index, unit) && !Timespec.isSaturated(words, index)) {
        long nanos = Timespec.getNanos(words, index, unit);
        Timespec.setNanos(words, index, unit, conversion.applyAsLong(nanos));
      }
    }
  }
}
