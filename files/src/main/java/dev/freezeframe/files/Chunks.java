package dev.freezeframe.files;

import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Connects {@link ChunkHandler}s to files and streams. */
public final class Chunks {
  private static final long TIME_SLICE_NANOS = 2_000_000;

  /** A buffer is held for one chunk only, so about one exists for each carrier thread. */
  private static final DirectBufferPool BUFFERS = new DirectBufferPool(Digests.CHUNK_BYTES);

  private Chunks() {}

  /** Returns a handler that fills each chunk from {@code file}, or throws {@link EOFException}. */
  public static ChunkHandler createReader(FileChannel file, long startOffsetBytes)
      throws IOException {
    file.position(startOffsetBytes);
    return chunk -> {
      while (chunk.hasRemaining()) {
        if (file.read(chunk) < 0) {
          throw new EOFException(
              "the file ends before offset " + (file.position() + chunk.remaining()));
        }
      }
    };
  }

  public static ChunkHandler createWriter(OutputStream output) {
    if (output instanceof ChunkHandler direct) {
      return direct;
    }
    return chunk -> {
      byte[] buffer = Digests.CHUNK_BUFFERS.acquireArray();
      while (chunk.hasRemaining()) {
        int byteCount = Math.min(buffer.length, chunk.remaining());
        chunk.get(buffer, 0, byteCount);
        output.write(buffer, 0, byteCount);
      }
      Digests.CHUNK_BUFFERS.releaseArray(buffer);
    };
  }

  /**
   * Passes direct buffers of {@code sizeBytes} in total to a handler that fills and consumes them.
   */
  // Virtual threads are not preempted, so without yielding a large file would starve the others.
  @SuppressWarnings("ThreadPriorityCheck")
  public static void processChunks(long sizeBytes, ChunkHandler handler) throws IOException {
    long lastYieldNanos = System.nanoTime();
    for (long remainingBytes = sizeBytes;
        remainingBytes > 0;
        remainingBytes -= Digests.CHUNK_BYTES) {
      ByteBuffer buffer = BUFFERS.acquireBuffer();
      try {
        handler.handleChunk(
            buffer.clear().limit((int) Math.min(Digests.CHUNK_BYTES, remainingBytes)));
      } finally {
        BUFFERS.releaseBuffer(buffer);
      }
      if (Thread.currentThread().isVirtual()
          && System.nanoTime() - lastYieldNanos > TIME_SLICE_NANOS) {
        Thread.yield();
        lastYieldNanos = System.nanoTime();
      }
    }
  }
}
