package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.ByteRange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Assigns the stripes of one blob in order, and tracks the prefix that is complete. Thread-safe.
 */
final class StripeSchedule {
  private static final long STRIPE_BYTES = 1 << 20;

  private final long sizeBytes;
  private final LongConsumer prefixListener;
  private final BitSet assignedStripes = new BitSet();
  private final BitSet writtenStripes = new BitSet();
  private long prefixBytes;
  private int sourceCount;
  private String lastFailure = "";

  /** {@code prefixListener} receives the number of bytes by which the prefix has grown. */
  StripeSchedule(long sizeBytes, LongConsumer prefixListener) {
    this.sizeBytes = sizeBytes;

    this.prefixListener = prefixListener;
  }

  static long getEndOffset(ByteRange range) {
    return range.getOffsetBytes() + range.getLengthBytes();
  }

  /**
   * Returns the next request for a source that has the first {@code availableBytes}: a stripe, or
   * an empty range at the end of a stripe that the source lacks. Empty if all stripes are assigned.
   */
  synchronized Optional<ByteRange> takeRange(long availableBytes) {
    int index = assignedStripes.nextClearBit(0);
    long offsetBytes = index * STRIPE_BYTES;
    long endOffsetBytes = Math.min(sizeBytes, offsetBytes + STRIPE_BYTES);
    if (offsetBytes >= sizeBytes) {
      return Optional.empty();
    }
    if (endOffsetBytes > availableBytes) {
      return Optional.of(ByteRange.newBuilder().setOffsetBytes(endOffsetBytes).build());
    }
    assignedStripes.set(index);
    return Optional.of(
        ByteRange.newBuilder()
            .setOffsetBytes(offsetBytes)
            .setLengthBytes(endOffsetBytes - offsetBytes)
            .build());
  }

  synchronized void awaitUnassignedStripe() throws InterruptedIOException {
    while (assignedStripes.nextClearBit(0) * STRIPE_BYTES >= sizeBytes) {
      awaitChange();
    }
  }

  synchronized void markWritten(ByteRange stripe) {
    writtenStripes.set(getIndex(stripe));
    long previousBytes = prefixBytes;
    prefixBytes = Math.min(sizeBytes, writtenStripes.nextClearBit(0) * STRIPE_BYTES);
    if (prefixBytes > previousBytes) {
      prefixListener.accept(prefixBytes - previousBytes);
      notifyAll();
    }
  }

  synchronized void addSource() {
    sourceCount++;
  }

  /** Leaves the {@code unanswered} ranges of a failed source to the other sources. */
  synchronized void removeSource(Collection<ByteRange> unanswered, String failure) {
    unanswered.stream()
        .filter(range -> range.getLengthBytes() > 0)
        .forEach(stripe -> assignedStripes.clear(getIndex(stripe)));
    sourceCount--;
    lastFailure = failure;
    notifyAll();
  }

  /** Waits until the first {@code lengthBytes} are written, or throws once no source is left. */
  synchronized void awaitPrefix(long lengthBytes) throws IOException {
    while (prefixBytes < lengthBytes) {
      if (sourceCount == 0) {
        throw new IOException(lastFailure);
      }
      awaitChange();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller loops.
  private synchronized void awaitChange() throws InterruptedIOException {
    try {
      wait();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the download was interrupted");
    }
  }

  private static int getIndex(ByteRange stripe) {
    return (int) (stripe.getOffsetBytes() / STRIPE_BYTES);
  }
}
