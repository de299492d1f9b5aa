package dev.freezeframe.coordinator.control;

import dev.freezeframe.protocol.ControlThread;
import java.time.Duration;

/**
 * The control thread as one term's leader sees it: nothing that it has queued outlives the term.
 */
final class TermThread implements ControlThread {
  private final ControlThread thread;
  private boolean ended;

  TermThread(ControlThread thread) {
    this.thread = thread;
  }

  void endTerm() {
    ended = true;
  }

  @Override
  public long getNanoTime() {
    return thread.getNanoTime();
  }

  @Override
  public void execute(Runnable action) {
    thread.execute(() -> runInTerm(action));
  }

  @Override
  public void executeUrgently(Runnable action) {
    thread.executeUrgently(() -> runInTerm(action));
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    thread.schedule(delay, () -> runInTerm(action));
  }

  private void runInTerm(Runnable action) {
    if (!ended) {
      action.run();
    }
  }
}
