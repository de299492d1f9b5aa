package dev.freezeframe.worker.node;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a full collection once the heap has grown well beyond what survived the last one. The serial
 * collector would instead expand the old generation to the maximum heap size before collecting it.
 */
final class HeapLimiter {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Keeps full collections rare, since each one pauses the control thread too. */
  private static final long MIN_LIMIT_BYTES = 56 << 20;

  /** Includes the young generation. */
  private static final long MIN_GROWTH_BYTES = 20 << 20;

  private HeapLimiter() {}

  /** Starts a daemon thread that runs until the process exits. */
  static void start() {
    Thread.startVirtualThread(HeapLimiter::monitorHeap);
  }

  private static void monitorHeap() {
    long limitBytes = MIN_LIMIT_BYTES;
    while (true) {
      LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
      if (getUsedBytes() > limitBytes) {
        System.gc();
        long liveBytes = getUsedBytes();
        limitBytes =
            Math.max(MIN_LIMIT_BYTES, liveBytes + Math.max(MIN_GROWTH_BYTES, liveBytes / 3));
      }
    }
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
