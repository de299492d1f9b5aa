package dev.freezeframe.benchmarks.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistributionTest {
  @Test
  void percentilesUseTheNearestRank() {
    assertThat(Distribution.of(IntStream.rangeClosed(1, 1_000).asDoubleStream()))
        .contains(new Distribution(1_000, 500, 990, 1_000));
  }

  @Test
  void moreThanOnePercentOfMissesMakesTheP99Infinite() {
    DoubleStream samples =
        IntStream.range(0, 100).mapToDouble(index -> index < 2 ? Double.POSITIVE_INFINITY : 1);

    assertThat(Distribution.of(samples).orElseThrow().p99()).isInfinite();
  }
}
