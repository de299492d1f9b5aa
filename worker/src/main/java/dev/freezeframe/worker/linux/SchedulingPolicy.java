package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The scheduling policies that task threads run under. Children inherit them. */
public enum SchedulingPolicy {
  /** SCHED_OTHER. Returning to it takes CAP_SYS_NICE or an RLIMIT_NICE of 20. */
  NORMAL(0),
  /** SCHED_BATCH, which has at least a normal share of the CPU but preempts no thread on waking. */
  BATCH(3),
  /** SCHED_IDLE, under which a task never delays the worker. */
  IDLE(5);

  private static final MemorySegment ZERO_PRIORITY = Arena.global().allocate(JAVA_INT);

  private static final int SCHED_RESET_ON_FORK = 0x40000000;

  private final int number;

  SchedulingPolicy(int number) {
    this.number = number;
  }

  /** Makes the threads and processes that the calling thread starts begin at nice 0. */
  static void resetCurrentThreadOnFork() {
    SystemCall.SCHED_SETSCHEDULER.tryInvoke(
        0, NORMAL.number | SCHED_RESET_ON_FORK, ZERO_PRIORITY.address());
  }

  public boolean isAppliedTo(int threadId) {
    return SystemCall.SCHED_GETSCHEDULER.tryInvokeFast(threadId, 0, 0, 0, 0) == number;
  }

  /** Returns false if the thread is gone or the change is not permitted. */
  public boolean tryApply(int threadId) {
    return SystemCall.SCHED_SETSCHEDULER.tryInvokeFast(
            threadId, number, ZERO_PRIORITY.address(), 0, 0)
        == 0;
  }
}
