package dev.freezeframe.artifact.store;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.BlobHasher;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.SparseFile;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A large blob that is being received, in any order. The bytes that extend its hashed prefix are
 * hashed from the buffers in which they arrive, and only the others are read back. Thread-safe.
 */
public final class PendingFile implements PendingBlob {
  private final BlobStore store;
  private final TemporaryFile file;
  private final long sizeBytes;
  private final SpaceClaim claim;
  private final FileChannel channel;
  private final SparseFile content;
  private Optional<BlobHasher> hasher = Optional.empty();
  private volatile ByteString expectedMac = ByteString.EMPTY;

  /** No byte before this offset is written again, so the file keeps what was hashed. */
  private long hashedBytes;

  private Optional<BlobFingerprint> fingerprint = Optional.empty();

  // The channel owns the descriptor.
  PendingFile(BlobStore store, TemporaryFile file, long sizeBytes, SpaceClaim claim)
      throws IOException {
    this.store = store;
    this.file = file;
    this.sizeBytes = sizeBytes;
    this.claim = claim;
    var opened = new RandomAccessFile(file.path().toFile(), "rw");
    try {
      // Other workers read the received prefix, which can end with a hole.
      opened.setLength(sizeBytes);
    } catch (IOException e) {
      opened.close();
      throw e;
    }
    this.channel = opened.getChannel();
    this.content = new SparseFile(channel);
  }

  public TemporaryFile getFile() {
    return file;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public Optional<Path> findFile() {
    return Optional.of(file.path());
  }

  @Override
  public synchronized void expectContent(BlobFingerprint expected) {
    if (hasher.isEmpty()) {
      hasher = Optional.of(BlobHasher.createVerifier(expected));
      expectedMac = expected.mac();
    }
  }

  /** Returns the MAC by which the content is being verified, which is empty if there is none. */
  public ByteString getExpectedMac() {
    return expectedMac;
  }

  /** Appends {@code chunk} to the complete prefix. */
  @Override
  public synchronized void handleChunk(ByteBuffer chunk) throws IOException {
    writeChunk(hashedBytes, chunk);
  }

  /** Writes the remaining bytes of {@code chunk}, and does not change its position. */
  public synchronized void writeChunk(long offsetBytes, ByteBuffer chunk) throws IOException {
    int repeatedBytes = Math.clamp(hashedBytes - offsetBytes, 0, chunk.remaining());
    ByteBuffer added = chunk.slice().position(repeatedBytes);
    content.writeChunk(offsetBytes + repeatedBytes, added);
    if (offsetBytes + repeatedBytes == hashedBytes) {
      hashChunk(added);
    }
  }

  /** Records that every byte before {@code endOffsetBytes} has been written. */
  public synchronized void completePrefix(long endOffsetBytes) throws IOException {
    if (hashedBytes < endOffsetBytes) {
      Chunks.processChunks(
          endOffsetBytes - hashedBytes,
          Chunks.createReader(channel, hashedBytes).andThen(this::hashChunk));
    }
  }

  /**
   * Ends the writes, and returns the fingerprint of the file.
   *
   * @throws CorruptBlobException if that is not the {@linkplain #expectContent expected} one
   */
  public synchronized BlobFingerprint finishContent() throws IOException {
    if (fingerprint.isEmpty()) {
      completePrefix(sizeBytes);
      content.close();
      // A large file has been preallocated.
      content.visitHoles(
          (offsetBytes, lengthBytes) ->
              store.getFileAdvisor().tryDeallocate(file.path(), offsetBytes, lengthBytes));
      fingerprint = Optional.of(getHasher().computeFingerprint());
    }
    return fingerprint.get();
  }

  @Override
  public void installBlob(Digest digest) throws IOException {
    BlobFingerprint actual = finishContent();
    if (!actual.digest().equals(digest)) {
      throw new CorruptBlobException(digest);
    }
    store.installFile(file, actual);
  }

  @Override
  public void close() throws IOException {
    try (file;
        claim) {
      channel.close();
    }
  }

  private void hashChunk(ByteBuffer chunk) {
    hashedBytes += chunk.remaining();
    claim.recordWrite(chunk.remaining());
    getHasher().handleChunk(chunk);
  }

  private BlobHasher getHasher() {
    if (hasher.isEmpty()) {
      hasher = Optional.of(BlobHasher.createForUnknownContent());
    }
    return hasher.get();
  }
}
