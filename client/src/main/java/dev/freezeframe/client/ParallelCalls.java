package dev.freezeframe.client;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Sends requests at the same time, and so on separate connections. */
public final class ParallelCalls {
  private ParallelCalls() {}

  /**
   * Returns once every call has ended. They run on platform threads, because the JDK's poller for
   * virtual threads delays the exit of the JVM.
   */
  public static <T> List<Future<T>> runAll(List<Callable<T>> calls) throws InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(calls.size())) {
      return executor.invokeAll(calls);
    }
  }
}
