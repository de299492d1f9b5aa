package dev.freezeframe.worker.tracer;

import java.util.List;

/**
 * The points at which other code takes part in the stops of one task. All methods run on its {@link
 * TracerThread}. None may let the task execute between {@link #afterStop} and {@link
 * #beforeRelease}.
 */
public interface StopHooks {
  StopHooks NONE = new StopHooks() {};

  /** A running task is about to be stopped. */
  default void beforeStop() {}

  /** {@code thread} is about to be seized. The confirmation of the stop waits for this. */
  default void beforeInterrupt(TaskThread thread) {}

  /** {@code thread} will trap before its next instruction. */
  default void afterInterrupt(TaskThread thread) {}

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

  /** {@code thread} has ended, or is about to be detached. */
  default void beforeEndOfTracing(TaskThread thread) {}

  /** The tracer thread is about to exit. */
  default void afterClose() {}

  /** A held thread of a running task is about to be detached, or to complete its call. */
  default void beforeDetach(Tracee tracee) {}
}
