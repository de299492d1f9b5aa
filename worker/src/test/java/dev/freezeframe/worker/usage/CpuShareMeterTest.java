package dev.freezeframe.worker.usage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CpuShareMeterTest {
  private final CpuShareMeter meter = new CpuShareMeter();

  @Test
  void reportsStolenTimeFromTheThirdIntervalOn() {
    assertThat(
            IntStream.rangeClosed(1, 4)
                .map(second -> meter.recordInterval(440L * second, 560L * second, 0, 1)))
        .containsExactly(0, 0, 56, 56);
  }

  @Test
  void reportsThrottlingButNoSingleStall() {
    assertThat(meter.recordInterval(0, 0, 0, 0.01)).isZero();
    assertThat(meter.recordInterval(0, 0, 0, 0.2)).isZero();
    assertThat(meter.recordInterval(0, 0, 0, 0.2)).isEqualTo(80);
  }

  @Test
  void ignoresTheStealOfAMostlyIdleMachine() {
    assertThat(
            IntStream.rangeClosed(1, 9)
                .map(
                    second ->
                        meter.recordInterval(400L * second, 600L * second, 3000L * second, 1)))
        .containsOnly(0);
  }

  @Test
  void forgetsTheStealOfAMachineThatHasBeenIdleForLong() {
    IntStream.rangeClosed(1, 5)
        .forEach(second -> meter.recordInterval(400L * second, 600L * second, 0, 1));

    int[] percents =
        IntStream.rangeClosed(1, 302)
            .map(second -> meter.recordInterval(2000, 3000, 1000L * second, 1))
            .toArray();

    assertThat(percents).startsWith(60).endsWith(60, 0);
  }
}
