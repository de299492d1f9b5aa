package dev.freezeframe.transport;

/** A node's thread that repeats one blocking step until it is closed. */
public final class BackgroundLoop implements AutoCloseable {
  /** One iteration, which includes the wait for the next. */
  public interface Step {
    void runStep() throws InterruptedException;
  }

  private final Thread thread;

  public BackgroundLoop(Thread.Builder builder, Step step) {
    thread = builder.unstarted(() -> repeatStep(step));
  }

  public void start() {
    thread.start();
  }

  /** Interrupts the thread and does not wait for it. */
  @Override
  public void close() {
    thread.interrupt();
  }

  private static void repeatStep(Step step) {
    try {
      while (true) {
        step.runStep();
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }
}
