package dev.freezeframe.benchmarks.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Applies a blocking function to many values at once. */
public final class ParallelCalls {
  /** A function that may block and fail. */
  public interface BlockingFunction<T, R> {
    R apply(T value) throws IOException, InterruptedException;
  }

  private ParallelCalls() {}

  /** Returns the results in the order of {@code values}. A failure interrupts the other calls. */
  public static <T, R> List<R> mapAll(
      List<T> values, int threadCount, BlockingFunction<T, R> function)
      throws InterruptedException {
    ExecutorService executor = Executors.newFixedThreadPool(Math.max(1, threadCount));
    try {
      List<Future<R>> futures =
          values.stream().map(value -> executor.submit(() -> function.apply(value))).toList();
      List<R> results = new ArrayList<>();
      for (Future<R> future : futures) {
        results.add(getResult(future));
      }
      return results;
    } finally {
      executor.shutdownNow();
    }
  }

  public static <R> R getResult(Future<R> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getMessage(), e.getCause());
    }
  }
}
