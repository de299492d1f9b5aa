package dev.freezeframe.artifact.store;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.Digest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;

/** Which blobs are stored, which are referenced, and which to evict next. Not thread-safe. */
final class BlobIndex {
  /**
   * One stored copy of a blob.
   *
   * @param generation tells this copy from earlier ones of the same blob
   * @param extentOffset where a small blob is in the {@link ExtentFile}; a large one has its own
   *     file
   */
  record Copy(long generation, OptionalLong extentOffset) {}

  private final Map<Digest, Copy> copies = new HashMap<>();

  private final Map<Digest, Integer> referenceCounts = new HashMap<>();

  /** Stored blobs without references, least recently released first. */
  private final SequencedSet<Digest> evictable = new LinkedHashSet<>();

  private long lastGeneration;
  private long totalBytes;
  private long evictableBytes;

  Optional<Copy> findCopy(Digest digest) {
    return Optional.ofNullable(copies.get(digest));
  }

  void addBlob(Digest digest, OptionalLong extentOffset) {
    copies.put(digest, new Copy(++lastGeneration, extentOffset));
    totalBytes += digest.getSizeBytes();
    if (!referenceCounts.containsKey(digest)) {
      markEvictable(digest);
    }
  }

  Copy removeBlob(Digest digest) {
    totalBytes -= digest.getSizeBytes();
    unmarkEvictable(digest);
    return requireNonNull(copies.remove(digest));
  }

  /** The blob need not be stored yet. */
  void addReference(Digest digest) {
    referenceCounts.merge(digest, 1, Integer::sum);
    unmarkEvictable(digest);
  }

  void removeReference(Digest digest) {
    if (referenceCounts.computeIfPresent(digest, (_, count) -> count == 1 ? null : count - 1)
            == null
        && copies.containsKey(digest)) {
      markEvictable(digest);
    }
  }

  boolean isEvictable(Digest digest) {
    return evictable.contains(digest);
  }

  int getEvictableCount() {
    return evictable.size();
  }

  Digest getLeastRecentlyUsed() {
    return evictable.getFirst();
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long getEvictableBytes() {
    return evictableBytes;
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
