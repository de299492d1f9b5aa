package dev.freezeframe.benchmarks.report;

import java.util.Optional;
import java.util.stream.DoubleStream;

/** Nearest-rank percentiles. A miss is an infinite sample, so it can never improve a figure. */
public record Distribution(int count, double p50, double p99, double max) {
  /** Returns nothing if there are no samples. */
  public static Optional<Distribution> of(DoubleStream samples) {
    double[] sorted = samples.map(Figures::roundValue).sorted().toArray();
    if (sorted.length == 0) {
      return Optional.empty();
    }
    return Optional.of(
        new Distribution(
            sorted.length,
            getPercentile(sorted, 50),
            getPercentile(sorted, 99),
            getPercentile(sorted, 100)));
  }

  private static double getPercentile(double[] sorted, int percent) {
    return sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
  }

  @Override
  public String toString() {
    return "p50 " + p50 + "  p99 " + p99 + "  max " + max + "  count " + count;
  }
}
