package dev.freezeframe.protocol;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * The one thread that runs a node's protocol classes, and its clock. The simulator substitutes
 * virtual time.
 */
public interface ControlThread extends Executor {
  /** Returns the time on a monotonic clock. */
  long getNanoTime();

  /** Queues the action behind those already queued and never runs it inline. Thread-safe. */
  @Override
  void execute(Runnable action);

  /**
   * Like {@link #execute}, but the action may overtake those that are not urgent. It is for the
   * steps of a debugger's command, each of which would wait for the whole queue.
   */
  default void executeUrgently(Runnable action) {
    execute(action);
  }

  /** Runs the action on this thread once the delay has passed. */
  void schedule(Duration delay, Runnable action);
}
