package dev.freezeframe.worker.usage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.UsageCounter;
import dev.freezeframe.protocol.UsageRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageHistoryTest {
  private final UsageHistory history = new UsageHistory();

  @Test
  void sumsInterpolatedIntervalsAndIgnoresTimeBeforeTheFirstSample() {
    addSample(1_000, 0);
    addSample(2_000, 100);
    addSample(3_000, 1_100);

    assertThat(computeSentBytes(createInterval(1_500, 1_000))).isEqualTo(50 + 500);
    assertThat(computeSentBytes(createInterval(9_000, 7_500), createInterval(100, 100)))
        .isEqualTo(50 + 100);
  }

  @Test
  void coversALongLifetimeWithBoundedSamples() {
    int secondCount = 10 * UsageHistory.MAX_SAMPLE_COUNT;
    for (long second = 0; second <= secondCount; second++) {
      addSample(1_000 * second, second * second);
    }
    long lifetimeMs = 1_000L * secondCount;

    assertThat(history.getSampleCount()).isLessThanOrEqualTo(UsageHistory.MAX_SAMPLE_COUNT);
    assertThat(computeSentBytes(createInterval(lifetimeMs, lifetimeMs)))
        .isEqualTo((long) secondCount * secondCount);
    assertThat(computeSentBytes(createInterval(1_000, 1_000))).isEqualTo(2L * secondCount - 1);
  }

  private void addSample(long timeMs, long sentBytes) {
    long[] sample = new long[UsageHistory.COUNTER_COUNT];
    sample[UsageCounter.USAGE_ELAPSED_MS_VALUE] = timeMs;
    sample[UsageCounter.USAGE_SENT_BYTES_VALUE] = sentBytes;
    history.addSample(sample);
  }

  private static UsageRequest.Interval createInterval(long startAgeMs, long durationMs) {
    return UsageRequest.Interval.newBuilder()
        .setStartAgeMs(startAgeMs)
        .setDurationMs(durationMs)
        .build();
  }

  private long computeSentBytes(UsageRequest.Interval... intervals) {
    return history
        .computeUsage(UsageRequest.Window.newBuilder().addAllIntervals(List.of(intervals)).build())
        .getCounters(UsageCounter.USAGE_SENT_BYTES_VALUE);
  }
}
