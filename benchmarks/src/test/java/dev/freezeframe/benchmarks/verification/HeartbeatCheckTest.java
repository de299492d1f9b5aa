package dev.freezeframe.benchmarks.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatCheckTest {
  private static final FreezeWindow FIRST = new FreezeWindow(1_000, 1_300);
  private static final FreezeWindow SECOND = new FreezeWindow(2_000, 2_300);

  private final HeartbeatCheck check =
      new HeartbeatCheck(List.of(FIRST, SECOND), Duration.ofMillis(50));

  @ParameterizedTest
  @CsvSource({"1999, 0", "2050, 0", "2051, 1", "2249, 1", "2250, 0"})
  void onlyHeartbeatsBeyondTheToleranceAreViolations(long timeMs, int expectedCount) {
    assertThat(check.findViolations("task", List.of(900L, 1_310L, timeMs, 2_400L)))
        .hasSize(expectedCount);
  }

  @Test
  void startInsideAFreezeIsAViolation() {
    assertThat(check.findViolations("link/7", List.of(1_100L)))
        .singleElement()
        .asString()
        .contains("link/7", "100 ms after");
  }

  @Test
  void partialFreezeExemptsOnlyItsMissingTasks() {
    var partialCheck =
        new HeartbeatCheck(
            List.of(new FreezeWindow(1_000, 1_300, Set.of("missing")), SECOND), Duration.ZERO);

    assertThat(partialCheck.findViolations("missing", List.of(1_100L))).isEmpty();
    assertThat(partialCheck.findViolations("missing", List.of(1_100L, 2_100L))).hasSize(1);
    assertThat(partialCheck.findViolations("acknowledged", List.of(1_100L))).hasSize(1);
  }

  @Test
  void thawDelayIsThatOfTheSlowestTaskThatWasFrozen() {
    assertThat(check.findViolations("fast", List.of(900L, 1_305L))).isEmpty();
    assertThat(check.findViolations("slow", List.of(900L, 1_340L, 2_307L))).isEmpty();
    assertThat(check.findViolations("started later", List.of(1_900L))).isEmpty();

    assertThat(check.findSlowestThaw(FIRST)).contains(new HeartbeatCheck.Thaw("slow", 40));
    assertThat(check.getThawDelayMs(SECOND)).isEqualTo(7);
  }

  @Test
  void thawDelayExcludesLaterFreezes() {
    assertThat(check.findViolations("task", List.of(900L, 2_310L))).isEmpty();

    assertThat(check.getThawDelayMs(FIRST)).isEqualTo(710);
  }
}
