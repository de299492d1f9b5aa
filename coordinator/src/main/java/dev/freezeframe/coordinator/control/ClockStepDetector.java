package dev.freezeframe.coordinator.control;

import dev.freezeframe.protocol.RecordBatch;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Finds the steps in the wall-clock times of the log by comparing them with this replica's
 * monotonic clock. An offset is a wall-clock time minus the monotonic time.
 */
final class ClockStepDetector {
  /** A smaller difference is indistinguishable from the delay of a commit. */
  private static final long TOLERANCE_MS = 250;

  /** A replay is faster than real time, so an offset that holds this long is not from a replay. */
  private static final long MIN_CONFIRMATION_INTERVAL_MS = 4 * TOLERANCE_MS;

  private record Sample(long term, long timeMs, long offsetMs) {}

  private final LongSupplier clockNanos;

  /** The first of the latest batches that agree in their term and offset. */
  private Optional<Sample> anchor = Optional.empty();

  private OptionalLong confirmedOffsetMs = OptionalLong.empty();
  private Optional<Sample> lastProposal = Optional.empty();

  ClockStepDetector(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  void onCommitted(RecordBatch batch) {
    Sample sample = takeSample(batch.getTerm(), batch.getTimeMs());
    Optional<Sample> sameTerm = anchor.filter(first -> first.term() == sample.term());
    if (confirmedOffsetMs.isPresent()) {
      long expectedMs = confirmedOffsetMs.getAsLong() + batch.getRecords(0).getClockStepMs();
      confirmedOffsetMs =
          sameTerm.isPresent() || isWithinTolerance(sample.offsetMs() - expectedMs)
              ? OptionalLong.of(expectedMs)
              : OptionalLong.empty();
    }
    Sample first =
        sameTerm
            .filter(earlier -> isWithinTolerance(sample.offsetMs() - earlier.offsetMs()))
            .orElse(sample);
    anchor = Optional.of(first);
    if (sample.timeMs() - first.timeMs() >= MIN_CONFIRMATION_INTERVAL_MS) {
      confirmedOffsetMs = OptionalLong.of(sample.offsetMs());
    }
  }

  /** Sets the time and the clock step of a batch that this replica proposes. */
  RecordBatch stampBatch(RecordBatch.Builder batch, long wallTimeMs) {
    Sample sample = takeSample(batch.getTerm(), wallTimeMs);
    long stepMs = sample.offsetMs() - getPreviousOffsetMs(sample);
    boolean isFirstOfTerm = lastProposal.filter(last -> last.term() == sample.term()).isEmpty();
    long gapMs = sample.offsetMs() - anchor.orElse(sample).offsetMs();
    if (isFirstOfTerm && confirmedOffsetMs.isEmpty() && gapMs > TOLERANCE_MS) {
      batch.getRecordsBuilder(0).setUnmeasuredTimeMs(gapMs);
    }
    lastProposal = Optional.of(sample);
    if (!isWithinTolerance(stepMs)) {
      batch.getRecordsBuilder(0).setClockStepMs(stepMs);
    }
    return batch.setTimeMs(wallTimeMs).build();
  }

  /** Returns {@code wallTimeMs} without a step that no proposed batch has recorded yet. */
  long getLogTimeMs(long wallTimeMs) {
    long monotonicMs = TimeUnit.NANOSECONDS.toMillis(clockNanos.getAsLong());
    return lastProposal.map(proposal -> proposal.offsetMs() + monotonicMs).orElse(wallTimeMs);
  }

  /**
   * After a replay, the previous leader's offset has only a lower bound, and a clock that is ahead
   * is indistinguishable from downtime.
   */
  private long getPreviousOffsetMs(Sample own) {
    return lastProposal
        .filter(previous -> previous.term() == own.term())
        .map(Sample::offsetMs)
        .orElseGet(
            () ->
                confirmedOffsetMs.orElse(Math.max(own.offsetMs(), anchor.orElse(own).offsetMs())));
  }

  private Sample takeSample(long term, long timeMs) {
    return new Sample(term, timeMs, timeMs - TimeUnit.NANOSECONDS.toMillis(clockNanos.getAsLong()));
  }

  private static boolean isWithinTolerance(long differenceMs) {
    return Math.abs(differenceMs) <= TOLERANCE_MS;
  }
}
