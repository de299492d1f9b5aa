package dev.freezeframe.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapLimiterTest {
  @ParameterizedTest
  @CsvSource({"12, 100, 56", "25, 135, 45", "25, 170, 39", "100, 100, 125"})
  void limitYieldsToNonHeapMemoryButLeavesRoomAboveLiveData(
      long liveMib, long nonHeapMib, long expectedMib) {
    assertThat(HeapLimiter.computeLimitBytes(liveMib << 20, nonHeapMib << 20))
        .isEqualTo(expectedMib << 20);
  }
}
