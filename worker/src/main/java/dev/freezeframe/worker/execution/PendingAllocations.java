package dev.freezeframe.worker.execution;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The announced {@code fallocate} calls whose effect the free space may not show yet. The worker
 * does not learn when such a call returns. Not thread-safe.
 */
final class PendingAllocations {
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private record Allocation(long sizeBytes, long previousFreeBytes, long startNanos) {}

  private final Map<Integer, Allocation> allocationsByThread = new HashMap<>();

  /** The thread's previous call has returned, so this one replaces it. */
  void addAllocation(int threadId, long sizeBytes, long freeBytes) {
    allocationsByThread.put(threadId, new Allocation(sizeBytes, freeBytes, System.nanoTime()));
  }

  /** Returns how much of {@code freeBytes} the calls may still take. */
  long countClaimedBytes(long freeBytes) {
    allocationsByThread
        .entrySet()
        .removeIf(
            entry ->
                countRemainingBytes(entry.getValue(), freeBytes) <= 0
                    || System.nanoTime() - entry.getValue().startNanos() > MAX_AGE.toNanos()
                    || !Files.exists(Path.of("/proc/" + entry.getKey())));
    return Math.min(
        freeBytes,
        allocationsByThread.values().stream()
            .mapToLong(
                allocation -> Math.min(freeBytes, countRemainingBytes(allocation, freeBytes)))
            .sum());
  }

  private static long countRemainingBytes(Allocation allocation, long freeBytes) {
    return allocation.sizeBytes() - Math.max(0, allocation.previousFreeBytes() - freeBytes);
  }
}
