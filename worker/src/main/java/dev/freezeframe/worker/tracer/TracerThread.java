package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ThreadPriority;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The thread that traces one sandbox. The kernel accepts ptrace requests only from the thread that
 * has attached, and attaching can block, so no two sandboxes share one. Its exit kills its tracees.
 * Thread-safe.
 */
public final class TracerThread implements AutoCloseable {
  /** The work between requests. */
  public interface Poller {
    /** Returns the time in nanoseconds after which to poll again if no request arrives. */
    long pollTracees();
  }

  /**
   * A prototype in which one thread traces all sandboxes of the worker, which saves a wake-up per
   * task and step. It is off because a seize or an injected call that blocks then delays every
   * task. Turn it on only to measure. See journal/stop-cost.md.
   */
  public static final boolean IS_SHARED = Boolean.getBoolean("freezeframe.sharedTracer");

  private static final Duration REAP_INTERVAL = Duration.ofMillis(1);
  private static final ScheduledThreadPoolExecutor SHARED_THREAD =
      new ScheduledThreadPoolExecutor(
          1, ThreadPriority.TASK_PATH.createThreadFactory("sandbox-tracer"));

  static {
    SHARED_THREAD.setRemoveOnCancelPolicy(true);
  }

  private final BooleanSupplier reaper;
  private final AtomicBoolean hasQueuedTurn = new AtomicBoolean();

  /** Only the shared thread uses these. */
  private Future<?> nextPoll = CompletableFuture.completedFuture(true);

  private boolean hasFinished;

  private final Poller poller;
  private final Runnable closeListener;
  private final BlockingQueue<Runnable> requests = new LinkedBlockingQueue<>();
  private volatile boolean closed;
  private boolean started;

  /**
   * @param reaper kills the tracees in place of the thread's exit, and returns whether all are gone
   * @param closeListener is the last action of a thread that has started
   */
  public TracerThread(Poller poller, BooleanSupplier reaper, Runnable closeListener) {
    this.reaper = reaper;
    this.closeListener = closeListener;
    this.poller = poller;
  }

  /**
   * Runs {@code action} after all earlier ones, and starts the thread if necessary. Once this is
   * closed, the result is {@code closedResult}.
   */
  public synchronized <T> CompletableFuture<T> submitAction(T closedResult, Supplier<T> action) {
    if (closed) {
      return CompletableFuture.completedFuture(closedResult);
    }
    started |= IS_SHARED;
    if (!started) {
      try {
        ThreadPriority.TASK_PATH
            .createThreadFactory("sandbox-tracer")
            .newThread(this::runRequests)
            .start();
      } catch (OutOfMemoryError e) {
        // The JVM reports a limit on processes in this way.
        return CompletableFuture.failedFuture(e);
      }
      started = true;
    }
    return CompletableFuture.supplyAsync(
        () -> closed ? closedResult : action.get(), this::addRequest);
  }

  /** Returns whether a request waits for the thread, or it is to exit. */
  public boolean hasRequest() {
    return closed || !requests.isEmpty();
  }

  @Override
  public synchronized void close() {
    closed = true;
    addRequest(() -> {});
  }

  private void addRequest(Runnable request) {
    requests.add(request);
    if (IS_SHARED && started) {
      queueTurn();
    }
  }

  private void queueTurn() {
    if (!hasQueuedTurn.getAndSet(true)) {
      SHARED_THREAD.execute(this::runTurn);
    }
  }

  /** One iteration of {@link #runRequests}, after which the other sandboxes have their turns. */
  private void runTurn() {
    hasQueuedTurn.set(false);
    nextPoll.cancel(false);
    Runnable request = requests.poll();
    if (request != null) {
      request.run();
    }
    long delayNanos = closed ? finishTracing() : poller.pollTracees();
    if (delayNanos == 0 || !requests.isEmpty()) {
      queueTurn();
    } else if (delayNanos != Long.MAX_VALUE) {
      nextPoll = SHARED_THREAD.schedule(this::queueTurn, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private long finishTracing() {
    if (!reaper.getAsBoolean()) {
      return REAP_INTERVAL.toNanos();
    }
    if (!hasFinished) {
      hasFinished = true;
      closeListener.run();
    }
    return Long.MAX_VALUE;
  }

  private void runRequests() {
    long delayNanos = Long.MAX_VALUE;
    try {
      while (!closed) {
        Runnable request = requests.poll(delayNanos, TimeUnit.NANOSECONDS);
        if (request != null) {
          request.run();
        }
        delayNanos = closed ? 0 : poller.pollTracees();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      close();
      requests.forEach(Runnable::run);
      closeListener.run();
    }
  }
}
