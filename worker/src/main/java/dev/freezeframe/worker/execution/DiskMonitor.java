package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.StoreSpace;
import dev.freezeframe.transport.BackgroundLoop;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts cached blobs when anything else fills the file system, such as a task or another worker,
 * and reports when that is not enough. It also records when space was short, so that a failure can
 * be attributed to the disk.
 */
final class DiskMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long MIN_CHECK_INTERVAL_MS = 4;
  private static final long MAX_CHECK_INTERVAL_MS = 200;

  /**
   * About the speed of writes to the page cache. Checks speed up as the time to fill the disk at
   * this rate shrinks.
   */
  private static final long MAX_WRITE_BYTES_PER_MS = 4 << 20;

  /** With less free space, the disk can fill and be emptied again between two checks. */
  static final long NEARLY_FULL_DISK_BYTES = MIN_CHECK_INTERVAL_MS * MAX_WRITE_BYTES_PER_MS;

  /** With less free space, a write of a task may have failed, whatever its exit code says. */
  static final long FULL_DISK_BYTES = 1 << 20;

  /** An attempt starts only with this much free space. */
  static final long MIN_START_BYTES = 2 * FULL_DISK_BYTES;

  private final StoreSpace space;
  private final BackgroundLoop loop =
      new BackgroundLoop(Thread.ofVirtual().name("disk-monitor"), this::checkSpace);
  private Consumer<Boolean> listener = _ -> {};
  private boolean lowOnSpace;
  private volatile long lastNearlyFullNanos = System.nanoTime();
  private volatile long lastBelowHeadroomNanos = lastNearlyFullNanos;

  DiskMonitor(StoreSpace space) {
    this.space = space;
  }

  /** Calls {@code listener} with true when space becomes low, and with false when that ends. */
  void start(Consumer<Boolean> listener) {
    this.listener = listener;
    loop.start();
  }

  boolean wasNearlyFullSince(long startNanos) {
    return lastNearlyFullNanos - startNanos > 0;
  }

  boolean wasBelowHeadroomSince(long startNanos) {
    return lastBelowHeadroomNanos - startNanos > 0;
  }

  /** Returns the free space, and records it if it is short. */
  long measureFreeBytes() {
    long freeBytes = space.getFreeBytes();
    if (freeBytes < NEARLY_FULL_DISK_BYTES) {
      lastNearlyFullNanos = System.nanoTime();
    }
    if (freeBytes < space.getHeadroomBytes()) {
      lastBelowHeadroomNanos = System.nanoTime();
    }
    return freeBytes;
  }

  @Override
  public void close() {
    loop.close();
  }

  private void checkSpace() throws InterruptedException {
    // Eviction would hide that the disk was full.
    measureFreeBytes();
    try {
      space.evictBlobs(0);
    } catch (IOException e) {
      LOGGER.atWarn().setCause(e).log("cannot evict cached blobs");
    }
    long freeBytes = measureFreeBytes();
    reportLowSpace(freeBytes);
    Thread.sleep(
        Math.clamp(
            (freeBytes - NEARLY_FULL_DISK_BYTES) / MAX_WRITE_BYTES_PER_MS,
            MIN_CHECK_INTERVAL_MS,
            MAX_CHECK_INTERVAL_MS));
  }

  private void reportLowSpace(long freeBytes) {
    boolean isLow = freeBytes < space.getHeadroomBytes() / 2;
    if (isLow != lowOnSpace) {
      lowOnSpace = isLow;
      LOGGER
          .atInfo()
          .addKeyValue("free_bytes", freeBytes)
          .log(isLow ? "disk space is low" : "disk space is no longer low");
      listener.accept(isLow);
    }
  }
}
