package dev.freezeframe.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.freezeframe.protocol.ControlThread;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * A control thread on a single-threaded executor. An action that throws has broken an invariant, so
 * no action runs after it.
 */
public final class ExecutorControlThread implements ControlThread {
  private final ScheduledExecutorService executor;
  private final Consumer<Throwable> failureHandler;
  private boolean failed;

  public ExecutorControlThread(
      ScheduledExecutorService executor, Consumer<Throwable> failureHandler) {
    this.executor = executor;
    this.failureHandler = failureHandler;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable action) {
    submitUnlessShutDown(() -> executor.execute(() -> runUnlessFailed(action)));
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    submitUnlessShutDown(
        () -> {
          var _ =
              executor.schedule(
                  () -> runUnlessFailed(action), NANOSECONDS.convert(delay), NANOSECONDS);
        });
  }

  private void submitUnlessShutDown(Runnable submission) {
    try {
      submission.run();
    } catch (RejectedExecutionException e) {
      if (!executor.isShutdown()) {
        throw e;
      }
    }
  }

  private void runUnlessFailed(Runnable action) {
    if (failed) {
      return;
    }
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      failed = true;
      failureHandler.accept(e);
    }
  }
}
