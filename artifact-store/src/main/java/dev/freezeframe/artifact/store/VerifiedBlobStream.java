package dev.freezeframe.artifact.store;

import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/**
 * Reads a large blob from any offset, and returns no byte before its block has been compared with
 * the block's SHA-256.
 */
final class VerifiedBlobStream extends InputStream {
  /** Divides {@link Digests#CHUNK_BYTES}. */
  static final int BLOCK_BYTES = 64 << 10;

  private final BlobStore store;
  private final Digest digest;
  private final BlobFile blob;
  private final List<Digest> blockDigests;
  private final FileChannel channel;
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
  private int blockIndex = -1;
  private long offsetBytes;

  VerifiedBlobStream(BlobStore store, Digest digest, BlobFile blob) throws IOException {
    this.store = store;
    this.digest = digest;
    this.blob = blob;
    this.blockDigests = blob.getBlockDigests();
    this.channel = BlobFile.openFile(store.getBlobFile(digest), digest);
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (offsetBytes == digest.getSizeBytes()) {
      return length == 0 ? 0 : -1;
    }
    int index = Math.toIntExact(offsetBytes / BLOCK_BYTES);
    if (index != blockIndex) {
      blockIndex = -1;
      store.readCopy(digest, blob, () -> loadBlock(index));
      blockIndex = index;
    }
    block.position((int) (offsetBytes % BLOCK_BYTES));
    int byteCount = Math.min(length, block.remaining());
    block.get(buffer, offset, byteCount);
    offsetBytes += byteCount;
    return byteCount;
  }

  @Override
  public long skip(long byteCount) {
    long skippedBytes = Math.clamp(byteCount, 0, digest.getSizeBytes() - offsetBytes);
    offsetBytes += skippedBytes;
    return skippedBytes;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private ByteBuffer loadBlock(int index) throws IOException {
    Digest expected = blockDigests.get(index);
    block.clear().limit((int) expected.getSizeBytes());
    BlobFile.createReader(channel, (long) index * BLOCK_BYTES, digest).handleChunk(block);
    if (!Digests.computeDigest(UnsafeByteOperations.unsafeWrap(block.flip())).equals(expected)) {
      throw new CorruptBlobException(digest);
    }
    return block;
  }
}
