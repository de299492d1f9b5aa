package dev.freezeframe.worker.usage;

import dev.freezeframe.protocol.UsageCounter;
import dev.freezeframe.protocol.UsageReply;
import dev.freezeframe.protocol.UsageRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Samples of cumulative counters, indexed by {@link UsageCounter}. Older samples are thinned out,
 * so the whole lifetime of a worker fits into bounded memory. Not thread-safe.
 */
final class UsageHistory {
  static final int COUNTER_COUNT = UsageCounter.getDescriptor().getValues().size();
  static final int MAX_SAMPLE_COUNT = 4096;

  private static final int TIME_INDEX = UsageCounter.USAGE_ELAPSED_MS_VALUE;

  private final List<long[]> samples = new ArrayList<>();

  /** The time of {@code sample} must not precede that of the previous one. */
  void addSample(long[] sample) {
    if (samples.size() == MAX_SAMPLE_COUNT) {
      for (int index = MAX_SAMPLE_COUNT / 2 - 1; index > 0; index -= 2) {
        samples.remove(index);
      }
    }
    samples.add(sample);
  }

  int getSampleCount() {
    return samples.size();
  }

  /** Ages count from the last sample. Time before the first sample contributes nothing. */
  UsageReply.Usage computeUsage(UsageRequest.Window window) {
    long nowMs = samples.getLast()[TIME_INDEX];
    double[] sums = new double[COUNTER_COUNT];
    for (UsageRequest.Interval interval : window.getIntervalsList()) {
      long startMs = nowMs - interval.getStartAgeMs();
      double[] first = interpolateCounters(startMs);
      double[] last = interpolateCounters(startMs + interval.getDurationMs());
      // A counter falls if its interface or CPU is removed.
      Arrays.setAll(sums, index -> sums[index] + Math.max(0, last[index] - first[index]));
    }
    return UsageReply.Usage.newBuilder()
        .addAllCounters(Arrays.stream(sums).mapToObj(Math::round).toList())
        .build();
  }

  private double[] interpolateCounters(long timeMs) {
    long[] key = new long[COUNTER_COUNT];
    key[TIME_INDEX] = timeMs;
    int found =
        Collections.binarySearch(
            samples, key, Comparator.comparingLong(sample -> sample[TIME_INDEX]));
    int nextIndex = found >= 0 ? found : -found - 1;
    long[] previous = samples.get(Math.max(0, nextIndex - 1));
    long[] next = samples.get(Math.min(samples.size() - 1, nextIndex));
    long spanMs = next[TIME_INDEX] - previous[TIME_INDEX];
    double fraction = spanMs == 0 ? 1 : (double) (timeMs - previous[TIME_INDEX]) / spanMs;
    double[] counters = new double[COUNTER_COUNT];
    Arrays.setAll(counters, index -> previous[index] + fraction * (next[index] - previous[index]));
    return counters;
  }
}
