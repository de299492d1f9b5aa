package dev.freezeframe.worker.tracer;

import java.util.List;

/**
 * The points at which other code takes part in the stops of one task. Unless stated otherwise, all
 * methods run on its {@link TracerThread}. None may let the task execute between {@link #afterStop}
 * and {@link #beforeRelease}.
 */
public interface StopHooks {
  StopHooks NONE = new StopHooks() {};

  /** A running task is about to be stopped. */
  default void beforeStop() {}

  /**
   * {@code thread} is about to be seized. The confirmation of the stop waits for this. Returns
   * false if the thread has been found not to sleep in an exec. The calls for different threads can
   * be concurrent, on other threads than the tracer, which waits for them.
   */
  default boolean beforeInterrupt(TaskThread thread) {
    return true;
  }

  /**
   * The thread that had the ID of {@code thread} after {@code startNanos} will trap before its next
   * instruction. This is repeated until it has.
   */
  default void afterInterrupt(TaskThread thread, long startNanos) {}

  /** {@code thread} has become held, and nothing has read its registers yet. */
  default void afterTrap(TaskThread thread) {}

  /**
   * Returns whether {@code tracerId} is another thread of the worker that traces {@code thread},
   * and now guarantees that it executes no instruction before the tracer thread has seized it.
   */
  default boolean tryRetainThread(TaskThread thread, int tracerId) {
    return false;
  }

  /** Returns whether {@link #tryRetainThread} is in effect for {@code thread}. */
  default boolean isRetained(TaskThread thread) {
    return false;
  }

  /** The held process {@code pid} is about to get SIGSTOP, and be left to a debugger. */
  default void beforeHandover(StoppedTask task, int pid) {}

  /** The stop has been reported. Called again when a blocked call has returned. */
  default void afterStop(StoppedTask task) {}

  /** The calls are about to be judged for a thaw, which a new stop request can still cancel. */
  default void beforeThaw(StoppedTask task) {}

  /** The thaw is final, and the threads are released next. */
  default void beforeRelease(StoppedTask task) {}

  /** The thaw has sent SIGCONT to {@code signaledPids}, and has yet to release any held thread. */
  default void afterContinue(StoppedTask task, List<Integer> signaledPids) {}

  /** The held process {@code pid}, which a {@link SignalWatch} traces, has a new program. */
  default void afterWatchedExec(int pid) {}

  /** The tracer thread is about to exit. */
  default void afterClose() {}

  /** A held thread of a running task is about to be detached, or to complete its call. */
  default void beforeDetach(Tracee tracee) {}
}
