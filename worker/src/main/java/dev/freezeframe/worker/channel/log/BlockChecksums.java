package dev.freezeframe.worker.channel.log;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** The checksums of an append-only file, computed from the bytes that were written. Thread-safe. */
public final class BlockChecksums {
  private static final int BLOCK_BYTES = 32 << 10;

  private record Block(int sizeBytes, int checksum) {}

  private final CRC32C lastBlock = new CRC32C();
  private int[] checksums = new int[1];
  private long sizeBytes;

  /** Restores the checksums of a complete file, to which nothing may be appended. */
  public static BlockChecksums restore(long sizeBytes, List<Integer> checksums) {
    BlockChecksums restored = new BlockChecksums();
    restored.sizeBytes = sizeBytes;
    restored.checksums = checksums.stream().mapToInt(Integer::intValue).toArray();
    return restored;
  }

  public synchronized void appendBytes(ByteBuffer bytes) {
    while (bytes.hasRemaining()) {
      int blockIndex = Math.toIntExact(sizeBytes / BLOCK_BYTES);
      int usedBytes = (int) (sizeBytes % BLOCK_BYTES);
      if (usedBytes == 0) {
        lastBlock.reset();
      }
      if (blockIndex == checksums.length) {
        checksums = Arrays.copyOf(checksums, 2 * blockIndex);
      }
      int length = Math.min(bytes.remaining(), BLOCK_BYTES - usedBytes);
      lastBlock.update(bytes.slice(bytes.position(), length));
      bytes.position(bytes.position() + length);
      checksums[blockIndex] = (int) lastBlock.getValue();
      sizeBytes += length;
    }
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  public synchronized List<Integer> listChecksums() {
    return Arrays.stream(checksums).limit(Math.ceilDiv(sizeBytes, BLOCK_BYTES)).boxed().toList();
  }

  /** Returns the bytes of {@code file} between two offsets, each from a verified block. */
  public InputStream openRange(Path file, long startOffset, long endOffset) throws IOException {
    if (endOffset > getSizeBytes()) {
      throw new EOFException("%s ends before offset %d".formatted(file, endOffset));
    }
    return new VerifiedStream(file, startOffset, endOffset);
  }

  private synchronized Block getBlock(long startOffset) {
    return new Block(
        (int) Math.min(BLOCK_BYTES, sizeBytes - startOffset),
        checksums[(int) (startOffset / BLOCK_BYTES)]);
  }

  private final class VerifiedStream extends InputStream {
    private final Path path;
    private final FileChannel file;
    private final long endOffset;
    private long offset;
    private ByteBuffer verifiedBytes = ByteBuffer.allocate(0);

    VerifiedStream(Path path, long startOffset, long endOffset) throws IOException {
      this.path = path;
      this.file = FileChannel.open(path);
      this.offset = startOffset;
      this.endOffset = endOffset;
    }

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] target, int targetIndex, int maxLength) throws IOException {
      if (offset >= endOffset) {
        return -1;
      }
      if (!verifiedBytes.hasRemaining()) {
        verifiedBytes = readBlock();
      }
      int length =
          (int) Math.min(Math.min(maxLength, verifiedBytes.remaining()), endOffset - offset);
      verifiedBytes.get(target, targetIndex, length);
      offset += length;
      return length;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    /** Returns the block that contains the offset, positioned there. */
    private ByteBuffer readBlock() throws IOException {
      long blockOffset = offset - offset % BLOCK_BYTES;
      Block block = getBlock(blockOffset);
      byte[] bytes = new byte[block.sizeBytes()];
      int readBytes =
          Channels.newInputStream(file.position(blockOffset)).readNBytes(bytes, 0, bytes.length);
      CRC32C checksum = new CRC32C();
      checksum.update(bytes);
      if (readBytes < bytes.length || (int) checksum.getValue() != block.checksum()) {
        throw new CorruptFileException(
            "%s is corrupt in the block at offset %d".formatted(path, blockOffset));
      }
      return ByteBuffer.wrap(bytes).position((int) (offset - blockOffset));
    }
  }
}
