package dev.freezeframe.files;

import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Recycles byte arrays of one size. A buffer that is in use during a collection of a worker's small
 * young generation is promoted, and as garbage it would then stay until a full collection.
 * Thread-safe.
 */
public final class ArrayPool {
  private final int arrayBytes;
  private final BlockingDeque<byte[]> freeArrays;

  public ArrayPool(int arrayBytes, int maxFreeCount) {
    this.arrayBytes = arrayBytes;
    this.freeArrays = new LinkedBlockingDeque<>(maxFreeCount);
  }

  /**
   * Returns an array with undefined content: the last one released, which the CPU may still cache.
   */
  public byte[] acquireArray() {
    byte[] recycled = freeArrays.pollFirst();
    return recycled != null ? recycled : new byte[arrayBytes];
  }

  /** Offers for reuse an array to which no other reference exists. Other sizes are ignored. */
  public void releaseArray(byte[] array) {
    if (array.length == arrayBytes) {
      freeArrays.offerFirst(array);
    }
  }
}
