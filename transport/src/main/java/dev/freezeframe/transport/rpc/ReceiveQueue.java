package dev.freezeframe.transport.rpc;

import dev.freezeframe.transport.FrameBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** The chunks that wait for the reader of one stream. It owns their memory. Not thread-safe. */
final class ReceiveQueue {
  private final Deque<FrameBuffer> chunks = new ArrayDeque<>();
  private int byteCount;

  int getByteCount() {
    return byteCount;
  }

  void addChunk(FrameBuffer chunk) {
    ByteBuffer content = chunk.getContent();
    byteCount += content.remaining();
    if (content.isDirect() || byteCount < FrameBuffer.BULK_FRAME_BYTES) {
      chunks.add(chunk);
    } else {
      appendToBulkFrames(content);
    }
  }

  /** Transfers the first chunk to the caller. */
  FrameBuffer takeChunk() {
    FrameBuffer chunk = chunks.remove();
    byteCount -= chunk.getContent().remaining();
    return chunk;
  }

  /** Takes back the result of {@link #takeChunk}, with the bytes that have not been read. */
  void returnChunk(FrameBuffer chunk) {
    byteCount += chunk.getContent().remaining();
    if (chunk.getContent().hasRemaining()) {
      chunks.addFirst(chunk);
    } else {
      chunk.releaseMemory();
    }
  }

  void discardChunks() {
    chunks.forEach(FrameBuffer::releaseMemory);
    chunks.clear();
    byteCount = 0;
  }

  /** A backlog of arrays would be promoted to the old generation. */
  private void appendToBulkFrames(ByteBuffer source) {
    while (source.hasRemaining()) {
      if (chunks.isEmpty() || isFull(chunks.getLast().getContent())) {
        chunks.add(FrameBuffer.acquireBulkFrame());
        chunks.getLast().getContent().limit(0);
      }
      ByteBuffer last = chunks.getLast().getContent();
      int offset = last.limit();
      int length = Math.min(source.remaining(), last.capacity() - offset);
      last.limit(offset + length).put(offset, source, source.position(), length);
      source.position(source.position() + length);
    }
  }

  private static boolean isFull(ByteBuffer buffer) {
    return buffer.limit() == buffer.capacity();
  }
}
