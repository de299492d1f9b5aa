package dev.freezeframe.protocol;

import java.time.Duration;
import java.util.concurrent.Executor;

/** An action that runs once after the events already queued, however often it is requested. */
public final class CoalescedAction {
  private final Executor executor;
  private final Runnable action;
  private boolean requested;

  public CoalescedAction(Executor executor, Runnable action) {
    this.executor = executor;
    this.action = action;
  }

  /** Creates an action that runs {@code delay} after the first request. */
  public CoalescedAction(ControlThread thread, Duration delay, Runnable action) {
    this.executor = task -> thread.schedule(delay, task);
    this.action = action;
  }

  public void request() {
    if (!requested) {
      requested = true;
      executor.execute(this::runAction);
    }
  }

  private void runAction() {
    requested = false;
    action.run();
  }
}
