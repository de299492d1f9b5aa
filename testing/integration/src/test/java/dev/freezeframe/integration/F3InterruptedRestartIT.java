package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class F3InterruptedRestartIT {
  @Test
  void restartWith2000ConsumersSurvivesLeaderCrashInEachPhase() {
    Map<String, Long> figures =
        FaultHarness.runScenario("f3", "--workers=3", "--lease-ms=5000", "--tick-ms=200");

    assertThat(figures.get("tasks")).isGreaterThan(2000);
    assertThat(figures).as("four phases and the gate").containsEntry("restarts acknowledged", 5L);
  }
}
