package dev.freezeframe.worker.linux;

/**
 * Fields of the procfs stat file of a process or thread.
 *
 * @param flags the kernel's {@code PF_} bits
 * @param pendingSignals bit N - 1 for each signal N that is pending for this very thread
 */
public record ProcessStatus(
    char state, int parentPid, int threadCount, int flags, int pendingSignals) {
  /** {@code PF_EXITING}, {@code PF_DUMPCORE} and {@code PF_SIGNALED}. */
  private static final int TERMINATION_FLAGS = 0x4 | 0x200 | 0x400;

  /** Returns whether the thread will stop before it returns to user mode. */
  public boolean hasPendingStop() {
    return (flags & TERMINATION_FLAGS) == 0
        && (pendingSignals & (1 << (Signal.STOP.getNumber() - 1))) != 0;
  }

  /** Returns whether the thread is stopped by a signal or a tracer, or has exited. */
  public boolean isStoppedOrDead() {
    return state == 'T' || state == 't' || state == 'Z' || state == 'X';
  }

  public boolean isUninterruptible() {
    return state == 'D';
  }
}
