package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.Descriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the failed write-backs of a file system, after which any unsynced file may read as zeros.
 *
 * <p>{@code syncfs} reports them, but writes every dirty page. On a volatile overlay it writes
 * nothing, and fails for good once the upper file system has had an error since the mount. So the
 * file system itself is synced only while there is no intact overlay. Thread-safe.
 */
final class WritebackMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WritebackMonitor.class);

  private final Descriptor directory;
  private final Supplier<Optional<Descriptor>> overlayFactory;
  private volatile Optional<Descriptor> overlay = Optional.empty();
  private volatile long errorCount;
  private long lastSyncStartNanos = System.nanoTime();

  /**
   * {@code overlayFactory} opens a new volatile overlay on the file system of {@code directory}.
   */
  WritebackMonitor(Path directory, Supplier<Optional<Descriptor>> overlayFactory)
      throws IOException {
    this.directory = Descriptor.openFile(directory, Descriptor.Access.READ);
    this.overlayFactory = overlayFactory;
  }

  /** Takes ownership of the first overlay, which spares a sync. No file may be in use yet. */
  void setOverlay(Optional<Descriptor> initialOverlay) {
    overlay = initialOverlay;
  }

  /** Returns the result of the last {@link #countErrors}. */
  long getErrorCount() {
    return errorCount;
  }

  /** Returns a number that has risen if a write-back has failed since an earlier call. Blocks. */
  long countErrors() {
    long requestNanos = System.nanoTime();
    synchronized (this) {
      if (lastSyncStartNanos - requestNanos <= 0
          && !overlay.map(Descriptor::trySyncFileSystem).orElse(false)) {
        overlay.ifPresent(Descriptor::close);
        // First, so that the sync reports every error that the new overlay does not.
        overlay = overlayFactory.get();
        lastSyncStartNanos = System.nanoTime();
        if (!directory.trySyncFileSystem()) {
          LOGGER.warn("A write-back has failed on the file system of the data directory");
          errorCount = errorCount + 1;
        }
      }
      return errorCount;
    }
  }

  @Override
  public void close() {
    overlay.ifPresent(Descriptor::close);
    directory.close();
  }
}
