package dev.freezeframe.worker.linux;

/**
 * Fields of the procfs stat file of a process or thread.
 *
 * @param caughtSignals bit N - 1 for each signal N up to 31 that has a handler
 */
public record ProcessStatus(char state, int parentPid, int threadCount, int caughtSignals) {
  /** Returns whether the thread is stopped by a signal or a tracer, or has exited. */
  public boolean isStoppedOrDead() {
    return state == 'T' || state == 't' || state == 'Z' || state == 'X';
  }

  public boolean isUninterruptible() {
    return state == 'D';
  }
}
