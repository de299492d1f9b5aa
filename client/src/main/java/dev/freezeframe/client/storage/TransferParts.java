package dev.freezeframe.client.storage;

import dev.freezeframe.client.ParallelCalls;
import dev.freezeframe.protocol.FileEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Divides the files of a large transfer among concurrent streams. */
final class TransferParts {
  /** Every node handles a stream on one thread, and a worker creates a file for each blob. */
  private static final int MAX_PART_COUNT = 4;

  private TransferParts() {}

  /**
   * Like the other overload, and calls {@code renew} with each result after every {@code
   * renewalInterval} until all transfers have ended.
   */
  static <T> List<T> transferInParts(
      List<FileEntry> files,
      Function<List<FileEntry>, T> transfer,
      Consumer<T> renew,
      Duration renewalInterval)
      throws InterruptedException {
    CountDownLatch unfinished = new CountDownLatch(Math.min(MAX_PART_COUNT, files.size()));
    return transferInParts(
        files,
        part -> {
          T result;
          try {
            result = transfer.apply(part);
          } finally {
            unfinished.countDown();
          }
          try {
            while (!unfinished.await(renewalInterval.toNanos(), TimeUnit.NANOSECONDS)) {
              renew.accept(result);
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
          return result;
        });
  }

  /** Calls {@code transfer} concurrently for parts of about equal size, and returns the results. */
  static <T> List<T> transferInParts(List<FileEntry> files, Function<List<FileEntry>, T> transfer)
      throws InterruptedException {
    List<FileEntry> sorted =
        files.stream()
            .sorted(Comparator.comparingLong(file -> file.getFile().getSizeBytes()))
            .toList();
    List<Callable<T>> transfers = new ArrayList<>();
    for (int partIndex = 0; partIndex < Math.min(MAX_PART_COUNT, files.size()); partIndex++) {
      List<FileEntry> part =
          IntStream.iterate(
                  partIndex, index -> index < sorted.size(), index -> index + MAX_PART_COUNT)
              .mapToObj(sorted::get)
              .toList();
      transfers.add(() -> transfer.apply(part));
    }
    List<T> results = new ArrayList<>();
    for (Future<T> result : ParallelCalls.runAll(transfers)) {
      if (result.state() == Future.State.FAILED) {
        throw result.exceptionNow() instanceof RuntimeException cause
            ? cause
            : new IllegalStateException("a part of the transfer failed", result.exceptionNow());
      }
      results.add(result.resultNow());
    }
    return results;
  }
}
