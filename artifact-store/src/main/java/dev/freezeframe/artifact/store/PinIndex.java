package dev.freezeframe.artifact.store;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.PinRecord;
import dev.freezeframe.protocol.PinStatus;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The pins of {@link PinnedBundles} in memory, and what they take of the heap and the disk. Callers
 * serialize everything except {@link #findBlob} and {@link #getBlobs}.
 */
final class PinIndex {
  /** An upper bound on what the log spends on one reference to a blob. */
  private static final int REFERENCE_BYTES = 64;

  /** An estimate of the heap that a pinned blob takes here and in the {@link BlobIndex}. */
  static final int BLOB_MEMORY_BYTES = 512;

  /** The heap of one element of a pin's list of blobs. */
  private static final int REFERENCE_MEMORY_BYTES = 4;

  private record Pin(List<Digest> blobs, long revision, long pinnedNanos) {}

  static final class PinnedBlob {
    /** Shared by all pins of the blob, since successive uploads have most blobs in common. */
    final Digest digest;

    int pinCount;

    /** The offset of the record of a small blob. */
    OptionalLong logOffset = OptionalLong.empty();

    /** Set once the synced file is gone. A fetch may bring another, but does not sync it. */
    volatile boolean discarded;

    PinnedBlob(Digest digest) {
      this.digest = digest;
    }
  }

  private final BlobStore store;
  private final Map<String, Pin> pins = new HashMap<>();
  private final Map<Digest, PinnedBlob> pinnedBlobs = new ConcurrentHashMap<>();
  private long referenceCount;
  private long lastRevision;

  /** An estimate of the size of the log after compaction. */
  private long liveLogBytes;

  PinIndex(BlobStore store) {
    this.store = store;
  }

  long getLiveLogBytes() {
    return liveLogBytes;
  }

  Set<String> getBundleIds() {
    return pins.keySet();
  }

  Collection<PinnedBlob> getBlobs() {
    return pinnedBlobs.values();
  }

  Optional<PinnedBlob> findBlob(Digest digest) {
    return Optional.ofNullable(pinnedBlobs.get(digest));
  }

  List<Digest> listBlobs(String bundleId) {
    Pin pin = pins.get(bundleId);
    return pin == null ? List.of() : pin.blobs();
  }

  /** The pin counts as damaged if one of its blobs is not durable, or unless {@code isLogged}. */
  Optional<PinStatus> describePin(String bundleId, boolean isLogged, long nowNanos) {
    return Optional.ofNullable(pins.get(bundleId))
        .map(
            pin ->
                PinStatus.newBuilder()
                    .setBundleId(bundleId)
                    .setRevision(pin.revision())
                    .setSizeBytes(pin.blobs().stream().mapToLong(this::getBytesPerPin).sum())
                    .setMemoryBytes(
                        pin.blobs().stream().mapToLong(this::getMemoryBytesPerPin).sum())
                    .setAgeMs(TimeUnit.NANOSECONDS.toMillis(nowNanos - pin.pinnedNanos()))
                    .setDamaged(!isLogged || !pin.blobs().stream().allMatch(this::isDurable))
                    .build());
  }

  /** Returns the blobs of the removed pin, or nothing if it has another revision or is gone. */
  Optional<List<Digest>> removePin(PinStatus status) {
    Pin pin = pins.get(status.getBundleId());
    if (pin == null || pin.revision() != status.getRevision()) {
      return Optional.empty();
    }
    releasePin(pins.remove(status.getBundleId()));
    return Optional.of(pin.blobs());
  }

  /**
   * A record that follows damage may not be a real one, so it only adds to the pins. The leader
   * collects a pin that comes back.
   */
  void replayRecord(PinRecord record, boolean followsDamage) throws IOException {
    if (record.hasPin()) {
      String bundleId = record.getPin().getBundleId();
      Set<Digest> blobs = new LinkedHashSet<>(followsDamage ? listBlobs(bundleId) : List.of());
      blobs.addAll(record.getPin().getBlobsList());
      addPin(bundleId, blobs);
    } else if (!followsDamage) {
      if (!record.hasUnpinnedBundleId()) {
        throw new IOException("the pin log has a record of an unknown kind");
      }
      releasePin(pins.remove(record.getUnpinnedBundleId()));
    }
  }

  /** A worker that ran out of heap could not start again either, since it would replay the pins. */
  void checkMemory(String bundleId, Set<Digest> blobs, long memoryCapacityBytes)
      throws IOException {
    long addedBytes =
        (long) BLOB_MEMORY_BYTES
                * blobs.stream().filter(blob -> !pinnedBlobs.containsKey(blob)).count()
            + (long) REFERENCE_MEMORY_BYTES * (blobs.size() - listBlobs(bundleId).size());
    long usedBytes =
        (long) BLOB_MEMORY_BYTES * pinnedBlobs.size() + REFERENCE_MEMORY_BYTES * referenceCount;
    if (addedBytes > 0 && usedBytes + addedBytes > memoryCapacityBytes) {
      throw new IOException(
          ("the index of %d more files does not fit in the worker's heap beside that of %d saved ones;"
                  + " delete runs, raise -Xmx, or put the files in an archive")
              .formatted(blobs.size(), pinnedBlobs.size()));
    }
  }

  /** A blob that was found corrupt or missing may since have been fetched into the cache. */
  boolean isDurable(Digest pinned) {
    PinnedBlob blob = requireNonNull(pinnedBlobs.get(pinned));
    return store.containsBlob(pinned)
        && (BlobStore.isSmall(pinned.getSizeBytes())
            ? blob.logOffset.isPresent()
            : !blob.discarded);
  }

  List<PinnedBlob> addPin(String bundleId, Collection<Digest> digests) {
    List<PinnedBlob> blobs =
        digests.stream()
            .map(digest -> pinnedBlobs.computeIfAbsent(digest, PinnedBlob::new))
            .toList();
    for (PinnedBlob blob : blobs) {
      if (blob.pinCount++ == 0) {
        store.addReference(blob.digest);
        liveLogBytes += getLoggedBytes(blob.digest);
      }
    }
    referenceCount += blobs.size();
    liveLogBytes += (blobs.size() + 1L) * REFERENCE_BYTES;
    Pin pin =
        new Pin(
            blobs.stream().map(blob -> blob.digest).toList(), ++lastRevision, System.nanoTime());
    releasePin(pins.put(bundleId, pin));
    return blobs;
  }

  private void releasePin(@Nullable Pin pin) {
    if (pin == null) {
      return;
    }
    referenceCount -= pin.blobs().size();
    liveLogBytes -= (pin.blobs().size() + 1L) * REFERENCE_BYTES;
    for (Digest digest : pin.blobs()) {
      if (--requireNonNull(pinnedBlobs.get(digest)).pinCount == 0) {
        pinnedBlobs.remove(digest);
        store.removeReference(digest);
        liveLogBytes -= getLoggedBytes(digest);
      }
    }
  }

  private long getBytesPerPin(Digest pinned) {
    // A small blob has a record and an extent, whose space a rewrite of the log can take.
    long sizeBytes = pinned.getSizeBytes();
    long occupiedBytes =
        BlobStore.isSmall(pinned.getSizeBytes())
            ? sizeBytes + ExtentFile.getExtentBytes(sizeBytes)
            : sizeBytes;
    return occupiedBytes / requireNonNull(pinnedBlobs.get(pinned)).pinCount;
  }

  private long getMemoryBytesPerPin(Digest pinned) {
    return REFERENCE_MEMORY_BYTES
        + (long) BLOB_MEMORY_BYTES / requireNonNull(pinnedBlobs.get(pinned)).pinCount;
  }

  private static long getLoggedBytes(Digest digest) {
    return BlobStore.isSmall(digest.getSizeBytes()) ? digest.getSizeBytes() : 0;
  }
}
