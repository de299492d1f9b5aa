package dev.freezeframe.worker.disturbance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.disturbance.KernelTimers.Timer;
import dev.freezeframe.worker.disturbance.KernelTimers.TimerKind;
import dev.freezeframe.worker.disturbance.ThreadWait.Timeout;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AdvancedTimersTest {
  private final AdvancedTimers timers = new AdvancedTimers();

  @Test
  void successiveWaitsDoNotAddUp() {
    addStops(TimerKind.WAIT);

    assertThat(timers.findExpiredTimer()).isEmpty();
  }

  @Test
  void periodsOfATimerAddUp() {
    addStops(TimerKind.REARMABLE);

    assertThat(timers.findExpiredTimer()).contains("timer");
  }

  /** Adds eight past stops of 1.5 s, each of which finds 1.4 s left. */
  private void addStops(TimerKind kind) {
    for (int ageSeconds = 80; ageSeconds > 0; ageSeconds -= 10) {
      long stopNanos = System.nanoTime() - Duration.ofSeconds(ageSeconds).toNanos();
      var timer =
          new Timer(1, "timer", Timeout.startingAt(stopNanos, Duration.ofMillis(1400)), kind);
      timers.addStoppedTime(List.of(timer), stopNanos, Duration.ofMillis(1500), Duration.ZERO);
    }
  }
}
