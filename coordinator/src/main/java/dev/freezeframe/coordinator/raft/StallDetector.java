package dev.freezeframe.coordinator.raft;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Times the disk operations in progress, at most one for each thread. Thread-safe. */
final class StallDetector {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  private final Map<Thread, Long> operationStartNanos = new ConcurrentHashMap<>();

  void startOperation() {
    operationStartNanos.put(Thread.currentThread(), System.nanoTime());
  }

  void finishOperation() {
    operationStartNanos.remove(Thread.currentThread());
  }

  /** Returns whether an operation in progress has exceeded {@link #STALL_TIMEOUT}. */
  boolean hasStalledOperation() {
    long nowNanos = System.nanoTime();
    return operationStartNanos.values().stream()
        .anyMatch(startNanos -> nowNanos - startNanos > STALL_TIMEOUT.toNanos());
  }
}
