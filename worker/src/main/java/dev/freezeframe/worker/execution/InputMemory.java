package dev.freezeframe.worker.execution;

import java.util.concurrent.Semaphore;

/**
 * Bounds the heap that the attempts of a worker take while they fetch and copy input directories,
 * which grows with the size of the directories' listings. Thread-safe.
 */
final class InputMemory {
  /** An attempt with listings of at most this size, about 2,000 files, never waits. */
  static final long FREE_LISTING_BYTES = 128 << 10;

  /** An entry of about 60 bytes takes about 1,000 while its file is being fetched. */
  private static final int HEAP_BYTES_PER_LISTING_BYTE = 16;

  private final int capacityKibibytes;
  private final Semaphore freeKibibytes;

  /** The right to handle listings of some total size. */
  interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  InputMemory(long heapBytes) {
    this.capacityKibibytes =
        Math.clamp((heapBytes / HEAP_BYTES_PER_LISTING_BYTE) >> 10, 1, 1 << 30);
    this.freeKibibytes = new Semaphore(capacityKibibytes, /* fair= */ true);
  }

  /** Listings beyond the capacity wait until they are alone. */
  Permit acquirePermit(long listingBytes) throws InterruptedException {
    if (listingBytes <= FREE_LISTING_BYTES) {
      return () -> {};
    }
    int kibibytes = Math.clamp(listingBytes >> 10, 1, capacityKibibytes);
    freeKibibytes.acquire(kibibytes);
    return () -> freeKibibytes.release(kibibytes);
  }
}
