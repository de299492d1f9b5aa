package dev.freezeframe.artifact.transfer;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.PendingFile;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.BlobHasher;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EarlierOutputs;
import dev.freezeframe.protocol.SavedBundle;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Saves one bundle. Each file is read and hashed once, and enters the local store as a copy of the
 * hashed buffers or as a link. A peer gets the stored blobs that it lacks. A failure of the peer is
 * an {@link RpcException}, after which another peer can be tried.
 */
public final class BundleWriter implements BlobSink, AutoCloseable {
  static final long MIN_OFFERED_BYTES = 128 << 20;

  private final BlobStore store;
  private final PinnedBundles pins;
  private final Reservation reservation;
  private final Set<Digest> blobs = new LinkedHashSet<>();

  public BundleWriter(BlobStore store, PinnedBundles pins) {
    this.store = store;
    this.pins = pins;
    this.reservation = store.createReservation();
  }

  @Override
  public Digest addFile(Path file, long sizeBytes) throws IOException {
    Digest digest =
        BlobStore.isSmall(sizeBytes)
            ? addSmallFile(file, sizeBytes)
            : addLargeFile(file, sizeBytes);
    // A page that the kernel has failed to write, and then evicted, can read as zeros.
    store.getFileAdvisor().checkWriteback(file);
    return digest;
  }

  private Digest addSmallFile(Path file, long sizeBytes) throws IOException {
    try (InputStream input = Files.newInputStream(file, NOFOLLOW_LINKS)) {
      ByteString.Output content = ByteString.newOutput((int) sizeBytes);
      Digests.copyBytes(input, sizeBytes, content);
      return addContent(content.toByteString());
    }
  }

  /**
   * Copies a file that is not small. Unlike {@link #addFile}, it does not notice a failed
   * write-back, so the caller must know the digest.
   */
  public Digest addLargeFile(Path file, long sizeBytes) throws IOException {
    pins.checkSaveMemory(reservation);
    try (FileChannel input = FileChannel.open(file, NOFOLLOW_LINKS);
        PendingFile copy = store.createPendingFile(sizeBytes)) {
      Chunks.processChunks(
          sizeBytes,
          Chunks.createReader(input, 0).andThen(copy).andThen(createWriteback(copy.getFile())));
      Digest digest = copy.finishContent().digest();
      reservation.addBlob(digest);
      copy.installBlob(digest);
      blobs.add(digest);
      return digest;
    }
  }

  /**
   * Adds a file that is not small as a hard link, and returns nothing if the file system refuses
   * that. Nothing may write to the file from now on, and no process may have received the error of
   * a failed write-back of it.
   */
  public Optional<Digest> tryLinkFile(Path file, long sizeBytes) throws IOException {
    pins.checkSaveMemory(reservation);
    try (TemporaryFile link = store.createTemporaryFile()) {
      try {
        Files.createLink(link.path(), file);
      } catch (FileSystemException _) {
        return Optional.empty();
      }
      BlobHasher hasher = BlobHasher.createForUnknownContent();
      try (FileChannel input = FileChannel.open(link.path(), NOFOLLOW_LINKS)) {
        Chunks.processChunks(
            sizeBytes,
            Chunks.createReader(input, 0).andThen(hasher).andThen(createWriteback(link)));
      }
      // A later failure is reported to the fsync of the pin, by which time the digest is known.
      store.getFileAdvisor().checkWriteback(link.path());
      BlobFingerprint fingerprint = hasher.computeFingerprint();
      Digest digest = fingerprint.digest();
      reservation.addBlob(digest);
      store.installFile(link, fingerprint);
      blobs.add(digest);
      return Optional.of(digest);
    }
  }

  private ChunkHandler createWriteback(TemporaryFile file) {
    return new WritebackObserver(
        store.getFileAdvisor(), file.path(), FileAdvisor.Advice.WRITE_BACK);
  }

  @Override
  public Digest addContent(ByteString content) throws IOException {
    pins.checkSaveMemory(reservation);
    Digest digest = store.addContent(content, reservation);
    blobs.add(digest);
    return digest;
  }

  public long getTotalBytes() {
    return FetchBatch.sumSizes(blobs);
  }

  /** Pins {@code bundle}, all of whose blobs have been added, on this worker only. */
  public SavedBundle pinBundle(Bundle bundle) throws IOException {
    return SavedBundle.newBuilder().setBundle(bundle).addHolders(pins.pinBundle(bundle)).build();
  }

  /** Sends the blobs to {@code replica}, and pins {@code bundle} on both workers at once. */
  public SavedBundle pinBundle(Bundle bundle, BundleUpload replica) throws IOException {
    for (Digest digest : blobs) {
      if (!store.containsBlob(digest)) {
        throw new MissingBlobException(digest);
      }
    }
    replica.sendBlobs(
        getTotalBytes() >= BundleUpload.MIN_QUERIED_BYTES ? replica.findMissing(blobs) : blobs,
        store);
    replica.requestPin(bundle);
    return pinBundle(bundle).toBuilder().addHolders(replica.awaitReceipt()).build();
  }

  /** See {@link EarlierHolders#trySaveBundle}. This worker's copies remain as cache entries. */
  public Optional<SavedBundle> tryPinOnEarlierHolders(
      Bundle bundle, EarlierOutputs earlier, EarlierHolders.UploadFactory uploadFactory)
      throws IOException, InterruptedException {
    return EarlierHolders.trySaveBundle(bundle, blobs, store, earlier, uploadFactory);
  }

  /** Closes this writer, and deletes its blobs unless they are pinned or reserved. */
  public void evictBlobs() throws IOException {
    close();
    for (Digest digest : blobs) {
      store.evictBlob(digest);
    }
  }

  /**
   * Frees the page cache of the large blobs, which a pin has written. May follow {@link #close}.
   */
  public void dropCachedPages() {
    blobs.forEach(store::dropCachedPages);
  }

  @Override
  public void close() {
    reservation.close();
  }
}
