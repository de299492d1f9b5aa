package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.Chunks;
import dev.freezeframe.files.Digests;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/**
 * Buffers output and, unlike a {@link java.io.BufferedOutputStream}, fills each chunk completely.
 * Many small blobs thus travel in frames of the size that the receiver recycles.
 */
final class ChunkedOutputStream extends OutputStream {
  private final RpcStream stream;
  private final byte[] buffer;
  private int bufferedBytes;

  ChunkedOutputStream(RpcStream stream, byte[] buffer) {
    this.stream = stream;
    this.buffer = buffer;
  }

  @Override
  public void write(int value) throws IOException {
    buffer[bufferedBytes] = (byte) value;
    addBufferedBytes(1);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    copyFrom(new ByteArrayInputStream(source, offset, length), length);
  }

  /** Reads exactly {@code sizeBytes} straight into the buffer, or throws {@link EOFException}. */
  void copyFrom(InputStream input, long sizeBytes) throws IOException {
    for (long remainingBytes = sizeBytes; remainingBytes > 0; ) {
      int count =
          input.read(
              buffer, bufferedBytes, (int) Math.min(buffer.length - bufferedBytes, remainingBytes));
      if (count < 0) {
        throw new EOFException(
            "the last %d of %d bytes are missing".formatted(remainingBytes, sizeBytes));
      }
      remainingBytes -= count;
      addBufferedBytes(count);
    }
  }

  /** Writes a range of {@code file}. One that fills a chunk bypasses the buffer. */
  void copyFrom(FileChannel file, long offsetBytes, long lengthBytes) throws IOException {
    // A small buffer means that too many streams are open to give each its own chunks.
    if (lengthBytes < Digests.CHUNK_BYTES || buffer.length < Digests.CHUNK_BYTES) {
      copyFrom(Channels.newInputStream(file.position(offsetBytes)), lengthBytes);
    } else {
      flush();
      stream.sendChunks(lengthBytes, Chunks.createReader(file, offsetBytes));
    }
  }

  @Override
  public void flush() throws IOException {
    stream.getOutputStream().write(buffer, 0, bufferedBytes);
    bufferedBytes = 0;
  }

  private void addBufferedBytes(int count) throws IOException {
    bufferedBytes += count;
    if (bufferedBytes == buffer.length) {
      flush();
    }
  }
}
