package dev.freezeframe.artifact.store;

import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Accounts for the disk space of a {@link BlobStore}, and evicts cached blobs to keep its quota and
 * headroom. Thread-safe.
 */
public final class StoreSpace {
  /** Bounds the memory of the index, which a quota in bytes does not. */
  private static final int MAX_CACHED_BLOB_COUNT = 30_000;

  private static final long MIN_PREALLOCATED_BYTES = 4 << 20;
  private static final long MAX_HEADROOM_BYTES = 8L << 30;

  private final BlobStore store;
  private final BlobIndex index;
  private final Path directory;
  private final long quotaBytes;
  private final long headroomBytes;
  private final AtomicLong incomingBytes = new AtomicLong();

  /** What has been claimed, but not yet allocated by the file system. */
  private final AtomicLong unallocatedBytes = new AtomicLong();

  private volatile long requiredRewriteBytes;

  StoreSpace(BlobStore store, BlobIndex index, Path directory, long quotaBytes) {
    this.store = store;
    this.index = index;
    this.directory = directory;
    this.quotaBytes = quotaBytes;
    this.headroomBytes = Math.min(getCapacityBytes() / 5, MAX_HEADROOM_BYTES);
  }

  /** Returns the size of all stored blobs. */
  public long getTotalBytes() {
    return index.getTotalBytes();
  }

  /** Returns the size of the pinned and reserved blobs. */
  long getReferencedBytes() {
    return index.getReferencedBytes();
  }

  /** Returns the size of the file system. */
  long getCapacityBytes() {
    return directory.toFile().getTotalSpace();
  }

  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  /** Returns the free space after the claimed writes and the eviction of every cached blob. */
  public long getAvailableBytes() {
    return getUnclaimedBytes() + index.getEvictableBytes();
  }

  /** Returns the free space that the cache leaves for the files of running tasks. */
  public long getHeadroomBytes() {
    return headroomBytes;
  }

  /** Returns the free space without which no pin can succeed, or 0. */
  public long getRequiredRewriteBytes() {
    return requiredRewriteBytes;
  }

  /** Records the size of a pin log that must be rewritten before the next pin, or 0. */
  void setRequiredRewriteBytes(long sizeBytes) {
    requiredRewriteBytes = sizeBytes;
  }

  /** Returns what the transfers in progress have yet to write. */
  public long getIncomingBytes() {
    return incomingBytes.get();
  }

  /** Returns how much of the quota the pinned and reserved blobs leave to cached ones. */
  public long getCacheCapacityBytes() {
    return quotaBytes - index.getReferencedBytes();
  }

  /** Evicts cached blobs until {@code sizeBytes} more fit, or none is left. */
  public void evictBlobs(long sizeBytes) throws IOException {
    // The victim is chosen before the check, so that concurrent callers evict the same blob.
    for (Optional<Digest> victim = index.findLeastRecentlyUsed();
        victim.isPresent() && needsEviction(sizeBytes);
        victim = index.findLeastRecentlyUsed()) {
      store.evictBlob(victim.get());
    }
  }

  /**
   * Evicts cached blobs for {@code sizeBytes}, and throws if they still do not fit. Filling the
   * disk instead would fail every task that writes to it.
   */
  public void ensureSpace(long sizeBytes) throws IOException {
    evictBlobs(sizeBytes);
    if (getUnclaimedBytes() < sizeBytes) {
      throw new FileSystemException(
          directory.toString(), null, "No space left on device for " + sizeBytes + " bytes");
    }
  }

  /** Counts {@code sizeBytes} that the caller is about to write outside the store as taken. */
  public SpaceClaim claimSpace(long sizeBytes) {
    return new SpaceClaim(sizeBytes, List.of(unallocatedBytes));
  }

  /**
   * Creates {@code file} for a transfer of {@code sizeBytes}. A large file is preallocated, so that
   * other workers on the file system see its space as taken.
   */
  SpaceClaim allocateFile(Path file, long sizeBytes) throws IOException {
    ensureSpace(sizeBytes);
    Files.write(file, new byte[0]);
    boolean allocated =
        sizeBytes >= MIN_PREALLOCATED_BYTES
            && store.getFileAdvisor().tryPreallocate(file, sizeBytes);
    return new SpaceClaim(
        sizeBytes, allocated ? List.of(incomingBytes) : List.of(incomingBytes, unallocatedBytes));
  }

  private boolean needsEviction(long sizeBytes) {
    return index.getTotalBytes() + sizeBytes > quotaBytes
        || index.getEvictableCount() > MAX_CACHED_BLOB_COUNT
        || !keepsHeadroom(sizeBytes);
  }

  /** Returns whether the headroom stays free after the claimed writes and {@code sizeBytes}. */
  public boolean keepsHeadroom(long sizeBytes) {
    return getUnclaimedBytes() - sizeBytes >= headroomBytes;
  }

  long getUnclaimedBytes() {
    return getFreeBytes() - unallocatedBytes.get();
  }
}
