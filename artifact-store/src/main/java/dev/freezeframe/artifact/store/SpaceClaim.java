package dev.freezeframe.artifact.store;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The bytes that a transfer or a copy has yet to write. Thread-safe. */
public final class SpaceClaim implements AutoCloseable {
  private final List<AtomicLong> totals;
  private long remainingBytes;

  /** Keeps the remaining bytes added to each of {@code totals}. */
  SpaceClaim(long sizeBytes, List<AtomicLong> totals) {
    this.totals = totals;
    recordWrite(-sizeBytes);
  }

  /** Ignores the bytes beyond the claim, which overwrite others. */
  public synchronized void recordWrite(long byteCount) {
    long claimedBytes = Math.min(byteCount, remainingBytes);
    remainingBytes -= claimedBytes;
    totals.forEach(total -> total.addAndGet(-claimedBytes));
  }

  @Override
  public synchronized void close() {
    recordWrite(remainingBytes);
  }
}
