package dev.freezeframe.artifact.store;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.BlobHasher;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Digest;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.SyncFailedException;
import java.lang.ref.SoftReference;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** A large blob in a file of its own. */
final class BlobFile implements StoredBlob {
  private static final int STICKY_BIT = 01000;

  private final BlobStore store;
  private final Digest digest;
  private final long directoryFailureCount;

  /** Whether another descriptor may have received the report of a failed write-back. */
  private volatile boolean mayHaveLostWrites;

  /** See {@link BlobFingerprint#mac}. A file of an earlier start gets one at its first read. */
  private volatile ByteString mac;

  /** See {@link #getBlockDigests}. */
  private volatile SoftReference<List<Digest>> blockDigests = new SoftReference<>(null);

  private BlobFile(BlobStore store, BlobFingerprint fingerprint, boolean mayHaveLostWrites) {
    this.store = store;
    this.digest = fingerprint.digest();
    this.mac = fingerprint.mac();
    this.directoryFailureCount = store.getSyncer().getDirectoryFailureCount();
    this.mayHaveLostWrites = mayHaveLostWrites;
  }

  /** Moves a file that no other process has synced to the path of the blob. */
  static BlobFile installFile(BlobStore store, TemporaryFile file, BlobFingerprint fingerprint)
      throws IOException {
    return new BlobFile(store, fingerprint, /* mayHaveLostWrites= */ false).moveFrom(file);
  }

  /** Returns a file that another store, or an earlier start of this one, has written. */
  static BlobFile createForeign(BlobStore store, BlobFingerprint fingerprint) {
    return new BlobFile(store, fingerprint, /* mayHaveLostWrites= */ true);
  }

  BlobFile moveFrom(TemporaryFile file) throws IOException {
    Files.move(file.path(), store.getBlobFile(digest), StandardCopyOption.ATOMIC_MOVE);
    return this;
  }

  /** Returns whether successful fsyncs of the file and its directory make the blob durable. */
  boolean isSyncReliable(long currentDirectoryFailureCount) {
    return !mayHaveLostWrites && directoryFailureCount == currentDirectoryFailureCount;
  }

  /**
   * Syncs a file that an earlier start of the store has pinned. The kernel reports a failure only
   * once, so the sticky bit, which needs no free space, records it for later starts.
   */
  void syncPinnedContent() throws IOException {
    Path file = store.getBlobFile(digest);
    int mode = FileMetadata.readMode(file);
    mayHaveLostWrites = (mode & STICKY_BIT) != 0;
    try {
      syncContent();
    } catch (SyncFailedException e) {
      Files.setAttribute(file, "unix:mode", mode | STICKY_BIT);
      throw e;
    }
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

  ByteString getMac() {
    return mac;
  }

  /**
   * Passes the content to {@code consumer}, and then throws unless that was right. Only SHA-256
   * declares the file corrupt, since the MAC or a buffer may be what is damaged.
   */
  void readChunks(ChunkHandler consumer) throws IOException {
    var known = new BlobFingerprint(digest, mac);
    if (!known.hasMac()) {
      hashChunks(consumer);
      return;
    }
    try {
      verifyFile(store.getBlobFile(digest), known, consumer);
    } catch (CorruptBlobException _) {
      verifyContent();
      throw new MissingBlobException(digest);
    }
  }

  /** Verifies by SHA-256, and replaces the MAC. */
  private void hashChunks(ChunkHandler consumer) throws IOException {
    mac = verifyFile(store.getBlobFile(digest), BlobFingerprint.fromDigest(digest), consumer).mac();
  }

  /** Passes the content of {@code file} to {@code consumer}, and returns its fingerprint. */
  static BlobFingerprint verifyFile(Path file, BlobFingerprint expected, ChunkHandler consumer)
      throws IOException {
    Digest digest = expected.digest();
    BlobHasher hasher = BlobHasher.createVerifier(expected);
    try (FileChannel channel = openFile(file, digest)) {
      Chunks.processChunks(
          digest.getSizeBytes(),
          createReader(channel, 0, digest).andThen(hasher).andThen(consumer));
    }
    return hasher.computeFingerprint();
  }

  /**
   * Returns the digest of each block. The first call computes them from the buffers in which it
   * verifies the whole blob, so they describe the digest's content whatever happens to the file.
   */
  List<Digest> getBlockDigests() throws IOException {
    List<Digest> known = blockDigests.get();
    if (known != null) {
      return known;
    }
    List<Digest> computed = new ArrayList<>();
    hashChunks(
        chunk -> {
          while (chunk.hasRemaining()) {
            int length = Math.min(chunk.remaining(), VerifiedBlobStream.BLOCK_BYTES);
            computed.add(Digests.computeDigest(ByteString.copyFrom(chunk, length)));
          }
        });
    blockDigests = new SoftReference<>(computed);
    return computed;
  }

  @Override
  public void verifyContent() throws IOException {
    hashChunks(_ -> {});
  }

  @Override
  public void copyAndVerify(OutputStream output) throws IOException {
    readChunks(Chunks.createWriter(output));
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

  static FileChannel openFile(Path file, Digest digest) throws IOException {
    try {
      if (Files.size(file) == digest.getSizeBytes()) {
        return FileChannel.open(file);
      }
    } catch (IOException e) {
      throw UnreadableBlobException.classifyFailure(e, digest);
    }
    throw new CorruptBlobException(digest);
  }

  /** Tells the failures of the reads from those of the handlers that consume the chunks. */
  static ChunkHandler createReader(FileChannel channel, long offsetBytes, Digest digest)
      throws IOException {
    ChunkHandler reader = Chunks.createReader(channel, offsetBytes);
    return chunk -> {
      try {
        reader.handleChunk(chunk);
      } catch (IOException e) {
        throw UnreadableBlobException.classifyFailure(e, digest);
      }
    };
  }
}
