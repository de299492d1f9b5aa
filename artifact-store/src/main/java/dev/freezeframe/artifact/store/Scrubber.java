package dev.freezeframe.artifact.store;

import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the pinned copies in the background, so that one which nobody reads is replaced while
 * the other copy still exists. The first pass follows the start of the worker.
 */
public final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);

  private static final Duration STEP_INTERVAL = Duration.ofSeconds(2);
  private static final long STEP_BYTES = 64 << 20;

  /** Sets the time between two passes, within the limits below. */
  private static final long MEAN_BYTES_PER_SECOND = 1 << 20;

  private static final Duration MIN_PASS_INTERVAL = Duration.ofSeconds(30);
  private static final Duration MAX_PASS_INTERVAL = Duration.ofDays(1);

  private final BlobStore store;
  private final PinnedBundles pins;
  private final Queue<Digest> unverifiedBlobs = new ArrayDeque<>();
  private OptionalLong passStartNanos = OptionalLong.empty();

  /** Negative while the reads of a large blob are ahead of the rate. */
  private long budgetBytes;

  public Scrubber(BlobStore store, PinnedBundles pins) {
    this.store = store;
    this.pins = pins;
  }

  /** Waits, and then verifies the next copies. One thread calls it repeatedly. */
  public void runStep() throws InterruptedException {
    Thread.sleep(STEP_INTERVAL);
    try {
      verifyNextCopies(System.nanoTime());
    } catch (IOException e) {
      LOGGER.atWarn().log("cannot verify or restore the pinned copies: {}", e.toString());
    }
  }

  void verifyNextCopies(long nowNanos) throws IOException {
    budgetBytes = Math.min(budgetBytes, 0) + STEP_BYTES;
    if (unverifiedBlobs.isEmpty() && isPassDue(nowNanos)) {
      beginPass(nowNanos);
    }
    while (budgetBytes > 0 && !unverifiedBlobs.isEmpty()) {
      Digest digest = unverifiedBlobs.remove();
      budgetBytes -= digest.getSizeBytes();
      store.verifyBlob(digest);
    }
    store.recoverUnreadableFiles();
    pins.restoreDamagedPins();
  }

  /** Uses the current size, so that a store which is growing quickly is not read again at once. */
  private boolean isPassDue(long nowNanos) {
    long totalBytes = pins.getLogBytes() + store.getSpace().getReferencedBytes();
    long intervalSeconds =
        Math.clamp(
            totalBytes / MEAN_BYTES_PER_SECOND,
            MIN_PASS_INTERVAL.toSeconds(),
            MAX_PASS_INTERVAL.toSeconds());
    return passStartNanos.isEmpty()
        || nowNanos - passStartNanos.getAsLong() >= TimeUnit.SECONDS.toNanos(intervalSeconds);
  }

  private void beginPass(long nowNanos) throws IOException {
    passStartNanos = OptionalLong.of(nowNanos);
    unverifiedBlobs.addAll(pins.listLargeBlobs());
    pins.verifyLog();
  }
}
