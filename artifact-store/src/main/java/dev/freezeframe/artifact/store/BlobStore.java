package dev.freezeframe.artifact.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Content-addressed storage. Every read is verified, and a corrupt blob is discarded. A blob is
 * only a cache entry, neither durable nor safe from eviction, until {@link PinnedBundles} pins it.
 * A large blob has a file of its own, and the small ones share an {@link ExtentFile}. Thread-safe.
 */
public final class BlobStore implements BlobSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobStore.class);

  static final int MAX_SMALL_BLOB_BYTES = 64 * 1024;

  private final StoreLayout layout;
  private final FileAdvisor fileAdvisor;
  private final ExtentFile smallBlobs;
  private final BlobIndex index = new BlobIndex();
  private final StoreSpace space;
  private final BlobSyncer syncer;
  private final SmallBlobMover smallBlobMover;

  /** Serialize changes to one blob without blocking {@link #index}. Taken before its lock. */
  private final List<Object> blobLocks = Stream.generate(Object::new).limit(256).toList();

  /** Files that the disk failed to read. They are kept, because one may be the last copy. */
  private final Map<Digest, BlobFile> unreadableFiles = new ConcurrentHashMap<>();

  private final AtomicLong temporaryFileCount = new AtomicLong();
  private volatile Consumer<Digest> corruptionListener = _ -> {};

  /** Puts a copy of a blob in place. */
  interface BlobWriter {
    StoredBlob writeBlob() throws IOException;
  }

  /** Reads one copy of a blob. */
  interface CopyReader<T> {
    T readCopy() throws IOException;
  }

  private BlobStore(StoreLayout layout, long quotaBytes, FileAdvisor fileAdvisor)
      throws IOException {
    this.layout = layout;
    this.fileAdvisor = fileAdvisor;
    this.smallBlobs = new ExtentFile(layout.getExtentFile(), fileAdvisor);
    this.space = new StoreSpace(this, index, layout.root(), quotaBytes);
    this.smallBlobMover = new SmallBlobMover(index, smallBlobs, layout.getPinLog(), space);
    this.syncer = new BlobSyncer(this, layout.getBlobDirectory());
    layout
        .scanBlobs()
        .forEach(
            digest ->
                index.addBlob(
                    digest, BlobFile.createForeign(this, BlobFingerprint.fromDigest(digest))));
  }

  /** Opens or creates a store that evicts cached blobs when it exceeds {@code quotaBytes}. */
  public static BlobStore open(Path directory, long quotaBytes) throws IOException {
    return open(directory, quotaBytes, FileAdvisor.NONE);
  }

  public static BlobStore open(Path directory, long quotaBytes, FileAdvisor fileAdvisor)
      throws IOException {
    return new BlobStore(StoreLayout.open(directory), quotaBytes, fileAdvisor);
  }

  /** Returns whether a blob of this size has no file of its own. */
  public static boolean isSmall(long sizeBytes) {
    return sizeBytes <= MAX_SMALL_BLOB_BYTES;
  }

  public FileAdvisor getFileAdvisor() {
    return fileAdvisor;
  }

  public StoreSpace getSpace() {
    return space;
  }

  public Reservation createReservation() {
    return new Reservation(this);
  }

  public TemporaryFile createTemporaryFile() {
    return new TemporaryFile(layout.getTemporaryFile(temporaryFileCount.incrementAndGet()));
  }

  /** Prepares to receive a blob, in memory if it is small. */
  public PendingBlob createPendingBlob(long sizeBytes) throws IOException {
    return isSmall(sizeBytes)
        ? new PendingBlob.InMemory(this, ByteBuffer.allocate((int) sizeBytes))
        : createPendingFile(sizeBytes);
  }

  /** Throws if the blob does not fit. See {@link StoreSpace#ensureSpace}. */
  public PendingFile createPendingFile(long sizeBytes) throws IOException {
    TemporaryFile file = createTemporaryFile();
    SpaceClaim claim = null;
    try {
      claim = space.allocateFile(file.path(), sizeBytes);
      return new PendingFile(this, file, sizeBytes, claim);
    } catch (IOException | RuntimeException e) {
      try (file;
          var _ = claim) {
        throw e;
      }
    }
  }

  /** Returns whether the blob is stored, without verifying it. */
  public boolean containsBlob(Digest digest) {
    return index.findBlob(digest).isPresent();
  }

  /** Returns whether the blob is among the latest that were evicted. */
  public boolean wasEvicted(Digest digest) {
    return index.wasEvicted(digest);
  }

  /** Returns the file of a blob that is not {@link #isSmall small}, without verifying it. */
  public Path getBlobFile(Digest digest) {
    return layout.getBlobFile(digest);
  }

  /**
   * Returns the {@linkplain BlobFingerprint#mac MAC} of a blob, which is empty if it is unknown.
   */
  public ByteString getMac(Digest digest) {
    return index.findBlob(digest).orElse(null) instanceof BlobFile file
        ? file.getMac()
        : ByteString.EMPTY;
  }

  /**
   * Adds another store's file of a blob as a hard link. Returns false if that file is corrupt, gone
   * or on another file system.
   */
  public boolean tryImportBlob(Path source, BlobFingerprint expected) {
    try (TemporaryFile link = createTemporaryFile()) {
      if (!Files.isRegularFile(Files.createLink(link.path(), source), NOFOLLOW_LINKS)) {
        return false;
      }
      BlobFile imported =
          BlobFile.createForeign(this, BlobFile.verifyFile(link.path(), expected, _ -> {}));
      installFile(link, expected.digest(), () -> imported.moveFrom(link));
      return true;
    } catch (IOException e) {
      LOGGER.atDebug().setCause(e).log("cannot link to the blob of another store");
      return false;
    }
  }

  /** Moves {@code file}, whose content the caller has hashed, into the store. */
  public void installFile(TemporaryFile file, BlobFingerprint fingerprint) throws IOException {
    installFile(file, fingerprint.digest(), () -> BlobFile.installFile(this, file, fingerprint));
  }

  private void installFile(TemporaryFile file, Digest digest, BlobWriter mover) throws IOException {
    if (isSmall(digest.getSizeBytes())) {
      installContent(ByteString.copyFrom(Files.readAllBytes(file.path())), digest);
      return;
    }
    // An intact file is never replaced, since it may be durable and the new one is not.
    if (verifyBlob(digest)) {
      return;
    }
    synchronized (getBlobLock(digest)) {
      if (!containsBlob(digest)) {
        index.addBlob(digest, mover.writeBlob());
        unreadableFiles.remove(digest);
      }
    }
    space.evictBlobs(0);
  }

  public Digest addContent(ByteString content, Reservation reservation) throws IOException {
    Digest digest = Digests.computeDigest(content);
    reservation.addBlob(digest);
    installContent(content, digest);
    return digest;
  }

  /** Throws {@link MissingBlobException} if the blob is absent, corrupt or unreadable. */
  @Override
  public void copyBlob(Digest digest, OutputStream output) throws IOException {
    StoredBlob blob = getBlob(digest);
    readCopy(
        digest,
        blob,
        () -> {
          blob.copyAndVerify(output);
          return blob;
        });
  }

  /** Like {@link #copyBlob}, for a blob that is not small. */
  void readChunks(Digest digest, ChunkHandler consumer) throws IOException {
    BlobFile file = (BlobFile) getBlob(digest);
    readCopy(
        digest,
        file,
        () -> {
          file.readChunks(consumer);
          return true;
        });
  }

  /** Like {@link #copyBlob}, but the stream can skip, and returns only bytes that are verified. */
  public InputStream openBlob(Digest digest) throws IOException {
    StoredBlob blob = getBlob(digest);
    return readCopy(
        digest,
        blob,
        () ->
            blob instanceof FileRange range
                ? range.readAndVerify().newInput()
                : new VerifiedBlobStream(this, digest, (BlobFile) blob));
  }

  /**
   * Opens a blob that is not small, for a reader that verifies the content by other means and calls
   * {@link #verifyBlob} after any failure.
   */
  public FileChannel openBlobFile(Digest digest) throws IOException {
    return readCopy(digest, getBlob(digest), () -> BlobFile.openFile(getBlobFile(digest), digest));
  }

  /** Returns whether the blob is stored and has its SHA-256. */
  public boolean verifyBlob(Digest digest) throws IOException {
    Optional<StoredBlob> blob = index.findBlob(digest);
    if (blob.isEmpty()) {
      return false;
    }
    try {
      return readCopy(
          digest,
          blob.get(),
          () -> {
            blob.get().verifyContent();
            return true;
          });
    } catch (MissingBlobException _) {
      return false;
    }
  }

  /** Runs {@code reader}, and removes and reports {@code blob} if that is corrupt or unreadable. */
  <T> T readCopy(Digest digest, StoredBlob blob, CopyReader<T> reader) throws IOException {
    try {
      return reader.readCopy();
    } catch (CorruptBlobException _) {
      discardCorruptBlob(digest, blob);
    } catch (UnreadableBlobException e) {
      if (blob instanceof BlobFile file) {
        removeUnreadableFile(digest, file, e);
      } else {
        // The durable copy of a small blob is its record in the pin log.
        discardCorruptBlob(digest, blob);
      }
    }
    throw new MissingBlobException(digest);
  }

  /** Adds the unreadable files that now read correctly, and deletes corrupt and unused ones. */
  void recoverUnreadableFiles() throws IOException {
    for (Map.Entry<Digest, BlobFile> entry : Map.copyOf(unreadableFiles).entrySet()) {
      Digest digest = entry.getKey();
      boolean isIntact = false;
      try {
        if (index.isReferenced(digest)) {
          entry.getValue().verifyContent();
          isIntact = true;
        }
      } catch (UnreadableBlobException _) {
        continue;
      } catch (CorruptBlobException _) {
        // The file is deleted below.
      }
      synchronized (getBlobLock(digest)) {
        if (!unreadableFiles.remove(digest, entry.getValue())) {
          continue;
        }
        if (isIntact) {
          index.addBlob(digest, entry.getValue());
        } else {
          entry.getValue().beginDeletion().close();
        }
      }
    }
  }

  /** Adds {@code content}, which the caller has hashed. */
  void installContent(ByteString content, Digest digest) throws IOException {
    if (verifyBlob(digest)) {
      return;
    }
    if (!isSmall(content.size())) {
      try (TemporaryFile file = createTemporaryFile()) {
        Files.write(file.path(), content.toByteArray());
        installFile(file, BlobFingerprint.fromDigest(digest));
      }
      return;
    }
    space.evictBlobs(content.size());
    synchronized (getBlobLock(digest)) {
      if (!containsBlob(digest)) {
        index.addBlob(
            digest, new FileRange(digest, smallBlobs.writeContent(content), smallBlobMover));
      }
    }
  }

  /** Writes a large blob back, and frees its clean pages. */
  public void dropCachedPages(Digest digest) {
    try {
      if (!isSmall(digest.getSizeBytes())) {
        fileAdvisor.applyAdvice(
            getBlobFile(digest), digest.getSizeBytes(), FileAdvisor.Advice.WRITE_BACK_AND_DROP);
      }
    } catch (IOException _) {
      // The next read or audit reports a missing file.
    }
  }

  /**
   * Frees the memory of a large blob that nothing is expected to read again. A cache entry is
   * deleted, which may also spare its write-back.
   */
  public void releaseBlob(Digest digest) {
    try {
      if (index.isReferenced(digest)
          || (int) Files.getAttribute(getBlobFile(digest), "unix:nlink") > 1) {
        dropCachedPages(digest);
      }
      evictBlob(digest);
    } catch (IOException _) {
      // The blob is absent, or stays until the next eviction.
    }
  }

  /** Deletes the blob unless it is reserved or pinned. */
  public void evictBlob(Digest digest) throws IOException {
    if (deleteBlobIf(digest, () -> index.isEvictable(digest))) {
      index.recordEviction(digest);
    }
  }

  /** Replaces {@code original}, unless that has been done, and returns the current copy. */
  StoredBlob replaceBlob(Digest digest, StoredBlob original, BlobWriter writer) throws IOException {
    synchronized (getBlobLock(digest)) {
      synchronized (index) {
        if (getBlob(digest).equals(original)) {
          StoredBlob replacement = writer.writeBlob();
          index.removeBlob(digest);
          index.addBlob(digest, replacement);
        }
        return getBlob(digest);
      }
    }
  }

  void addReference(Digest digest) {
    index.addReference(digest);
  }

  long estimateReferencedMemoryBytes() {
    return index.estimateReferencedMemoryBytes();
  }

  void removeReference(Digest digest) {
    index.removeReference(digest);
  }

  void setCorruptionListener(Consumer<Digest> listener) {
    corruptionListener = listener;
  }

  StoreLayout getLayout() {
    return layout;
  }

  SmallBlobMover getSmallBlobMover() {
    return smallBlobMover;
  }

  BlobSyncer getSyncer() {
    return syncer;
  }

  StoredBlob getBlob(Digest digest) throws MissingBlobException {
    return index.findBlob(digest).orElseThrow(() -> new MissingBlobException(digest));
  }

  private Object getBlobLock(Digest digest) {
    return blobLocks.get(Math.floorMod(digest.getSha256().hashCode(), blobLocks.size()));
  }

  /** Keeps a copy that has replaced {@code corrupt}. */
  private void discardCorruptBlob(Digest digest, StoredBlob corrupt) throws IOException {
    boolean isCurrent = isCurrentCopy(digest, corrupt);
    try {
      deleteBlobIf(digest, () -> isCurrentCopy(digest, corrupt));
    } finally {
      // The copy has left the index even if the disk refused to delete its file.
      if (isCurrent) {
        LOGGER.atWarn().addKeyValue("blob", Digests.toHex(digest)).log("discarded a corrupt blob");
        corruptionListener.accept(digest);
      }
    }
  }

  private void removeUnreadableFile(Digest digest, BlobFile file, IOException failure) {
    synchronized (getBlobLock(digest)) {
      synchronized (index) {
        if (!isCurrentCopy(digest, file)) {
          return;
        }
        index.removeBlob(digest);
      }
      unreadableFiles.put(digest, file);
    }
    LOGGER
        .atWarn()
        .addKeyValue("blob", Digests.toHex(digest))
        .log("cannot read a blob: {}", failure.getMessage());
    corruptionListener.accept(digest);
  }

  private boolean isCurrentCopy(Digest digest, StoredBlob blob) {
    return index.findBlob(digest).equals(Optional.of(blob));
  }

  private boolean deleteBlobIf(Digest digest, BooleanSupplier condition) throws IOException {
    Closeable deletion;
    synchronized (index) {
      if (!condition.getAsBoolean()) {
        return false;
      }
      deletion = index.removeBlob(digest).beginDeletion();
    }
    deletion.close();
    return true;
  }
}
