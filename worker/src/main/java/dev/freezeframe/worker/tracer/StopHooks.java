package dev.freezeframe.worker.tracer;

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

  /** The stop has been reported. Called again when a blocked call has returned. */
  default void afterStop(StoppedTask task) {}

  /** The calls are about to be judged for a thaw, which a new stop request can still cancel. */
  default void beforeThaw(StoppedTask task) {}

  /** The thaw is final, and the threads are released next. */
  default void beforeRelease(StoppedTask task) {}

  /** A held thread of a running task is about to be detached, or to complete its call. */
  default void beforeDetach(Tracee tracee) {}
}
