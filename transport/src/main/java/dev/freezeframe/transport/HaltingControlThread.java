package dev.freezeframe.transport;

import dev.freezeframe.protocol.ControlThread;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A control thread on a single-threaded executor. An action that throws has broken an invariant, so
 * the process halts, which the rest of the cluster handles like any crash.
 */
public final class HaltingControlThread implements ControlThread {
  /** EX_SOFTWARE of sysexits.h. */
  private static final int EXIT_CODE = 70;

  private static final Logger LOGGER = LoggerFactory.getLogger(HaltingControlThread.class);

  /** After this many urgent actions, one of the others has its turn. */
  private static final int MAX_CONSECUTIVE_URGENT_ACTIONS = 16;

  private final ScheduledExecutorService executor;
  private final Queue<Runnable> urgentActions = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;

  public HaltingControlThread(ScheduledExecutorService executor) {
    this.executor = executor;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable action) {
    try {
      executor.execute(() -> runBeforeUrgentActions(action));
    } catch (RejectedExecutionException e) {
      LOGGER.debug("action dropped during shutdown", e);
    }
  }

  @Override
  public void executeUrgently(Runnable action) {
    urgentActions.add(action);
    // The action runs after this one at the latest.
    execute(() -> {});
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    try {
      var _ =
          executor.schedule(
              () -> runBeforeUrgentActions(action),
              TimeUnit.NANOSECONDS.convert(delay),
              TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("timer dropped during shutdown", e);
    }
  }

  private void runBeforeUrgentActions(Runnable action) {
    runInline(action);
    for (int count = 0;
        count < MAX_CONSECUTIVE_URGENT_ACTIONS && !urgentActions.isEmpty();
        count++) {
      runInline(urgentActions.remove());
    }
  }

  /** Runs {@code action} at once. The caller must be on the executor's thread. */
  public void runInline(Runnable action) {
    if (stopped) {
      return;
    }
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      haltNode(Thread.currentThread(), e);
    }
  }

  /** Logs that {@code thread} has failed, and ends the process without running shutdown hooks. */
  public static void haltNode(Thread thread, Throwable cause) {
    try {
      LOGGER.error("thread {} failed, halting the node", thread, cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }

  /** Drops every action that has not started. */
  public void stop() {
    stopped = true;
  }
}
