package dev.freezeframe.worker.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimerSettingTest {
  private static final TimerSetting PREVIOUS = new TimerSetting(1000, 0, 500);

  @Test
  void unchangedPeriodicTimerKeepsItsPhase() {
    assertThat(new TimerSetting(2530, 40, 500).alignWith(PREVIOUS))
        .isEqualTo(new TimerSetting(2500, 0, 500));
  }

  @Test
  void timerThatTheTaskHasSetAgainIsNotMoved() {
    var otherPhase = new TimerSetting(2550, 40, 500);
    var otherInterval = new TimerSetting(1010, 40, 0);

    assertThat(otherPhase.alignWith(PREVIOUS)).isEqualTo(otherPhase);
    assertThat(otherInterval.alignWith(PREVIOUS)).isEqualTo(otherInterval);
  }
}
