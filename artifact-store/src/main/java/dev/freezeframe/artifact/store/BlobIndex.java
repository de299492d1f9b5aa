package dev.freezeframe.artifact.store;

import dev.freezeframe.protocol.Digest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/** Which blobs are stored, which are referenced, and which to evict next. Not thread-safe. */
final class BlobIndex {
  /** A generation tells a blob's file from an earlier file of the same blob. */
  private final Map<Digest, Long> generations = new HashMap<>();

  private final Map<Digest, Integer> referenceCounts = new HashMap<>();

  /** Stored blobs without references, least recently released first. */
  private final SequencedSet<Digest> evictable = new LinkedHashSet<>();

  private long lastGeneration;
  private long totalBytes;
  private long evictableBytes;

  Optional<Long> findGeneration(Digest digest) {
    return Optional.ofNullable(generations.get(digest));
  }

  void addBlob(Digest digest) {
    generations.put(digest, ++lastGeneration);
    totalBytes += digest.getSizeBytes();
    if (!referenceCounts.containsKey(digest)) {
      markEvictable(digest);
    }
  }

  void removeBlob(Digest digest) {
    generations.remove(digest);
    totalBytes -= digest.getSizeBytes();
    unmarkEvictable(digest);
  }

  /** The blob need not be stored yet. */
  void addReference(Digest digest) {
    referenceCounts.merge(digest, 1, Integer::sum);
    unmarkEvictable(digest);
  }

  void removeReference(Digest digest) {
    if (referenceCounts.computeIfPresent(digest, (_, count) -> count == 1 ? null : count - 1)
            == null
        && generations.containsKey(digest)) {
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
