package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ThreadPriority;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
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

  private final Poller poller;
  private final Runnable closeListener;
  private final BlockingQueue<Runnable> requests = new LinkedBlockingQueue<>();
  private volatile boolean closed;
  private boolean started;

  /** {@code closeListener} is the last action of a thread that has started. */
  public TracerThread(Poller poller, Runnable closeListener) {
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
    return CompletableFuture.supplyAsync(() -> closed ? closedResult : action.get(), requests::add);
  }

  /** Returns whether a request waits for the thread, or it is to exit. */
  public boolean hasRequest() {
    return closed || !requests.isEmpty();
  }

  @Override
  public synchronized void close() {
    closed = true;
    requests.add(() -> {});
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
