package dev.freezeframe.workflow;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/**
 * Applies a function to each index of a range, on several threads if the range is large. Results
 * and exceptions are those of a sequential loop.
 */
final class ParallelRanges {
  static final int MAX_THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  private static final int MIN_TASKS_PER_THREAD = 400;

  private ParallelRanges() {}

  /** Returns the result for each task index. */
  static <T> List<T> mapTasks(int taskCount, IntFunction<T> function) {
    return mapIndexes(taskCount, MIN_TASKS_PER_THREAD, function);
  }

  static void forEachTask(int taskCount, IntConsumer action) {
    mapTasks(
        taskCount,
        index -> {
          action.accept(index);
          return true;
        });
  }

  static <T> List<T> mapIndexes(int count, int minCountPerThread, IntFunction<T> function) {
    int rangeSize = Math.ceilDiv(count, Math.clamp(count / minCountPerThread, 1, MAX_THREAD_COUNT));
    List<CompletableFuture<List<T>>> laterRanges = new ArrayList<>();
    for (int index = rangeSize; index < count; index += rangeSize) {
      int start = index;
      laterRanges.add(
          CompletableFuture.supplyAsync(
              () -> mapRange(start, Math.min(count, start + rangeSize), function)));
    }
    List<T> results = mapRange(0, rangeSize, function);
    try {
      laterRanges.forEach(range -> results.addAll(range.join()));
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw e;
      }
    }
    return results;
  }

  private static <T> List<T> mapRange(int start, int end, IntFunction<T> function) {
    List<T> results = new ArrayList<>(end - start);
    for (int index = start; index < end; index++) {
      results.add(function.apply(index));
    }
    return results;
  }
}
