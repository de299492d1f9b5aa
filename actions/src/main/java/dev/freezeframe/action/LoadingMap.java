package dev.freezeframe.action;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Loads each value once, while the other threads that need it wait. Unlike in {@link
 * ConcurrentHashMap#computeIfAbsent}, a loader may block and fail. Thread-safe.
 */
public final class LoadingMap<K, V> {
  /** After a failure, the next caller's loader runs. */
  public interface Loader<V> {
    V loadValue() throws IOException;
  }

  private final Map<K, V> values = new ConcurrentHashMap<>();
  private final Map<K, Object> locks = new ConcurrentHashMap<>();

  public V getOrLoad(K key, Loader<V> loader) throws IOException {
    V value = values.get(key);
    if (value != null) {
      return value;
    }
    synchronized (locks.computeIfAbsent(key, _ -> new Object())) {
      value = values.get(key);
      if (value == null) {
        value = loader.loadValue();
        values.put(key, value);
      }
      return value;
    }
  }

  /** Concurrent callers of {@link #getOrLoad} may then load one value twice. */
  void clear() {
    values.clear();
    locks.clear();
  }
}
