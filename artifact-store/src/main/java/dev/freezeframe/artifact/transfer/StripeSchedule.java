package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.ByteRange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Assigns the stripes of one blob in order, and tracks the prefix that is complete. Thread-safe.
 */
final class StripeSchedule {
  private static final long STRIPE_BYTES = StripedFile.STRIPE_BYTES;

  private final long sizeBytes;
  private final LongConsumer prefixListener;
  private final BitSet assignedStripes = new BitSet();
  private final BitSet writtenStripes = new BitSet();
  private long receivedBytes;
  private long awaitedBytes;
  private long prefixBytes;
  private int sourceCount;
  private String lastFailure = "";

  /** {@code prefixListener} receives the number of bytes by which the prefix has grown. */
  StripeSchedule(StripedFile file, LongConsumer prefixListener) {
    this.sizeBytes = file.getSizeBytes();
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
      awaitChange(Duration.ZERO);
    }
  }

  synchronized void markWritten(ByteRange stripe) {
    writtenStripes.set(getIndex(stripe));
    long previousBytes = prefixBytes;
    prefixBytes = computePrefixBytes();
    receivedBytes += stripe.getLengthBytes();
    if (prefixBytes > previousBytes) {
      prefixListener.accept(prefixBytes - previousBytes);
    }
    if (receivedBytes >= awaitedBytes || isComplete()) {
      notifyAll();
    }
  }

  synchronized long getPrefixBytes() {
    return prefixBytes;
  }

  synchronized boolean isComplete() {
    return prefixBytes == sizeBytes;
  }

  private long computePrefixBytes() {
    return Math.min(sizeBytes, writtenStripes.nextClearBit(0) * STRIPE_BYTES);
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

  /**
   * Waits up to {@code timeout} for {@code minBytes} to be received in total, and returns the
   * actual total. Throws once no source is left.
   */
  synchronized long awaitProgress(long minBytes, Duration timeout) throws IOException {
    if (receivedBytes < minBytes && !isComplete()) {
      if (sourceCount == 0) {
        throw new BlobUnavailableException(lastFailure);
      }
      awaitedBytes = minBytes;
      awaitChange(timeout);
    }
    return receivedBytes;
  }

  /** A {@code timeout} of zero means none. */
  @SuppressWarnings("WaitNotInLoop") // Each caller loops.
  private synchronized void awaitChange(Duration timeout) throws InterruptedIOException {
    try {
      wait(timeout.toMillis());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the download was interrupted");
    }
  }

  private static int getIndex(ByteRange stripe) {
    return (int) (stripe.getOffsetBytes() / STRIPE_BYTES);
  }
}
