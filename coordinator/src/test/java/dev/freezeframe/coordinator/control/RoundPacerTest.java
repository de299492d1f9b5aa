package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.ManualControlThread;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoundPacerTest {
  private final ManualControlThread thread = new ManualControlThread();
  private final RoundPacer pacer = new RoundPacer(thread, Duration.ofSeconds(1));

  @Test
  void spacingGrowsWithTheWorkersOfAllRunsThatNeedEarlyRounds() {
    assertThat(computeSpacing("r-1", 10)).hasMillis(50);
    assertThat(computeSpacing("r-2", 190)).hasMillis(100);
    assertThat(computeSpacing("r-1", 10)).hasMillis(100);
    assertThat(computeSpacing("r-3", 5000)).hasMillis(1000);

    thread.advanceTime(Duration.ofSeconds(3));

    assertThat(computeSpacing("r-1", 10)).hasMillis(50);
  }

  private Duration computeSpacing(String run, int workerCount) {
    return Duration.ofNanos(pacer.computeSpacingNanos(run, workerCount));
  }
}
