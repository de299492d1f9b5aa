package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class F2RacingClientsIT {
  @Test
  void fiftyRunsAreDebuggedAtOnceAndTwoClientsRaceOnOne() {
    Map<String, Long> figures = FaultHarness.runScenario("f2", "--workers=3");

    assertThat(figures.get("runs")).isGreaterThanOrEqualTo(50);
    assertThat(figures.get("commands stale")).isPositive();
  }
}
