package dev.freezeframe.files;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Recycles page-aligned direct buffers of one size. Only a garbage collection frees such a buffer,
 * so the pool drops none, and refers to the unused ones weakly. Thread-safe.
 */
public final class DirectBufferPool {
  public static final int PAGE_BYTES = 4096;

  private final int bufferBytes;
  private final Deque<WeakReference<ByteBuffer>> freeBuffers = new ArrayDeque<>();

  /** {@code bufferBytes} must be a multiple of {@link #PAGE_BYTES}. */
  public DirectBufferPool(int bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  /**
   * Returns a buffer with undefined content: the last one released, which the CPU may still cache.
   */
  public synchronized ByteBuffer acquireBuffer() {
    while (!freeBuffers.isEmpty()) {
      ByteBuffer recycled = freeBuffers.pop().get();
      if (recycled != null) {
        return recycled.clear();
      }
    }
    return ByteBuffer.allocateDirect(bufferBytes + PAGE_BYTES - 1).alignedSlice(PAGE_BYTES);
  }

  /** Offers for reuse a result of {@link #acquireBuffer} that nothing reads or writes any more. */
  public synchronized void releaseBuffer(ByteBuffer buffer) {
    freeBuffers.push(new WeakReference<>(buffer));
  }
}
