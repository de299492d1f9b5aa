package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RandomReuseFaultsIT {
  @Test
  void threeReplicasKeepThePromisesWithReuseEarlyStartsAndLongPauses() {
    Map<String, Long> figures =
        FaultHarness.runScenario(
            "random",
            "--seed=2",
            "--coordinators=3",
            "--workers=4",
            "--lease-ms=5000",
            "--clients=1",
            "--ninja-clients=0",
            "--fan-in-clients=0",
            "--dyndep-clients=1",
            "--reuse-clients=3",
            "--early-start-clients=1",
            "--frozen-restart-clients=3",
            "--long-pause-ms=3000");

    assertThat(figures.get("early starts observed")).isPositive();
    assertThat(figures.get("outputs verified after a frozen restart")).isPositive();
    assertThat(figures.get("ninja outputs restored")).isPositive();
    assertThat(figures.get("discovered tests verified")).isPositive();
    assertThat(figures.get("undeclared outputs verified")).isPositive();
  }
}
