package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TemporaryCgroup;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RandomCgroupFaultsIT {
  @Test
  void cgroupFreezerKeepsThePromisesThroughEveryKindOfFault() throws IOException {
    try (TemporaryCgroup cgroup = TemporaryCgroup.createOrSkipTest()) {
      Map<String, Long> figures =
          FaultHarness.runScenario(
              "random",
              "--seed=3",
              "--coordinators=3",
              "--workers=4",
              "--lease-ms=5000",
              "--disk-mib=256",
              "--cgroup-directory=" + cgroup.path());

      assertThat(figures.get("frozen epochs")).isPositive();
      assertThat(figures.get("messages read in flight")).isPositive();
    }
  }
}
