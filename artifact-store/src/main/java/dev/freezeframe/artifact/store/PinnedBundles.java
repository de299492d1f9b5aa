package dev.freezeframe.artifact.store;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.PinIndex.PinnedBlob;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinRecord;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.SharedPinReceipt;
import dev.freezeframe.protocol.SharedPinRequest;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bundles that this worker keeps durably. Thread-safe.
 *
 * <p>A large blob is synced in place. A small one is copied into the pin log, from which a restart
 * restores it, so any number of small files cost one fsync.
 */
public final class PinnedBundles implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PinnedBundles.class);

  private static final long MIN_COMPACTION_BYTES = 4 << 20;

  /** A save of fewer blobs takes too little heap to be refused before its pin. */
  private static final int MIN_LIMITED_SAVE_BLOB_COUNT = 10_000;

  /** Saves in progress may exceed the capacity of the pins by a fifth, to 80% of the heap. */
  private static final int CAPACITY_TO_EXCESS_RATIO = 5;

  private final BlobStore store;
  private final Incarnation incarnation;
  private final PinIndex index;

  /** The bundles whose records may be missing from the disk, until the log is rewritten. */
  private final Set<String> unsyncedBundles = new HashSet<>();

  private final Runnable damageListener;
  private final PinLog log;
  private final long memoryCapacityBytes;

  /**
   * Restores the pins of {@code store}, which needs no free space.
   *
   * @param damageListener called when a pin turns out to be damaged, or has been restored; must not
   *     block
   */
  public PinnedBundles(BlobStore store, Incarnation incarnation, Runnable damageListener)
      throws IOException {
    this(store, incarnation, damageListener, getMemoryCapacityBytes());
  }

  PinnedBundles(
      BlobStore store, Incarnation incarnation, Runnable damageListener, long memoryCapacityBytes)
      throws IOException {
    this.memoryCapacityBytes = memoryCapacityBytes;
    this.store = store;
    this.index = new PinIndex(store);
    this.incarnation = incarnation;
    this.damageListener = damageListener;
    Map<Digest, Long> logOffsets = new HashMap<>();
    this.log =
        new PinLog(
            store.getLayout().getPinLog(),
            (record, offset, followsDamage) -> {
              if (record.hasBlob()) {
                logOffsets.put(Digests.computeDigest(record.getBlob()), offset);
              } else {
                index.replayRecord(record, followsDamage);
              }
            });
    Set<Digest> syncedBlobs = store.getSyncer().syncPinnedBlobs(listLargeBlobs());
    for (PinnedBlob blob : index.getBlobs()) {
      Long logOffset = logOffsets.get(blob.digest);
      if (logOffset != null) {
        store.getSmallBlobMover().addLoggedBlob(blob.digest, logOffset);
        blob.logOffset = OptionalLong.of(logOffset);
      } else {
        blob.discarded = !syncedBlobs.contains(blob.digest);
      }
    }
    tryCompactLog();
    store.setCorruptionListener(
        digest -> {
          Optional<PinnedBlob> blob = index.findBlob(digest);
          if (blob.isPresent()) {
            blob.get().discarded = true;
            damageListener.run();
          }
        });
  }

  /** Returns the heap that the index of the pinned blobs may take. */
  public static long getMemoryCapacityBytes() {
    return Runtime.getRuntime().maxMemory() / 3 * 2;
  }

  /**
   * Must precede each blob that a save adds to {@code reservation}. Saves could otherwise exhaust
   * the heap before any of them reaches the check of its pin.
   */
  public void checkSaveMemory(Reservation reservation) throws IOException {
    int blobCount = reservation.getBlobCount();
    if (blobCount >= MIN_LIMITED_SAVE_BLOB_COUNT
        && store.estimateReferencedMemoryBytes() - memoryCapacityBytes
            > memoryCapacityBytes / CAPACITY_TO_EXCESS_RATIO) {
      throw new IOException(
          ("the index of over %d files does not fit in the worker's heap beside that of its saved files"
                  + " and other saves; delete runs, raise -Xmx, or put the files in an archive")
              .formatted(blobCount));
    }
  }

  /**
   * Makes every blob of {@code bundle} durable, and returns the receipt.
   *
   * @throws MissingBlobException if the store lacks one of them
   */
  public Incarnation pinBundle(Bundle bundle) throws IOException {
    Set<Digest> blobs = FileTrees.listBlobs(bundle, store);
    try (Reservation reservation = store.createReservation()) {
      blobs.forEach(reservation::addBlob);
      syncLargeBlobs(blobs);
      appendPin(bundle.getId(), blobs);
    }
    syncLog(List.of(bundle.getId()));
    return incarnation;
  }

  /**
   * Pins those bundles whose blobs are intact and durable under other pins, with one fsync. A pin
   * that exists keeps its blobs, because a late request may follow the attempt's own result.
   */
  public SharedPinReceipt sharePins(SharedPinRequest request) throws IOException {
    SharedPinReceipt.Builder receipt = SharedPinReceipt.newBuilder().setIncarnation(incarnation);
    for (Bundle bundle : request.getBundlesList()) {
      try {
        Set<Digest> blobs = FileTrees.listBlobs(bundle, store);
        for (Digest digest : blobs) {
          store.copyBlob(digest, OutputStream.nullOutputStream());
        }
        extendPin(bundle.getId(), blobs);
        receipt.addPinnedBundleIds(bundle.getId());
      } catch (MissingBlobException _) {
        // The receipt omits the bundle.
      }
    }
    syncLog(receipt.getPinnedBundleIdsList());
    return receipt.build();
  }

  /** Returns the blobs of a bundle, or nothing if it is not pinned. */
  public synchronized List<Digest> listBlobs(String bundleId) {
    return index.listBlobs(bundleId);
  }

  /** Returns the inventory of {@code bundleIds}, after opening the file of each large blob. */
  public PinInventory checkPins(List<String> bundleIds) throws IOException {
    for (String bundleId : bundleIds) {
      for (Digest digest : listBlobs(bundleId)) {
        try {
          if (!isSmall(digest)) {
            store.openBlobFile(digest).close();
          }
        } catch (MissingBlobException _) {
          // The inventory lists the pin as damaged.
        }
      }
    }
    return getInventory(Set.copyOf(bundleIds));
  }

  public synchronized PinInventory getInventory() {
    return getInventory(index.getBundleIds());
  }

  private synchronized PinInventory getInventory(Set<String> bundleIds) {
    log.checkFile();
    PinInventory.Builder inventory =
        PinInventory.newBuilder()
            .setIncarnation(incarnation)
            .setMemoryCapacityBytes(memoryCapacityBytes)
            .setCapacityBytes(store.getSpace().getCapacityBytes());
    long nowNanos = System.nanoTime();
    for (String bundleId : bundleIds) {
      index
          .describePin(bundleId, !log.isDamaged() && !unsyncedBundles.contains(bundleId), nowNanos)
          .ifPresent(inventory::addPins);
    }
    return inventory.build();
  }

  /**
   * Removes the pins in {@code garbage}, a part of an earlier inventory, and deletes the blobs that
   * nothing else uses. A bundle that was pinned again since that inventory stays.
   */
  public void unpinBundles(PinInventory garbage) throws IOException {
    if (!garbage.getIncarnation().equals(incarnation)) {
      return;
    }
    for (PinStatus status : garbage.getPinsList()) {
      for (Digest digest : removePin(status)) {
        store.evictBlob(digest);
      }
    }
    tryCompactLog();
  }

  @Override
  public synchronized void close() throws IOException {
    log.close();
  }

  /** Returns the large blobs of all pins. */
  List<Digest> listLargeBlobs() {
    return index.getBlobs().stream()
        .map(blob -> blob.digest)
        .filter(digest -> !isSmall(digest))
        .toList();
  }

  long getLogBytes() {
    return log.getSizeBytes();
  }

  /** Reads every record. {@link #restoreDamagedPins} then replaces a log with a corrupt one. */
  void verifyLog() throws IOException {
    log.verifyRecords();
  }

  /**
   * Makes durable again what this worker can restore by itself: the log, a small blob from its
   * record, and any blob of which the cache has an intact copy.
   */
  void restoreDamagedPins() throws IOException {
    try {
      restoreLog();
    } finally {
      for (PinnedBlob blob : index.getBlobs()) {
        if (blob.discarded) {
          restoreBlob(blob);
        }
      }
    }
  }

  private synchronized void restoreLog() throws IOException {
    log.checkFile();
    if (log.isDamaged()) {
      try {
        compactLogIfDue();
      } finally {
        damageListener.run();
      }
    } else if (!log.needsRewrite()) {
      // A compaction may have lacked space, and a full worker gets no pin that would repeat it.
      compactLogIfDue();
    }
  }

  private void restoreBlob(PinnedBlob blob) throws IOException {
    if (isSmall(blob.digest)) {
      Optional<ByteString> content = findLoggedContent(blob);
      if (content.isEmpty()) {
        return;
      }
      store.installContent(content.get(), blob.digest);
    } else if (store.verifyBlob(blob.digest)) {
      store.getSyncer().syncBlobs(List.of(blob.digest));
    } else {
      return;
    }
    blob.discarded = false;
    damageListener.run();
  }

  private synchronized Optional<ByteString> findLoggedContent(PinnedBlob blob) throws IOException {
    return blob.logOffset.isPresent()
        ? log.findBlob(blob.logOffset.getAsLong(), blob.digest)
        : Optional.empty();
  }

  /** A receipt rests on the record, and not on the unsynced copy that readers get. */
  private boolean hasIntactRecord(Digest digest) {
    Optional<PinnedBlob> blob = index.findBlob(digest);
    try {
      return blob.isPresent() && findLoggedContent(blob.get()).isPresent();
    } catch (IOException _) {
      return false;
    }
  }

  private synchronized void extendPin(String bundleId, Set<Digest> blobs) throws IOException {
    Set<Digest> union = new LinkedHashSet<>(listBlobs(bundleId));
    union.addAll(blobs);
    for (Digest digest : union) {
      if (index.findBlob(digest).isEmpty() || !index.isDurable(digest)) {
        throw new MissingBlobException(digest);
      }
    }
    appendPin(bundleId, union);
  }

  private void syncLog(List<String> bundleIds) throws IOException {
    try {
      log.syncLog();
      checkLog();
    } catch (IOException e) {
      markUnsynced(bundleIds);
      throw e;
    }
  }

  private synchronized void checkLog() throws IOException {
    log.checkFile();
    if (log.isDamaged()) {
      throw new IOException("the pin log was deleted or damaged before its sync");
    }
  }

  private synchronized void markUnsynced(List<String> bundleIds) {
    if (log.needsRewrite()) {
      unsyncedBundles.addAll(bundleIds);
      damageListener.run();
    }
  }

  private void syncLargeBlobs(Set<Digest> blobs) throws IOException {
    checkStored(blobs);
    List<Digest> largeBlobs = blobs.stream().filter(digest -> !isSmall(digest)).toList();
    if (!largeBlobs.isEmpty()) {
      store.getSyncer().syncBlobs(largeBlobs);
    }
  }

  private void checkStored(Set<Digest> blobs) throws MissingBlobException {
    for (Digest digest : blobs) {
      if (!store.containsBlob(digest)) {
        throw new MissingBlobException(digest);
      }
    }
  }

  private synchronized void appendPin(String bundleId, Set<Digest> blobs) throws IOException {
    index.checkMemory(bundleId, blobs, memoryCapacityBytes);
    compactLogIfDue();
    Map<Digest, Long> logOffsets = new HashMap<>();
    log.appendRecord(
        records -> {
          for (Digest digest : blobs) {
            if (isSmall(digest) && !hasIntactRecord(digest)) {
              logOffsets.put(
                  digest, records.acceptRecord(createBlobRecord(store.readContent(digest))));
            }
          }
          records.acceptRecord(createPinRecord(bundleId, blobs));
        });
    for (PinnedBlob blob : index.addPin(bundleId, blobs)) {
      Long logOffset = logOffsets.get(blob.digest);
      if (logOffset != null) {
        blob.logOffset = OptionalLong.of(logOffset);
      }
      blob.discarded = false;
    }
    // A blob that was discarded before it counted as pinned is reported to nobody else.
    checkStored(blobs);
  }

  private synchronized List<Digest> removePin(PinStatus status) {
    Optional<List<Digest>> blobs = index.removePin(status);
    if (blobs.isEmpty()) {
      return List.of();
    }
    try {
      log.appendRecord(
          records ->
              records.acceptRecord(
                  PinRecord.newBuilder().setUnpinnedBundleId(status.getBundleId()).build()));
    } catch (IOException e) {
      // Collection must work on a full disk. A pin that a restart brings back is collected again.
      LOGGER.atDebug().setCause(e).log("cannot log the removal of a pin");
    }
    return blobs.get();
  }

  private void tryCompactLog() {
    try {
      compactLogIfDue();
    } catch (IOException e) {
      LOGGER
          .atWarn()
          .log("cannot rewrite the pin log, which the next pin retries: {}", e.getMessage());
    }
  }

  /** Throws only if the log is unusable. One that is merely too large fails no pin. */
  private synchronized void compactLogIfDue() throws IOException {
    log.checkFile();
    if (log.needsRewrite()) {
      try {
        compactLog();
      } finally {
        store.getSpace().setRequiredRewriteBytes(log.needsRewrite() ? index.getLiveLogBytes() : 0);
      }
    } else if (log.getSizeBytes() - index.getLiveLogBytes()
        >= MIN_COMPACTION_BYTES + index.getLiveLogBytes() / 2) {
      try {
        compactLog();
      } catch (IOException e) {
        if (log.needsRewrite()) {
          throw e;
        }
        LOGGER.atDebug().setCause(e).log("cannot compact the pin log");
      }
    }
  }

  private void compactLog() throws IOException {
    SmallBlobMover mover = store.getSmallBlobMover();
    StoreSpace space = store.getSpace();
    space.evictBlobs(index.getLiveLogBytes());
    if (!space.keepsHeadroom(index.getLiveLogBytes())) {
      Map<Digest, Long> currentOffsets = new HashMap<>();
      for (PinnedBlob blob : index.getBlobs()) {
        blob.logOffset.ifPresent(offset -> currentOffsets.put(blob.digest, offset));
      }
      mover.releaseExtents(currentOffsets, index.getLiveLogBytes());
    }
    space.ensureSpace(index.getLiveLogBytes());
    Map<Digest, Long> logOffsets = new HashMap<>();
    try (TemporaryFile replacement = store.createTemporaryFile()) {
      log.rewriteLog(
          records -> produceLiveRecords(records, logOffsets),
          replacement,
          rename -> {
            mover.replaceLog(rename, logOffsets);
            updateLogOffsets(logOffsets);
          });
    }
    unsyncedBundles.clear();
    mover.restoreExtents();
  }

  private void updateLogOffsets(Map<Digest, Long> logOffsets) {
    for (PinnedBlob blob : index.getBlobs()) {
      Long logOffset = logOffsets.get(blob.digest);
      if (logOffset == null && blob.logOffset.isPresent()) {
        damageListener.run();
      }
      blob.logOffset = logOffset == null ? OptionalLong.empty() : OptionalLong.of(logOffset);
    }
  }

  private void produceLiveRecords(PinLog.RecordConsumer records, Map<Digest, Long> logOffsets)
      throws IOException {
    for (PinnedBlob blob : index.getBlobs()) {
      Optional<ByteString> content =
          blob.logOffset.isPresent() ? findContent(blob) : Optional.empty();
      if (content.isPresent()) {
        logOffsets.put(blob.digest, records.acceptRecord(createBlobRecord(content.get())));
      }
    }
    // A blob that was reserved when its last pin was removed may still be read from the log.
    for (Digest digest : store.getSmallBlobMover().listLoggedBlobs()) {
      if (!logOffsets.containsKey(digest)) {
        try {
          store.evictBlob(digest);
          logOffsets.put(digest, records.acceptRecord(createBlobRecord(store.readContent(digest))));
        } catch (MissingBlobException _) {
          // It has been evicted.
        }
      }
    }
    for (String bundleId : index.getBundleIds()) {
      records.acceptRecord(createPinRecord(bundleId, index.listBlobs(bundleId)));
    }
  }

  /** Throws if the record is needed and unreadable, so that a rewrite drops no last copy. */
  private Optional<ByteString> findContent(PinnedBlob blob) throws IOException {
    try {
      return Optional.of(store.readContent(blob.digest));
    } catch (MissingBlobException _) {
      return findLoggedContent(blob);
    }
  }

  private static PinRecord createBlobRecord(ByteString content) {
    return PinRecord.newBuilder().setBlob(content).build();
  }

  private static PinRecord createPinRecord(String bundleId, Collection<Digest> blobs) {
    return PinRecord.newBuilder()
        .setPin(PinRecord.Pin.newBuilder().setBundleId(bundleId).addAllBlobs(blobs))
        .build();
  }

  private static boolean isSmall(Digest digest) {
    return BlobStore.isSmall(digest.getSizeBytes());
  }
}
