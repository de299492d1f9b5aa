package dev.freezeframe.worker.overlay;

import dev.freezeframe.protocol.FileEntry;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps the outputs of a task newer than its inputs if this worker's clock is behind that of the
 * client or of another worker.
 *
 * @param newestInputNanos the latest modification time in the task's layers
 * @param startNanos this worker's time before the task started
 * @param endNanos this worker's time after the task ended
 */
record ClockCorrection(long newestInputNanos, long startNanos, long endNanos) {
  /** File systems use a clock that lags by up to a tick. */
  private static final long CLOCK_TICK_NANOS = Duration.ofMillis(10).toNanos();

  /** Adds one offset to the times that this worker's clock has assigned, and keeps all others. */
  List<FileEntry> correctTimes(List<FileEntry> outputs) {
    Predicate<FileEntry> isFromClock =
        output ->
            output.getModifiedTimeNs() >= startNanos - CLOCK_TICK_NANOS
                && output.getModifiedTimeNs() <= endNanos;
    long oldestNanos =
        outputs.stream()
            .filter(isFromClock)
            .mapToLong(FileEntry::getModifiedTimeNs)
            .min()
            .orElse(Long.MAX_VALUE);
    if (newestInputNanos <= startNanos || newestInputNanos < oldestNanos) {
      return outputs;
    }
    long offsetNanos = newestInputNanos - oldestNanos + CLOCK_TICK_NANOS;
    return outputs.stream()
        .map(
            output ->
                isFromClock.test(output)
                    ? output.toBuilder()
                        .setModifiedTimeNs(output.getModifiedTimeNs() + offsetNanos)
                        .build()
                    : output)
        .toList();
  }
}
