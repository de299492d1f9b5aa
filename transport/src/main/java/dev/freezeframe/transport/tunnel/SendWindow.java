package dev.freezeframe.transport.tunnel;

/**
 * Limits the unacknowledged bytes of one tunnel, which are all that a frame of its carrier can wait
 * behind. The window exceeds {@link #MIN_BYTES} only for a distant peer, and only while the round
 * trip shows that those bytes are in transit and not in a queue. Not thread-safe.
 */
final class SendWindow {
  static final int MIN_BYTES = 64 << 10;
  private static final int MAX_BYTES = 2 << 20;

  /** The window may have {@link #MIN_BYTES} for each such part of the round trip: 32 MB/s. */
  private static final long ROUND_TRIP_NANOS_PER_MIN_WINDOW = 2_000_000;

  private int windowBytes = MIN_BYTES;
  private int unacknowledgedBytes;
  private long minRoundTripNanos = Long.MAX_VALUE;

  /** Returns whether a segment of the largest size may be sent. */
  boolean isOpen() {
    return unacknowledgedBytes + Segment.MAX_PAYLOAD_BYTES <= windowBytes;
  }

  void recordSend(int byteCount) {
    unacknowledgedBytes += byteCount;
  }

  void recordAcknowledgement(int byteCount, long roundTripNanos) {
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    if (roundTripNanos > minRoundTripNanos + minRoundTripNanos / 4) {
      windowBytes -= byteCount / 2;
    } else if (!isOpen()) {
      windowBytes += byteCount;
    }
    long distance = minRoundTripNanos / ROUND_TRIP_NANOS_PER_MIN_WINDOW;
    windowBytes =
        Math.clamp(windowBytes, MIN_BYTES, Math.clamp(distance * MIN_BYTES, MIN_BYTES, MAX_BYTES));
    unacknowledgedBytes -= byteCount;
  }
}
