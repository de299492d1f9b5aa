package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RandomFaultsIT {
  @Test
  void fiveReplicasKeepThePromisesThroughEveryKindOfFault() {
    Map<String, Long> figures =
        FaultHarness.runScenario(
            "random",
            "--seed=1",
            "--coordinators=5",
            "--workers=4",
            "--lease-ms=5000",
            "--replay-clients=1",
            "--disk-mib=256");

    assertThat(figures.get("restarts acknowledged")).isPositive();
    assertThat(figures.get("messages read in flight")).isPositive();
    assertThat(figures.get("attempts with over 1000 inputs")).isPositive();
    assertThat(figures.get("logs verified")).isPositive();
    assertThat(figures.get("undeclared outputs verified")).isPositive();
    assertThat(figures.get("artifacts located after a drain")).isPositive();
    assertThat(figures.get("bytes collected after a deletion")).isPositive();
  }
}
