package dev.freezeframe.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.BitSet;

/**
 * Writes a new file, and leaves a hole wherever an aligned block has only zeros. A blob's digest
 * does not describe the holes of the original, so they are derived from its content. Not
 * thread-safe.
 */
public final class SparseFile extends OutputStream implements ChunkHandler {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final ByteBuffer ZEROS = ByteBuffer.allocate(BLOCK_BYTES);

  /** Receives the ranges of {@link #visitHoles}. */
  public interface HoleVisitor {
    void visitHole(long offsetBytes, long lengthBytes);
  }

  private final FileChannel channel;
  private final BitSet writtenBlocks = new BitSet();
  private long sizeBytes;

  /** The end of the last range that has reached the file. */
  private long writtenEndBytes;

  /** Takes ownership of {@code channel}, whose file must have no other content than zeros. */
  public SparseFile(FileChannel channel) {
    this.channel = channel;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    handleChunk(ByteBuffer.wrap(source, offset, length));
  }

  /** Appends {@code chunk}. */
  @Override
  public void handleChunk(ByteBuffer chunk) throws IOException {
    writeChunk(sizeBytes, chunk);
  }

  /** Writes the remaining bytes of {@code chunk}, and does not change its position. */
  public void writeChunk(long offsetBytes, ByteBuffer chunk) throws IOException {
    ByteBuffer content = chunk.slice();
    int dataStart = 0;
    for (int index = 0; index < content.limit(); ) {
      long blockOffsetBytes = offsetBytes + index;
      int blockIndex = Math.toIntExact(blockOffsetBytes / BLOCK_BYTES);
      int length =
          Math.min(content.limit() - index, BLOCK_BYTES - (int) (blockOffsetBytes % BLOCK_BYTES));
      if (writtenBlocks.get(blockIndex)
          || content.slice(index, length).mismatch(ZEROS.slice(0, length)) >= 0) {
        writtenBlocks.set(blockIndex);
      } else {
        writeData(offsetBytes + dataStart, content.slice(dataStart, index - dataStart));
        dataStart = index + length;
      }
      index += length;
    }
    writeData(offsetBytes + dataStart, content.position(dataStart));
    sizeBytes = Math.max(sizeBytes, offsetBytes + content.limit());
  }

  /** Passes each range of whole blocks that was left unwritten to {@code visitor}. */
  public void visitHoles(HoleVisitor visitor) {
    int blockCount = Math.toIntExact(sizeBytes / BLOCK_BYTES);
    for (int start = writtenBlocks.nextClearBit(0); start < blockCount; ) {
      int nextWritten = writtenBlocks.nextSetBit(start);
      int end = nextWritten < 0 ? blockCount : nextWritten;
      visitor.visitHole((long) start * BLOCK_BYTES, (long) (end - start) * BLOCK_BYTES);
      start = writtenBlocks.nextClearBit(end);
    }
  }

  /** Gives a file that ends with a hole its size. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (channel.isOpen() && writtenEndBytes < sizeBytes) {
        writeData(sizeBytes - 1, ZEROS.slice(0, 1));
      }
    }
  }

  private void writeData(long offsetBytes, ByteBuffer data) throws IOException {
    for (long position = offsetBytes; data.hasRemaining(); ) {
      position += channel.write(data, position);
      writtenEndBytes = Math.max(writtenEndBytes, position);
    }
  }
}
