package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;

/** A set of blocked signals, in which bit N stands for the signal N + 1. */
record SignalMask(long bits) {
  static final SignalMask EMPTY = new SignalMask(0);

  /**
   * All signals except SIGILL, SIGTRAP, SIGBUS, SIGFPE and SIGSEGV. Java code raises those in
   * normal operation, and the kernel kills a process that raises one while it is blocked.
   */
  static final SignalMask ASYNCHRONOUS =
      new SignalMask(~IntStream.of(4, 5, 7, 8, 11).mapToLong(signal -> 1L << (signal - 1)).sum());

  private static final int SIG_UNBLOCK = 1;
  private static final int SIG_SETMASK = 2;

  static void unblockInCurrentThread(Signal signal) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, 1L << (signal.getNumber() - 1));
      SystemCall.RT_SIGPROCMASK.tryInvoke(SIG_UNBLOCK, mask.address(), 0, Long.BYTES);
    }
  }

  /** Makes this the mask of the calling thread, and returns the previous one. */
  SignalMask applyToCurrentThread() throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment previous = arena.allocate(JAVA_LONG);
      SystemCall.RT_SIGPROCMASK.invoke(
          SIG_SETMASK,
          arena.allocateFrom(JAVA_LONG, bits).address(),
          previous.address(),
          Long.BYTES);
      return new SignalMask(previous.get(JAVA_LONG, 0));
    }
  }
}
