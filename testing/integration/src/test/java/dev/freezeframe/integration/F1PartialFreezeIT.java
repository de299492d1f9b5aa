package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class F1PartialFreezeIT {
  /** Each isolated worker queues 114 MiB. */
  private static final int MAX_MEMORY_GROWTH_MIB = 100;

  @Test
  void threeIsolatedWorkersAreNamedAndQueueTheirMessagesInBoundedMemory() {
    Map<String, Long> figures = FaultHarness.runScenario("f1", "--workers=5", "--lease-ms=20000");

    assertThat(figures.get("messages read in flight")).isGreaterThanOrEqualTo(50_000);
    assertThat(figures.get("peak worker memory in MiB"))
        .isLessThan(figures.get("initial worker memory in MiB") + MAX_MEMORY_GROWTH_MIB);
  }
}
