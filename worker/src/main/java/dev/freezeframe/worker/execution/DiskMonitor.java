package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.BlobStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts cached blobs when anything else fills the file system, such as a task or another worker,
 * and reports when that is not enough.
 */
final class DiskMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** With less free space, a write of a task may have failed, whatever its exit code says. */
  static final long FULL_DISK_BYTES = 1 << 20;

  private final BlobStore store;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean lowOnSpace;
  private volatile long fullUntilNanos = System.nanoTime();

  DiskMonitor(BlobStore store) {
    this.store = store;
  }

  /** Calls {@code listener} with each new value of {@link #isLowOnSpace}. */
  void start(Consumer<Boolean> listener) {
    executor.execute(
        () -> {
          try {
            while (true) {
              checkSpace(listener);
              Thread.sleep(CHECK_INTERVAL);
            }
          } catch (InterruptedException _) {
            // The worker is stopping.
          }
        });
  }

  boolean isLowOnSpace() {
    return lowOnSpace;
  }

  /** A disk that one check finds full counts as full until the next check. */
  boolean wasFullSince(long startNanos) {
    return fullUntilNanos - startNanos > 0;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void checkSpace(Consumer<Boolean> listener) {
    try {
      store.evictBlobs(0);
    } catch (IOException e) {
      LOGGER.atWarn().setCause(e).log("cannot evict cached blobs");
    }
    long freeBytes = store.getFreeBytes();
    if (freeBytes < FULL_DISK_BYTES) {
      fullUntilNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
    }
    boolean isLow = freeBytes < store.getHeadroomBytes() / 2;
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
