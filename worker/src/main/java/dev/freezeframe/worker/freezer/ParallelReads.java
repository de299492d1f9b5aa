package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ThreadPriority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the procfs reads for a process with many threads over several CPUs. The caller takes
 * part, and waits only for batches that have begun, so a read that blocks delays no other task.
 */
final class ParallelReads {
  /** About a millisecond of reads. */
  static final int BATCH_SIZE = 128;

  private static final int POOL_SIZE =
      Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 7);
  private static final Executor POOL =
      new ThreadPoolExecutor(
          /* corePoolSize= */ 0,
          POOL_SIZE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          ThreadPriority.TASK_PATH.createThreadFactory("procfs-reader"),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Must be thread-safe, and make no ptrace request. */
  interface Reader<T, R> {
    R readItem(T item) throws IOException;
  }

  private ParallelReads() {}

  /** Returns the results in the order of {@code items}. Every read has ended, also if one fails. */
  static <T, R> List<R> readItems(List<T> items, Reader<T, R> reader) throws IOException {
    if (items.size() <= BATCH_SIZE) {
      return readBatch(items, reader);
    }
    Queue<Runnable> pendingBatches = new ConcurrentLinkedQueue<>();
    List<CompletableFuture<List<R>>> results = new ArrayList<>();
    for (int start = 0; start < items.size(); start += BATCH_SIZE) {
      List<T> batch = items.subList(start, Math.min(start + BATCH_SIZE, items.size()));
      results.add(
          CompletableFuture.supplyAsync(
              () -> {
                try {
                  return readBatch(batch, reader);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              },
              pendingBatches::add));
    }
    try {
      for (int count = 0; count < POOL_SIZE && pendingBatches.size() > 1; count++) {
        POOL.execute(() -> runBatches(pendingBatches));
      }
    } catch (OutOfMemoryError _) {
      // The JVM reports a limit on processes in this way. The caller runs the remaining batches.
    }
    runBatches(pendingBatches);
    try {
      CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
    return results.stream().flatMap(result -> result.join().stream()).toList();
  }

  private static void runBatches(Queue<Runnable> batches) {
    for (Runnable batch = batches.poll(); batch != null; batch = batches.poll()) {
      batch.run();
    }
  }

  private static <T, R> List<R> readBatch(List<T> items, Reader<T, R> reader) throws IOException {
    List<R> results = new ArrayList<>(items.size());
    for (T item : items) {
      results.add(reader.readItem(item));
    }
    return results;
  }
}
