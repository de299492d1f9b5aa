package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WatchedOutputTest {
  private static final long MIB = 1 << 20;

  private final WatchedOutput output = new WatchedOutput("output");

  @Test
  void offersAFileThatIsWrittenInPlaceOnlyOnceItIsUnchanged() {
    assertThat(output.shouldOffer(100 * MIB, 1)).isFalse();
    assertThat(output.shouldOffer(100 * MIB, 2)).isFalse();
    assertThat(output.shouldOffer(100 * MIB, 2)).isTrue();
    assertThat(output.shouldOffer(100 * MIB, 2)).isFalse();
  }

  @Test
  void offersAGrowingFileInGrowingPartsAndThenItsEnd() {
    assertThat(output.shouldOffer(50 * MIB, 1)).isFalse();
    assertThat(output.shouldOffer(100 * MIB, 2)).isTrue();
    assertThat(output.shouldOffer(110 * MIB, 3)).isFalse();
    assertThat(output.shouldOffer(130 * MIB, 4)).isTrue();
    assertThat(output.shouldOffer(135 * MIB, 5)).isFalse();
    assertThat(output.shouldOffer(135 * MIB, 5)).isTrue();
  }
}
