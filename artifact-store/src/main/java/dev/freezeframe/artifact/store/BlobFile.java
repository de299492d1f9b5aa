package dev.freezeframe.artifact.store;

import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Digest;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.SyncFailedException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.OptionalLong;
import java.util.Set;

/** A large blob in a file of its own. */
final class BlobFile implements StoredBlob {
  private final BlobStore store;
  private final Digest digest;
  private final long directoryFailureCount;

  /** Whether another descriptor may have received the report of a failed write-back. */
  private volatile boolean mayHaveLostWrites;

  /** The {@link BlobChecksum} of the digest's content. After a start, the first read finds it. */
  private volatile OptionalLong checksum = OptionalLong.empty();

  private BlobFile(BlobStore store, Digest digest, boolean mayHaveLostWrites) {
    this.store = store;
    this.digest = digest;
    this.directoryFailureCount = store.getSyncer().getDirectoryFailureCount();
    this.mayHaveLostWrites = mayHaveLostWrites;
  }

  /** Moves a file that no other process has synced to the path of the blob. */
  static BlobFile installFile(BlobStore store, TemporaryFile file, Digest digest)
      throws IOException {
    return new BlobFile(store, digest, /* mayHaveLostWrites= */ false).moveFrom(file);
  }

  /** Returns a file that another store, or an earlier start of this one, has written. */
  static BlobFile createForeign(BlobStore store, Digest digest) {
    return new BlobFile(store, digest, /* mayHaveLostWrites= */ true);
  }

  OptionalLong findChecksum() {
    return checksum;
  }

  BlobFile setChecksum(OptionalLong checksum) {
    this.checksum = checksum;
    return this;
  }

  BlobFile moveFrom(TemporaryFile file) throws IOException {
    Files.move(file.path(), store.getBlobFile(digest), StandardCopyOption.ATOMIC_MOVE);
    return this;
  }

  /** Returns whether successful fsyncs of the file and its directory make the blob durable. */
  boolean isSyncReliable(long currentDirectoryFailureCount) {
    return !mayHaveLostWrites && directoryFailureCount == currentDirectoryFailureCount;
  }

  /** Records that an earlier start of the store has synced the file. */
  void markSynced() {
    mayHaveLostWrites = false;
  }

  /** Synchronized, because the kernel may report an error to only one of two concurrent fsyncs. */
  synchronized void syncContent() throws IOException {
    Path file = store.getBlobFile(digest);
    if (mayHaveLostWrites) {
      throw new SyncFailedException("an earlier fsync of " + file + " failed");
    }
    try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(file)) {
      // The path may by now be that of another copy, whose errors must not be consumed here.
      if (!store.getBlob(digest).equals(this)) {
        throw new MissingBlobException(digest);
      }
      LocalFiles.syncChannel(channel, file);
    } catch (SyncFailedException e) {
      mayHaveLostWrites = true;
      throw e;
    }
  }

  /** Reads {@code file}, which should have the blob's content, and throws if it does not. */
  void verifyFile(Path file, ChunkHandler consumer) throws IOException {
    checksum = OptionalLong.of(new BlobVerifier(digest, checksum).verifyFile(file, consumer));
  }

  @Override
  public void verifyContent() throws IOException {
    verifyFile(store.getBlobFile(digest), _ -> {});
  }

  @Override
  public void copyAndVerify(OutputStream output) throws IOException {
    verifyFile(store.getBlobFile(digest), Chunks.createWriter(output));
  }

  @Override
  public Closeable beginDeletion() throws IOException {
    Path file = store.getBlobFile(digest);
    TemporaryFile deleted = store.createTemporaryFile();
    try {
      Files.move(file, deleted.path(), StandardCopyOption.ATOMIC_MOVE);
    } catch (FileSystemException _) {
      // The file is already gone, or the disk is too full for a new directory entry.
      Files.deleteIfExists(file);
    }
    return deleted;
  }

  /** See {@link BlobStore#tryLinkBlob}. */
  boolean tryLink(Path link, boolean executable) throws IOException {
    Path file = store.getBlobFile(digest);
    Set<PosixFilePermission> mode =
        PosixFilePermissions.fromString(executable ? "rwxr-xr-x" : "rw-r--r--");
    try {
      if (!Files.getPosixFilePermissions(file).equals(mode)) {
        if (!Files.getAttribute(file, "unix:nlink").equals(1)) {
          return false;
        }
        Files.setPosixFilePermissions(file, mode);
      }
      Files.createLink(link, file);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }

  static FileChannel openFile(Path file, Digest digest) throws IOException {
    try {
      if (Files.size(file) != digest.getSizeBytes()) {
        throw new CorruptBlobException(digest);
      }
      return FileChannel.open(file);
    } catch (NoSuchFileException _) {
      throw new CorruptBlobException(digest);
    }
  }
}
