package dev.freezeframe.worker.node;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a full collection once the heap has grown well beyond what survived the last one. The serial
 * collector would instead expand the old generation to the maximum heap size before collecting it.
 */
final class HeapLimiter {
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration BUSY_CHECK_INTERVAL = Duration.ofMillis(100);

  /** The change of the used heap between two checks from which the worker counts as busy. */
  private static final long MIN_BUSY_CHANGE_BYTES = 256 << 10;

  /** Keeps full collections rare, since each one pauses the control thread too. */
  private static final long MIN_LIMIT_BYTES = 56 << 20;

  /** Includes the young generation. */
  private static final long MIN_GROWTH_BYTES = 14 << 20;

  private HeapLimiter() {}

  /** Starts a daemon thread that runs until the process exits. */
  static void start() {
    Thread.startVirtualThread(HeapLimiter::monitorHeap);
  }

  private static void monitorHeap() {
    long limitBytes = MIN_LIMIT_BYTES;
    long usedBytes = 0;
    boolean busy = false;
    while (true) {
      LockSupport.parkNanos((busy ? BUSY_CHECK_INTERVAL : IDLE_CHECK_INTERVAL).toNanos());
      long previousBytes = usedBytes;
      usedBytes = getUsedBytes();
      busy = Math.abs(usedBytes - previousBytes) > MIN_BUSY_CHANGE_BYTES;
      if (usedBytes > limitBytes) {
        System.gc();
        long liveBytes = getUsedBytes();
        limitBytes =
            Math.max(MIN_LIMIT_BYTES, liveBytes + Math.max(MIN_GROWTH_BYTES, liveBytes / 4));
      }
    }
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
