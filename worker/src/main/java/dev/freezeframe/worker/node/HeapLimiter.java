package dev.freezeframe.worker.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
  private static final long PREFERRED_LIMIT_BYTES = 56 << 20;

  /** Leaves a margin below 200 MiB for what is allocated between two checks. */
  private static final long TARGET_RESIDENT_BYTES = 180 << 20;

  private static final Pattern RESIDENT_KIBIBYTES = Pattern.compile("VmRSS:\\s*(\\d+)");

  /** Includes the young generation. */
  private static final long MIN_GROWTH_BYTES = 14 << 20;

  private HeapLimiter() {}

  /** Starts a daemon thread that runs until the process exits. */
  static void start() {
    Thread.startVirtualThread(HeapLimiter::monitorHeap);
  }

  /** Returns the used heap above which to collect. Connections and direct buffers lower it. */
  static long computeLimitBytes(long liveBytes, long nonHeapResidentBytes) {
    return Math.max(
        liveBytes + Math.max(MIN_GROWTH_BYTES, liveBytes / 4),
        Math.min(PREFERRED_LIMIT_BYTES, TARGET_RESIDENT_BYTES - nonHeapResidentBytes));
  }

  private static void monitorHeap() {
    long liveBytes = getUsedBytes();
    long peakUsedBytes = 0;
    long usedBytes = 0;
    boolean busy = false;
    while (true) {
      LockSupport.parkNanos((busy ? BUSY_CHECK_INTERVAL : IDLE_CHECK_INTERVAL).toNanos());
      long previousBytes = usedBytes;
      usedBytes = getUsedBytes();
      busy = Math.abs(usedBytes - previousBytes) > MIN_BUSY_CHANGE_BYTES;
      peakUsedBytes = Math.max(peakUsedBytes, usedBytes);
      // The first condition spares an idle worker the read from procfs.
      if (usedBytes > liveBytes + MIN_GROWTH_BYTES
          && usedBytes
              > computeLimitBytes(liveBytes, estimateNonHeapResidentBytes(peakUsedBytes))) {
        System.gc();
        liveBytes = getUsedBytes();
      }
    }
  }

  /** Committed heap that has never been used is not resident. */
  private static long estimateNonHeapResidentBytes(long peakUsedBytes) {
    long heapBytes = Math.min(peakUsedBytes, Runtime.getRuntime().totalMemory());
    try {
      Matcher resident = RESIDENT_KIBIBYTES.matcher(Files.readString(Path.of("/proc/self/status")));
      return resident.find() ? (Long.parseLong(resident.group(1)) << 10) - heapBytes : 0;
    } catch (IOException _) {
      // The worker is out of descriptors, and PREFERRED_LIMIT_BYTES applies until the next check.
      return 0;
    }
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
