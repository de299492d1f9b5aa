package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.coordinator.blocking.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the CPU time of the reads that visit every task of a run, whatever the number of clients.
 * They execute on a few threads, and one at a time for each run. Equal reads that wait for their
 * turn share one execution, which starts after all of them have arrived, so no result is outdated.
 * Thread-safe.
 */
final class SharedReads {
  private static final int PROCESSORS_PER_THREAD = 4;
  private static final int MIN_THREAD_COUNT = 2;

  private record Key(String run, Object query) {}

  private final Executor pool;
  private final Map<Key, FutureTask<Object>> waitingReads = new HashMap<>();
  private final Map<String, CompletableFuture<Void>> lastReadsByRun = new HashMap<>();

  SharedReads() {
    this(createPool());
  }

  SharedReads(Executor pool) {
    this.pool = pool;
  }

  /** Uses platform threads, since a long read would occupy a carrier that a pause request needs. */
  private static Executor createPool() {
    int threadCount =
        Math.max(
            MIN_THREAD_COUNT, Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_THREAD);
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("task-reads").daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Returns the result of {@code read}, or of another read of {@code run} with an equal query. */
  Object executeRead(String run, Object query, Callable<Object> read) throws InterruptedException {
    return Futures.await(enqueueRead(run, query, read));
  }

  synchronized FutureTask<Object> enqueueRead(String run, Object query, Callable<Object> read) {
    Key key = new Key(run, query);
    FutureTask<Object> waiting = waitingReads.get(key);
    if (waiting != null) {
      return waiting;
    }
    FutureTask<Object> task = new FutureTask<>(read);
    waitingReads.put(key, task);
    CompletableFuture<Void> execution =
        lastReadsByRun
            .getOrDefault(run, CompletableFuture.completedFuture(null))
            .thenRunAsync(
                () -> {
                  stopSharing(key);
                  task.run();
                },
                pool);
    lastReadsByRun.put(run, execution);
    var _ = execution.thenRun(() -> removeIfLast(run, execution));
    return task;
  }

  private synchronized void stopSharing(Key key) {
    waitingReads.remove(key);
  }

  private synchronized void removeIfLast(String run, CompletableFuture<Void> execution) {
    lastReadsByRun.remove(run, execution);
  }
}
