package dev.freezeframe.workflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParallelRangesTest {
  @Test
  void resultsAreInIndexOrder() {
    for (int count = 0; count < 40; count++) {
      assertThat(ParallelRanges.mapIndexes(count, 2, index -> index))
          .isEqualTo(IntStream.range(0, count).boxed().toList());
    }
  }

  @Test
  void exceptionOfTheLowestIndexIsThrown() {
    IntFunction<Integer> function =
        index -> {
          PlanVerifier.checkCondition(index < 55, "index " + index);
          return index;
        };

    assertThatThrownBy(() -> ParallelRanges.mapIndexes(100, 1, function))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage("index 55");
  }
}
