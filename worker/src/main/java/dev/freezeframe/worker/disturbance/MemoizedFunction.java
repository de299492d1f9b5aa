package dev.freezeframe.worker.disturbance;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Caches the results of a pattern search, since the tasks of a build run the same programs and
 * scripts, and each is searched at many stops. Thread-safe.
 */
final class MemoizedFunction<T> implements Function<String, T> {
  private static final long MAX_TOTAL_LENGTH = 1 << 20;

  private final Function<String, T> function;
  private final Map<String, T> results = new ConcurrentHashMap<>();
  private final AtomicLong totalLength = new AtomicLong();

  MemoizedFunction(Function<String, T> function) {
    this.function = function;
  }

  @Override
  public T apply(String text) {
    T result = results.get(text);
    if (result == null) {
      result = function.apply(text);
      results.put(text, result);
      if (totalLength.addAndGet(text.length()) > MAX_TOTAL_LENGTH) {
        totalLength.set(0);
        results.clear();
      }
    }
    return result;
  }
}
