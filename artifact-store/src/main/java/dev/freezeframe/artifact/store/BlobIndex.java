package dev.freezeframe.artifact.store;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.Digest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Which blobs are stored, which are referenced, and which to evict next. Thread-safe; a caller that
 * holds its lock makes several calls atomic.
 */
final class BlobIndex {
  private static final int MAX_REMEMBERED_EVICTIONS = 1024;

  /** The heap of a further reference to a blob: a digest of its own, in the sets of a save. */
  private static final int RESERVATION_MEMORY_BYTES = 192;

  private final Map<Digest, StoredBlob> blobs = new HashMap<>();
  private final Map<Digest, Integer> referenceCounts = new HashMap<>();

  /** Stored blobs without references, least recently released first. */
  private final SequencedSet<Digest> evictable = new LinkedHashSet<>();

  private final SequencedSet<Digest> evicted = new LinkedHashSet<>();
  private long totalReferenceCount;
  private long totalBytes;
  private long evictableBytes;

  synchronized Optional<StoredBlob> findBlob(Digest digest) {
    return Optional.ofNullable(blobs.get(digest));
  }

  synchronized List<StoredBlob> listBlobs() {
    return List.copyOf(blobs.values());
  }

  synchronized void addBlob(Digest digest, StoredBlob blob) {
    blobs.put(digest, blob);
    totalBytes += digest.getSizeBytes();
    if (!referenceCounts.containsKey(digest)) {
      markEvictable(digest);
    }
  }

  synchronized StoredBlob removeBlob(Digest digest) {
    totalBytes -= digest.getSizeBytes();
    unmarkEvictable(digest);
    return requireNonNull(blobs.remove(digest));
  }

  /** The blob need not be stored yet. */
  synchronized void addReference(Digest digest) {
    referenceCounts.merge(digest, 1, Integer::sum);
    totalReferenceCount++;
    unmarkEvictable(digest);
  }

  synchronized void removeReference(Digest digest) {
    totalReferenceCount--;
    if (referenceCounts.computeIfPresent(digest, (_, count) -> count == 1 ? null : count - 1)
            == null
        && blobs.containsKey(digest)) {
      markEvictable(digest);
    }
  }

  /** Estimates the heap that the pinned and reserved blobs take, here and in their users. */
  synchronized long estimateReferencedMemoryBytes() {
    long blobCount = referenceCounts.size();
    return blobCount * PinIndex.BLOB_MEMORY_BYTES
        + (totalReferenceCount - blobCount) * RESERVATION_MEMORY_BYTES;
  }

  synchronized boolean isReferenced(Digest digest) {
    return referenceCounts.containsKey(digest);
  }

  synchronized boolean isEvictable(Digest digest) {
    return evictable.contains(digest);
  }

  synchronized int getEvictableCount() {
    return evictable.size();
  }

  synchronized Optional<Digest> findLeastRecentlyUsed() {
    return evictable.isEmpty() ? Optional.empty() : Optional.of(evictable.getFirst());
  }

  synchronized long getTotalBytes() {
    return totalBytes;
  }

  synchronized long getEvictableBytes() {
    return evictableBytes;
  }

  synchronized long getReferencedBytes() {
    return totalBytes - evictableBytes;
  }

  synchronized void recordEviction(Digest digest) {
    evicted.addLast(digest);
    if (evicted.size() > MAX_REMEMBERED_EVICTIONS) {
      evicted.removeFirst();
    }
  }

  synchronized boolean wasEvicted(Digest digest) {
    return evicted.contains(digest);
  }

  private void markEvictable(Digest digest) {
    if (evictable.add(digest)) {
      evictableBytes += digest.getSizeBytes();
    }
  }

  private void unmarkEvictable(Digest digest) {
    if (evictable.remove(digest)) {
      evictableBytes -= digest.getSizeBytes();
    }
  }
}
