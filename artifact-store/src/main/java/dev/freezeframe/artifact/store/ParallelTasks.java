package dev.freezeframe.artifact.store;

import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking actions on a bounded number of virtual threads. */
public final class ParallelTasks {
  /** Handles one item, including its failures. */
  @FunctionalInterface
  public interface Action<T> {
    void runAction(T item) throws InterruptedException;
  }

  /** Handles one item, or fails with an I/O error. */
  @FunctionalInterface
  public interface IoAction<T> {
    void runAction(T item) throws IOException;
  }

  private ParallelTasks() {}

  /** Like {@link #runAll}, but skips the remaining items after a failure, and throws it. */
  public static <T> void runUntilFailure(
      Collection<T> items, int maxThreadCount, IoAction<T> action)
      throws IOException, InterruptedException {
    Queue<IOException> failures = new ConcurrentLinkedQueue<>();
    runAll(
        items,
        maxThreadCount,
        item -> {
          try {
            if (failures.isEmpty()) {
              action.runAction(item);
            }
          } catch (IOException e) {
            failures.add(e);
          }
        });
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
  }

  /**
   * Returns once every item has been handled. An interruption cancels the actions and waits for
   * them.
   */
  public static <T> void runAll(Collection<T> items, int maxThreadCount, Action<T> action)
      throws InterruptedException {
    Queue<T> pending = new ConcurrentLinkedQueue<>(items);
    Callable<Boolean> drainQueue =
        () -> {
          for (T item = pending.poll();
              item != null && !Thread.currentThread().isInterrupted();
              item = pending.poll()) {
            action.runAction(item);
          }
          return true;
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> result :
          executor.invokeAll(
              Collections.nCopies(Math.min(maxThreadCount, items.size()), drainQueue))) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("a parallel action failed", e);
    }
  }
}
