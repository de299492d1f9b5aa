package dev.freezeframe.worker.sandbox;

/**
 * Observes one stop request. Methods run on the supervisor thread and must not block. A call can
 * still arrive shortly after a later request was made, so use one listener per request.
 */
public interface StopListener {
  /** The kernel has confirmed that every thread is stopped. */
  void onStopped();

  /** The stop is taking long. Called again only when {@code reason} changes. */
  void onStopDelayed(DelayReason reason);

  /**
   * Something else continued a process after {@link #onStopped}. The sandbox is being stopped
   * again, and {@link #onStopped} follows.
   */
  void onContinued();

  /** Why a stop is not confirmed yet. */
  enum DelayReason {
    /** A thread is in uninterruptible sleep, usually disk or network file system I/O. */
    UNINTERRUPTIBLE_IO,
    /** A thread is inside a long system call or has not been given a CPU. */
    STILL_RUNNING
  }
}
