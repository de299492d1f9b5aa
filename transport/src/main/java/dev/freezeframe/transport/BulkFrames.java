package dev.freezeframe.transport;

import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * Recycles the arrays of received frames that have the size that streams use for bulk data. A
 * window of them would otherwise survive each collection of a worker's small young generation.
 * Thread-safe.
 */
public final class BulkFrames {
  /** The largest chunk of a stream, and its header. */
  public static final int FRAME_BYTES = (256 << 10) + 1 + Long.BYTES;

  private static final Queue<byte[]> FREE_FRAMES = new ArrayBlockingQueue<>(48);

  private BulkFrames() {}

  /** Returns an array with undefined content. */
  public static byte[] allocateFrame(int sizeBytes) {
    byte[] recycled = sizeBytes == FRAME_BYTES ? FREE_FRAMES.poll() : null;
    return recycled != null ? recycled : new byte[sizeBytes];
  }

  /** Offers for reuse a received frame to which no other reference exists. */
  public static void recycleFrame(byte[] frame) {
    if (frame.length == FRAME_BYTES) {
      FREE_FRAMES.offer(frame);
    }
  }
}
