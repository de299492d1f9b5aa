package dev.freezeframe.transport;

import dev.freezeframe.files.ArrayPool;

/** Recycles the arrays of received frames that have the size of bulk data. Thread-safe. */
public final class BulkFrames {
  /** The largest chunk of a stream, and its header. */
  public static final int FRAME_BYTES = (256 << 10) + 1 + Long.BYTES;

  private static final ArrayPool POOL = new ArrayPool(FRAME_BYTES, 88);

  private BulkFrames() {}

  /** Returns an array with undefined content. */
  public static byte[] allocateFrame(int sizeBytes) {
    return sizeBytes == FRAME_BYTES ? POOL.acquireArray() : new byte[sizeBytes];
  }

  /** Offers for reuse a received frame to which no other reference exists. */
  public static void recycleFrame(byte[] frame) {
    POOL.releaseArray(frame);
  }
}
