package dev.freezeframe.transport;

import dev.freezeframe.files.Digests;
import dev.freezeframe.files.DirectBufferPool;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one frame: an array, or for bulk data a pooled direct buffer. It has one owner at a
 * time, and the last one releases it.
 */
public final class FrameBuffer {
  /** The largest chunk of a stream, and its header. */
  public static final int BULK_FRAME_BYTES = Digests.CHUNK_BYTES + 1 + Long.BYTES;

  /** A bulk frame is at the end of its buffer, so that its chunk starts at a page boundary. */
  private static final int MEMORY_BYTES = DirectBufferPool.PAGE_BYTES + Digests.CHUNK_BYTES;

  private static final int PREFIX_OFFSET = MEMORY_BYTES - BULK_FRAME_BYTES - Integer.BYTES;
  private static final DirectBufferPool POOL = new DirectBufferPool(MEMORY_BYTES);

  private final ByteBuffer content;

  /**
   * Has room for a length prefix before {@link #content}. Null for an array or after the release.
   */
  private @Nullable ByteBuffer memory;

  private FrameBuffer(ByteBuffer content, @Nullable ByteBuffer memory) {
    this.content = content;
    this.memory = memory;
  }

  public static FrameBuffer wrapArray(byte[] frame) {
    return new FrameBuffer(ByteBuffer.wrap(frame), null);
  }

  /** Returns {@link #BULK_FRAME_BYTES} of direct memory with undefined content. */
  public static FrameBuffer acquireBulkFrame() {
    ByteBuffer memory = POOL.acquireBuffer();
    return new FrameBuffer(memory.slice(PREFIX_OFFSET + Integer.BYTES, BULK_FRAME_BYTES), memory);
  }

  /** Always returns the same buffer, which is invalid after {@link #releaseMemory}. */
  public ByteBuffer getContent() {
    return content;
  }

  /** Returns a view of a bulk frame up to its limit, preceded by its four-byte length. */
  public ByteBuffer addLengthPrefix() {
    return Objects.requireNonNull(memory)
        .putInt(PREFIX_OFFSET, content.limit())
        .slice(PREFIX_OFFSET, Integer.BYTES + content.limit());
  }

  /** Returns a copy of the frame up to its limit, and releases the memory. */
  public byte[] moveToArray() {
    byte[] frame = new byte[content.limit()];
    content.get(0, frame);
    releaseMemory();
    return frame;
  }

  public void releaseMemory() {
    if (memory != null) {
      POOL.releaseBuffer(memory);
    }
    memory = null;
  }
}
