package dev.freezeframe.worker.linux;

/** Fields of the procfs status file of a process or thread. */
public record ProcessStatus(char state, int parentPid, int threadCount) {
  /** Returns whether the thread is stopped by a signal or a tracer, or has exited. */
  public boolean isStoppedOrDead() {
    return state == 'T' || state == 't' || state == 'Z' || state == 'X';
  }

  public boolean isUninterruptible() {
    return state == 'D';
  }
}
