package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.SpaceClaim;
import dev.freezeframe.artifact.store.StoreSpace;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Admits the attempts' private copies of their inputs to the disk. The scheduler counts only CPUs
 * and memory, so without it the copies of many attempts could leave no space for their outputs.
 * Thread-safe.
 */
final class InputSpace {

  /** Bounds the wait, since the other attempts may be waiting for a message from this one. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

  static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Copies do not wait if this many more of their size would still fit. */
  private static final int SPARE_COPY_COUNT = 64;

  /** Reports copies that do not fit even after the wait. */
  static final class InsufficientSpaceException extends IOException {
    private static final long serialVersionUID = 1;

    /** Whether they would not fit without the other attempts either. */
    final boolean exceedsDisk;

    private InsufficientSpaceException(long sizeBytes, boolean exceedsDisk) {
      super("No space left on device for " + sizeBytes + " bytes of inputs");
      this.exceedsDisk = exceedsDisk;
    }
  }

  private final StoreSpace space;
  private final LongSupplier availableBytes;
  private final LongConsumer spaceReclaimer;
  private final Duration waitTimeout;

  /** The total of all shares. */
  private long heldBytes;

  InputSpace(StoreSpace space, InputPool pool) {
    this(space, space::getAvailableBytes, pool::reclaimSpace, WAIT_TIMEOUT);
  }

  /** {@code spaceReclaimer} gets the size of the copies before each check of the free space. */
  InputSpace(
      StoreSpace space,
      LongSupplier availableBytes,
      LongConsumer spaceReclaimer,
      Duration waitTimeout) {
    this.spaceReclaimer = spaceReclaimer;
    this.space = space;
    this.availableBytes = availableBytes;
    this.waitTimeout = waitTimeout;
  }

  /** The time for which {@code isAttemptHeld} is true does not count toward the timeout. */
  Share createShare(BooleanSupplier isAttemptHeld) {
    return new Share(isAttemptHeld);
  }

  /**
   * Returns the space that copies of {@code sizeBytes} should leave. It is bounded by what the
   * other attempts will release, so a disk that something else has filled still runs tasks side by
   * side.
   */
  private long computeReserveBytes(long sizeBytes) {
    long spareBytes = DiskMonitor.NEARLY_FULL_DISK_BYTES + SPARE_COPY_COUNT * sizeBytes;
    return Math.min(
        heldBytes + DiskMonitor.MIN_START_BYTES, Math.min(space.getHeadroomBytes(), spareBytes));
  }

  /** The copies of one attempt. Its methods are called by one thread at a time. */
  final class Share {
    private final BooleanSupplier isAttemptHeld;
    private Duration remainingWait = waitTimeout;
    private long shareBytes;
    private long refusedBytes;

    private Share(BooleanSupplier isAttemptHeld) {
      this.isAttemptHeld = isAttemptHeld;
    }

    /**
     * Waits until copies of {@code sizeBytes} may be written, and returns the claim against which
     * to record the writes. They replace the copies of an earlier call.
     */
    SpaceClaim acquireSpace(long sizeBytes) throws IOException, InterruptedException {
      Optional<SpaceClaim> claim = acquireSpaceUnlessHeld(sizeBytes);
      while (claim.isEmpty()) {
        Thread.sleep(POLL_INTERVAL);
        claim = acquireSpaceUnlessHeld(sizeBytes);
      }
      return claim.get();
    }

    /**
     * Like {@link #acquireSpace}, but returns nothing instead of waiting while the attempt is held.
     */
    Optional<SpaceClaim> acquireSpaceUnlessHeld(long sizeBytes)
        throws IOException, InterruptedException {
      releaseSpace();
      Optional<SpaceClaim> claim = tryClaimSpace(sizeBytes);
      while (claim.isEmpty() && !isAttemptHeld.getAsBoolean()) {
        Thread.sleep(POLL_INTERVAL);
        remainingWait = remainingWait.minus(POLL_INTERVAL);
        claim = tryClaimSpace(sizeBytes);
      }
      return claim;
    }

    /** Returns the free space that the last call needed if it was refused, and otherwise 0. */
    long getRefusedBytes() {
      return refusedBytes;
    }

    /** Adds a copy that is on the disk already to those of the last call. */
    void addExistingBytes(long sizeBytes) {
      synchronized (InputSpace.this) {
        shareBytes += sizeBytes;
        heldBytes += sizeBytes;
      }
    }

    /** Records that the copies have been deleted. */
    void releaseSpace() {
      synchronized (InputSpace.this) {
        heldBytes -= shareBytes;
        shareBytes = 0;
      }
    }

    private Optional<SpaceClaim> tryClaimSpace(long sizeBytes) throws InsufficientSpaceException {
      spaceReclaimer.accept(sizeBytes);
      synchronized (InputSpace.this) {
        long remainingBytes = availableBytes.getAsLong() - sizeBytes;
        if (heldBytes > 0
            && remainingBytes < computeReserveBytes(sizeBytes)
            && remainingWait.isPositive()) {
          return Optional.empty();
        }
        if (remainingBytes < DiskMonitor.MIN_START_BYTES) {
          refusedBytes = sizeBytes + DiskMonitor.MIN_START_BYTES;
          throw new InsufficientSpaceException(
              sizeBytes, remainingBytes + heldBytes < DiskMonitor.MIN_START_BYTES);
        }
        refusedBytes = 0;
        shareBytes = sizeBytes;
        heldBytes += sizeBytes;
        return Optional.of(space.claimSpace(sizeBytes));
      }
    }
  }
}
