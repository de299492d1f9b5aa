package dev.freezeframe.worker.sandbox;

import java.util.List;

/**
 * Observes one stop request. Methods run on the supervisor thread and must not block. A call can
 * still arrive shortly after a later request was made, so use one listener per request.
 */
public interface StopListener {
  /** The kernel has confirmed that no thread can execute. */
  void onStopped();

  /**
   * Describes the calls in which threads of the stopped task sleep uninterruptibly, and which can
   * still take effect. Called before {@link #onStopped} if there are any, and whenever they change.
   */
  default void onBlockedCallsChanged(List<String> descriptions) {}

  /** The stop is taking long. Called again only when {@code reason} changes. */
  void onStopDelayed(DelayReason reason);

  /**
   * Something else continued a process after {@link #onStopped}. The sandbox is being stopped
   * again, and {@link #onStopped} follows.
   */
  void onContinued();

  /** Why a stop is not confirmed yet. */
  enum DelayReason {
    /** A thread is in uninterruptible sleep, in a call that starts a process or a program. */
    UNINTERRUPTIBLE_IO,
    /** A thread is inside a long system call or has not been given a CPU. */
    STILL_RUNNING
  }
}
