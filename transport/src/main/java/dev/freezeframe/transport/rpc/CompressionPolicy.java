package dev.freezeframe.transport.rpc;

import java.util.function.LongSupplier;

/**
 * Decides which chunks of one stream are worth an attempt to compress them: none while the data
 * does not shrink, or while the link is faster than the compressor. Not thread-safe.
 */
final class CompressionPolicy {
  static final int MIN_CHUNK_BYTES = 1 << 10;
  static final int MAX_SKIPPED_CHUNK_COUNT = 64;

  /** Several windows, so that the buffers hardly distort a rate. */
  static final long TRIAL_BYTES = 16 << 20;

  static final long STEADY_BYTES = 512 << 20;

  /** Fewer bytes are worth some time, since other transfers share the link. */
  private static final double MIN_UNCOMPRESSED_SPEEDUP = 1.5;

  private enum Phase {
    COMPRESSED_TRIAL,
    UNCOMPRESSED_TRIAL,
    COMPRESSED,
    UNCOMPRESSED
  }

  private final LongSupplier clock;
  private Phase phase = Phase.COMPRESSED_TRIAL;
  private long phaseBytes;
  private long phaseStartNanos;
  private long compressionNanos;
  private long compressedTrialNanos;
  private int skipInterval;
  private int remainingSkipCount;

  CompressionPolicy(LongSupplier clock) {
    this.clock = clock;
    this.phaseStartNanos = clock.getAsLong();
  }

  /** Must be called for each chunk, once it may be sent. */
  boolean shouldCompress(int chunkBytes) {
    if (phaseBytes
        >= (phase == Phase.COMPRESSED || phase == Phase.UNCOMPRESSED
            ? STEADY_BYTES
            : TRIAL_BYTES)) {
      beginNextPhase();
    }
    phaseBytes += chunkBytes;
    if (chunkBytes < MIN_CHUNK_BYTES
        || phase == Phase.UNCOMPRESSED_TRIAL
        || phase == Phase.UNCOMPRESSED) {
      return false;
    }
    remainingSkipCount = Math.max(-1, remainingSkipCount - 1);
    return remainingSkipCount < 0;
  }

  void recordAttempt(boolean hasShrunk, long durationNanos) {
    compressionNanos += durationNanos;
    // One incompressible blob among small ones must not cost the next one its attempt.
    remainingSkipCount = hasShrunk ? 0 : skipInterval;
    skipInterval = hasShrunk ? 0 : Math.clamp(2L * skipInterval, 1, MAX_SKIPPED_CHUNK_COUNT);
  }

  private void beginNextPhase() {
    long nowNanos = clock.getAsLong();
    long elapsedNanos = nowNanos - phaseStartNanos;
    phase =
        switch (phase) {
          // Without the compressor, the stream could be faster by at most the time that this took.
          case COMPRESSED_TRIAL ->
              elapsedNanos > MIN_UNCOMPRESSED_SPEEDUP * (elapsedNanos - compressionNanos)
                  ? Phase.UNCOMPRESSED_TRIAL
                  : Phase.COMPRESSED;
          case UNCOMPRESSED_TRIAL ->
              compressedTrialNanos > MIN_UNCOMPRESSED_SPEEDUP * elapsedNanos
                  ? Phase.UNCOMPRESSED
                  : Phase.COMPRESSED;
          case COMPRESSED, UNCOMPRESSED -> Phase.COMPRESSED_TRIAL;
        };
    compressedTrialNanos = elapsedNanos;
    phaseStartNanos = nowNanos;
    phaseBytes = 0;
    compressionNanos = 0;
  }
}
