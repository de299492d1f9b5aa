package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.FileParser;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A procfs file that stays open between reads, because opening costs more than reading. */
final class CachedFile implements AutoCloseable {
  /** Bounds the cache, so that a task with thousands of threads cannot exhaust descriptors. */
  private static final Semaphore CACHE_CAPACITY = new Semaphore(2048);

  private final Descriptor directory;
  private final String relativePath;
  private @Nullable Descriptor cachedDescriptor;

  CachedFile(Descriptor directory, String relativePath) {
    this.directory = directory;
    this.relativePath = relativePath;
  }

  /** Opens the file for later reads, without the locks that a read may take. */
  void openFile() throws ErrnoException {
    readContent(_ -> true);
  }

  <T> T readContent(FileParser<T> parser) throws ErrnoException {
    if (cachedDescriptor == null) {
      Descriptor descriptor = directory.openChild(relativePath);
      if (!CACHE_CAPACITY.tryAcquire()) {
        try (descriptor) {
          return parser.parseFile(descriptor);
        }
      }
      cachedDescriptor = descriptor;
    }
    return parser.parseFile(cachedDescriptor);
  }

  @Override
  public void close() {
    if (cachedDescriptor != null) {
      cachedDescriptor.close();
      cachedDescriptor = null;
      CACHE_CAPACITY.release();
    }
  }
}
