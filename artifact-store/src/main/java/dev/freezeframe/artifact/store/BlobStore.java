package dev.freezeframe.artifact.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.files.BlobSource;
import dev.freezeframe.protocol.files.CorruptBlobException;
import dev.freezeframe.protocol.files.Digests;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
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

  /** Bounds the memory of the index, which a quota in bytes does not. */
  private static final int MAX_CACHED_BLOB_COUNT = 30_000;

  private static final int MAX_REMEMBERED_VERIFICATIONS = 4096;
  private static final int MAX_REMEMBERED_EVICTIONS = 1024;
  private static final long MIN_PREALLOCATED_BYTES = 4 << 20;
  private static final long MAX_HEADROOM_BYTES = 8L << 30;

  private final StoreLayout layout;
  private final ExtentFile smallBlobs;

  private final long quotaBytes;
  private final FileAdvisor fileAdvisor;

  /** The free space that the cache leaves for the files of running tasks. */
  private final long headroomBytes;

  private final BlobIndex index = new BlobIndex();

  /**
   * Serialize changes to one blob's file without blocking {@link #index}. Taken before this store's
   * lock.
   */
  private final List<Object> fileLocks = Stream.generate(Object::new).limit(256).toList();

  private final Map<Digest, Long> verifiedModificationTimes = new ConcurrentHashMap<>();
  private final SequencedSet<Digest> evictedBlobs = new LinkedHashSet<>();
  private final AtomicLong temporaryFileCount = new AtomicLong();

  /** What the transfers in progress have yet to write. */
  private final AtomicLong incomingBytes = new AtomicLong();

  /** What has been claimed, but not yet allocated by the file system. */
  private final AtomicLong unallocatedBytes = new AtomicLong();

  private volatile Consumer<Digest> corruptionListener = _ -> {};

  private BlobStore(StoreLayout layout, long quotaBytes, FileAdvisor fileAdvisor)
      throws IOException {
    this.fileAdvisor = fileAdvisor;
    this.layout = layout;
    this.smallBlobs = new ExtentFile(Files.createFile(layout.getExtentFile()), fileAdvisor);

    this.quotaBytes = quotaBytes;
    this.headroomBytes = Math.min(layout.root().toFile().getTotalSpace() / 5, MAX_HEADROOM_BYTES);
    layout.scanBlobs().forEach(digest -> index.addBlob(digest, OptionalLong.empty()));
  }

  /** Opens or creates a store that evicts cached blobs when it exceeds {@code quotaBytes}. */
  public static BlobStore open(Path directory, long quotaBytes) throws IOException {
    return open(directory, quotaBytes, FileAdvisor.NONE);
  }

  public static BlobStore open(Path directory, long quotaBytes, FileAdvisor fileAdvisor)
      throws IOException {
    return new BlobStore(StoreLayout.open(directory), quotaBytes, fileAdvisor);
  }

  /** Returns whether a blob of this size has no file, and is best added from memory. */
  public static boolean isSmall(long sizeBytes) {
    return sizeBytes <= MAX_SMALL_BLOB_BYTES;
  }

  public FileAdvisor getFileAdvisor() {
    return fileAdvisor;
  }

  public synchronized long getTotalBytes() {
    return index.getTotalBytes();
  }

  public Reservation createReservation() {
    return new Reservation(this);
  }

  public TemporaryFile createTemporaryFile() {
    return new TemporaryFile(layout.getTemporaryFile(temporaryFileCount.incrementAndGet()));
  }

  /**
   * Creates {@code file} for a blob of {@code sizeBytes}. See {@link #ensureSpace}. A large file is
   * preallocated, so that other workers on the file system see its space as taken.
   */
  public SpaceClaim allocateFile(TemporaryFile file, long sizeBytes) throws IOException {
    ensureSpace(sizeBytes);
    Files.createFile(file.path());
    boolean allocated =
        sizeBytes >= MIN_PREALLOCATED_BYTES && fileAdvisor.tryPreallocate(file.path(), sizeBytes);
    return new SpaceClaim(
        sizeBytes, allocated ? List.of(incomingBytes) : List.of(incomingBytes, unallocatedBytes));
  }

  /** Counts {@code sizeBytes} that the caller is about to write outside the store as taken. */
  public SpaceClaim claimSpace(long sizeBytes) {
    return new SpaceClaim(sizeBytes, List.of(unallocatedBytes));
  }

  /** Returns what the transfers in progress have yet to write. */
  public long getIncomingBytes() {
    return incomingBytes.get();
  }

  /** Returns whether the blob is stored, without verifying it. */
  public boolean containsBlob(Digest digest) {
    return findCopy(digest).isPresent();
  }

  /** Opens a blob for a reader that verifies the content by other means. */
  public InputStream openBlob(Digest digest) throws IOException {
    return isSmall(digest.getSizeBytes())
        ? readContent(digest).newInput()
        : Files.newInputStream(getBlobFile(digest));
  }

  /** Returns the file of a blob that is not {@link #isSmall small}, without verifying it. */
  public Path getBlobFile(Digest digest) {
    return layout.getBlobFile(digest);
  }

  /** Returns the temporary path of a blob that is served by {@code token} before it is hashed. */
  public Path getOfferedFile(Digest token) {
    return layout.getTemporaryDirectory().resolve("offer-" + Digests.toHex(token));
  }

  /**
   * Adds another store's file of a blob as a hard link. Returns false if that file is corrupt, gone
   * or on another file system.
   */
  public boolean tryImportBlob(Path source, Digest digest) {
    try (TemporaryFile link = createTemporaryFile()) {
      if (!Files.isRegularFile(Files.createLink(link.path(), source), NOFOLLOW_LINKS)) {
        return false;
      }
      copyAndVerifyFile(link.path(), digest, OutputStream.nullOutputStream());
      installBlob(link, digest);
      return true;
    } catch (IOException e) {
      LOGGER.atDebug().setCause(e).log("cannot link to the blob of another store");
      return false;
    }
  }

  /** Moves {@code file}, whose content the caller has hashed, into the store. */
  public void installBlob(TemporaryFile file, Digest digest) throws IOException {
    if (isSmall(digest.getSizeBytes())) {
      installSmallBlob(ByteString.copyFrom(Files.readAllBytes(file.path())), digest);
      return;
    }
    // An intact file is never replaced, since it may be durable and the new one is not.
    if (verifyBlob(digest)) {
      return;
    }
    synchronized (getFileLock(digest)) {
      if (!containsBlob(digest)) {
        Files.move(file.path(), getBlobFile(digest), StandardCopyOption.ATOMIC_MOVE);
        synchronized (this) {
          index.addBlob(digest, OptionalLong.empty());
        }
      }
    }
    evictBlobs(0);
  }

  /** Adds {@code content}, which the caller has hashed and which must be {@link #isSmall small}. */
  public void installSmallBlob(ByteString content, Digest digest) throws IOException {
    if (verifyBlob(digest)) {
      return;
    }
    evictBlobs(content.size());
    synchronized (getFileLock(digest)) {
      if (!containsBlob(digest)) {
        long extentOffset = smallBlobs.writeContent(content);
        synchronized (this) {
          index.addBlob(digest, OptionalLong.of(extentOffset));
        }
      }
    }
  }

  public Digest addContent(ByteString content, Reservation reservation) throws IOException {
    Digest digest = Digests.computeDigest(content);
    reservation.addBlob(digest);
    if (isSmall(content.size())) {
      installSmallBlob(content, digest);
    } else if (!verifyBlob(digest)) {
      try (TemporaryFile file = createTemporaryFile()) {
        Files.write(file.path(), content.toByteArray());
        installBlob(file, digest);
      }
    }
    return digest;
  }

  /** Throws {@link MissingBlobException} if the blob is absent or turns out to be corrupt. */
  @Override
  public void copyBlob(Digest digest, OutputStream output) throws IOException {
    BlobIndex.Copy copy = findCopy(digest).orElseThrow(() -> new MissingBlobException(digest));
    try {
      if (copy.extentOffset().isPresent()) {
        readAndVerifyExtent(copy.extentOffset().getAsLong(), digest).writeTo(output);
      } else {
        copyAndVerifyFile(getBlobFile(digest), digest, output);
      }
    } catch (CorruptBlobException | NoSuchFileException _) {
      if (deleteBlobIf(digest, () -> findCopy(digest).equals(Optional.of(copy)))) {
        LOGGER.atWarn().addKeyValue("blob", Digests.toHex(digest)).log("discarded a corrupt blob");
        corruptionListener.accept(digest);
      }
      throw new MissingBlobException(digest);
    }
  }

  /**
   * Creates a hard link to the blob, through which the caller must let nothing write. Returns false
   * if the file system refuses it, or if the blob is small or has another link with another mode.
   */
  public boolean tryLinkBlob(Digest digest, Path link, boolean executable) throws IOException {
    if (isSmall(digest.getSizeBytes())) {
      return false;
    }
    Path file = getBlobFile(digest);
    Set<PosixFilePermission> mode =
        PosixFilePermissions.fromString(executable ? "rwxr-xr-x" : "rw-r--r--");
    try {
      synchronized (getFileLock(digest)) {
        if (!Files.getPosixFilePermissions(file).equals(mode)) {
          if (!Files.getAttribute(file, "unix:nlink").equals(1)) {
            return false;
          }
          Files.setPosixFilePermissions(file, mode);
        }
        Files.createLink(link, file);
      }
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }

  /** Reads the blob and returns whether it is stored and intact. */
  public boolean verifyBlob(Digest digest) throws IOException {
    if (!containsBlob(digest)) {
      return false;
    }
    try {
      copyBlob(digest, OutputStream.nullOutputStream());
      return true;
    } catch (MissingBlobException _) {
      return false;
    }
  }

  /** Like {@link #verifyBlob}, but cheap enough to precede each read of a range of the blob. */
  public boolean verifyBlobIfModified(Digest digest) throws IOException {
    if (isSmall(digest.getSizeBytes())) {
      return verifyBlob(digest);
    }
    long modifiedMs = getBlobFile(digest).toFile().lastModified();
    if (Objects.equals(verifiedModificationTimes.get(digest), modifiedMs)) {
      return true;
    }
    boolean intact = verifyBlob(digest);
    if (intact && modifiedMs != 0) {
      if (verifiedModificationTimes.size() >= MAX_REMEMBERED_VERIFICATIONS) {
        verifiedModificationTimes.clear();
      }
      verifiedModificationTimes.put(digest, modifiedMs);
    }
    return intact;
  }

  /** Evicts cached blobs until {@code sizeBytes} more fit, or none is left. */
  public void evictBlobs(long sizeBytes) throws IOException {
    while (true) {
      boolean lacksSpace = getFreeBytes() - unallocatedBytes.get() - sizeBytes < headroomBytes;
      Digest victim;
      synchronized (this) {
        boolean exceedsLimit =
            index.getTotalBytes() + sizeBytes > quotaBytes
                || index.getEvictableCount() > MAX_CACHED_BLOB_COUNT;
        if (index.getEvictableCount() == 0 || !(lacksSpace || exceedsLimit)) {
          return;
        }
        victim = index.getLeastRecentlyUsed();
      }
      evictBlob(victim);
    }
  }

  /**
   * Evicts cached blobs for {@code sizeBytes}, and throws if they still do not fit. Filling the
   * disk instead would fail every task that writes to it.
   */
  public void ensureSpace(long sizeBytes) throws IOException {
    evictBlobs(sizeBytes);
    if (getFreeBytes() - unallocatedBytes.get() < sizeBytes) {
      throw new FileSystemException(
          layout.root().toString(), null, "No space left on device for " + sizeBytes + " bytes");
    }
  }

  public long getFreeBytes() {
    return layout.root().toFile().getUsableSpace();
  }

  /** Returns the free space after the claimed writes and the eviction of every cached blob. */
  public long getAvailableBytes() {
    long unclaimedBytes = getFreeBytes() - unallocatedBytes.get();
    synchronized (this) {
      return unclaimedBytes + index.getEvictableBytes();
    }
  }

  /** Returns how much of the quota the pinned and reserved blobs leave to cached ones. */
  public synchronized long getCacheCapacityBytes() {
    return quotaBytes - (index.getTotalBytes() - index.getEvictableBytes());
  }

  /** Returns the free space below which the store evicts cached blobs. */
  public long getHeadroomBytes() {
    return headroomBytes;
  }

  /** Deletes the blob unless it is reserved or pinned. */
  void evictBlob(Digest digest) throws IOException {
    if (deleteBlobIf(digest, () -> index.isEvictable(digest))) {
      recordEviction(digest);
    }
  }

  /** Returns whether the blob is among the latest that were evicted. */
  public synchronized boolean wasEvicted(Digest digest) {
    return evictedBlobs.contains(digest);
  }

  private synchronized void recordEviction(Digest digest) {
    evictedBlobs.addLast(digest);
    if (evictedBlobs.size() > MAX_REMEMBERED_EVICTIONS) {
      evictedBlobs.removeFirst();
    }
  }

  synchronized Reservation reserveAllBlobs() {
    Reservation reservation = createReservation();
    while (index.getEvictableCount() > 0) {
      reservation.addBlob(index.getLeastRecentlyUsed());
    }
    return reservation;
  }

  synchronized void addReference(Digest digest) {
    index.addReference(digest);
  }

  synchronized void removeReference(Digest digest) {
    index.removeReference(digest);
  }

  void setCorruptionListener(Consumer<Digest> listener) {
    corruptionListener = listener;
  }

  StoreLayout getLayout() {
    return layout;
  }

  private ByteString readAndVerifyExtent(long extentOffset, Digest digest) throws IOException {
    ByteString content = smallBlobs.readContent(extentOffset, digest.getSizeBytes());
    if (!Digests.computeDigest(content).equals(digest)) {
      throw new CorruptBlobException(digest);
    }
    return content;
  }

  private static void copyAndVerifyFile(Path path, Digest digest, OutputStream output)
      throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      if (file.size() != digest.getSizeBytes()) {
        throw new CorruptBlobException(digest);
      }
      Digests.copyAndVerify(Channels.newInputStream(file), digest, output);
    }
  }

  private Object getFileLock(Digest digest) {
    return fileLocks.get(Math.floorMod(digest.getSha256().hashCode(), fileLocks.size()));
  }

  private synchronized Optional<BlobIndex.Copy> findCopy(Digest digest) {
    return index.findCopy(digest);
  }

  private boolean deleteBlobIf(Digest digest, BooleanSupplier condition) throws IOException {
    return isSmall(digest.getSizeBytes())
        ? deleteExtentIf(digest, condition)
        : deleteFileIf(digest, condition);
  }

  private boolean deleteExtentIf(Digest digest, BooleanSupplier condition) {
    long extentOffset;
    synchronized (this) {
      if (!condition.getAsBoolean()) {
        return false;
      }
      extentOffset = index.removeBlob(digest).extentOffset().orElseThrow();
    }
    smallBlobs.freeContent(extentOffset, digest.getSizeBytes());
    return true;
  }

  /** Only renames while holding the lock, because unlinking a large file is slow. */
  private boolean deleteFileIf(Digest digest, BooleanSupplier condition) throws IOException {
    try (TemporaryFile deleted = createTemporaryFile()) {
      synchronized (this) {
        if (!condition.getAsBoolean()) {
          return false;
        }
        index.removeBlob(digest);
        try {
          Files.move(getBlobFile(digest), deleted.path(), StandardCopyOption.ATOMIC_MOVE);
        } catch (FileSystemException _) {
          // The file is already gone, or the disk is too full for a new directory entry.
          Files.deleteIfExists(getBlobFile(digest));
        }
        return true;
      }
    }
  }
}
