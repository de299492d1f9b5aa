package dev.freezeframe.worker.disturbance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.disturbance.AdvancedTimers.Sample;
import dev.freezeframe.worker.disturbance.KernelTimers.Timer;
import dev.freezeframe.worker.disturbance.KernelTimers.TimerKind;
import dev.freezeframe.worker.disturbance.ThreadWait.Timeout;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "2, 1400,  1500, true,  true",
    "2, 1400,  1500, false, false",
    "2, 5000,  1500, true,  true",
    "4, 500,  60000, true,  false",
    "5, 500,  60000, true,  true",
    "6, 900,    300, true,  false",
    "7, 900,    300, true,  true"
  })
  void successiveSleepsAddUpAndConcurrentOnesDoNot(
      int stopCount, int remainingMs, int stopMs, boolean addsUpSleeps, boolean expectedExpiry) {
    for (int index = stopCount; index > 0; index--) {
      long stopNanos = System.nanoTime() - Duration.ofMinutes(2L * index).toNanos();
      var timeout = Timeout.startingAt(stopNanos, Duration.ofMillis(remainingMs));
      timers.addStoppedTime(
          List.of(
              new Timer(2 * index, "first", timeout, TimerKind.SLEEP),
              new Timer(2 * index + 1, "second", timeout, TimerKind.SLEEP)),
          createSample(stopNanos, stopMs, addsUpSleeps));
    }

    assertThat(timers.findExpiredTimer().isPresent()).isEqualTo(expectedExpiry);
  }

  @Test
  void sleepThatEndsBeforeItsExpiryDoesNotAddUp() {
    long firstNanos = System.nanoTime() - Duration.ofMinutes(1).toNanos();
    var watchdog = Timeout.startingAt(firstNanos, Duration.ofMinutes(10));
    timers.addStoppedTime(
        List.of(new Timer(1, "watchdog", watchdog, TimerKind.SLEEP)),
        createSample(firstNanos, 1500, true));
    long secondNanos = firstNanos + Duration.ofSeconds(10).toNanos();
    var timeout = Timeout.startingAt(secondNanos, Duration.ofMillis(1400));

    timers.addStoppedTime(
        List.of(new Timer(2, "sleep", timeout, TimerKind.SLEEP)),
        createSample(secondNanos, 1500, true));

    assertThat(timers.findExpiredTimer()).isEmpty();
  }

  @Test
  void stopsWithinOnePollingSleepAddUp() {
    for (int index = 3; index > 0; index--) {
      long startNanos = System.nanoTime() - Duration.ofMinutes(index).toNanos();
      addPollingStop(index, startNanos, 0, 700);
      addPollingStop(index, startNanos, 750, 700);
    }

    assertThat(timers.findExpiredTimer()).contains("sleep");
  }

  @Test
  void secondStopWithinAPollingSleepCountsOnlyItsRemainder() {
    long startNanos = System.nanoTime() - Duration.ofMinutes(2).toNanos();

    addPollingStop(1, startNanos, 0, 700);
    addPollingStop(1, startNanos, 750, 60_000);

    assertThat(timers.findExpiredTimer()).isEmpty();
  }

  /** Adds a stop that begins {@code offsetMs} into a sleep of 1 s. */
  private void addPollingStop(int ownerId, long startNanos, int offsetMs, int stopMs) {
    long stopNanos = startNanos + Duration.ofMillis(offsetMs).toNanos();
    var timeout = Timeout.startingAt(stopNanos, Duration.ofMillis(1000 - offsetMs));
    timers.addStoppedTime(
        List.of(new Timer(ownerId, "sleep", timeout, TimerKind.SLEEP)),
        createSample(stopNanos, stopMs, true));
  }

  private static Sample createSample(long stopNanos, int stopMs, boolean addsUpSleeps) {
    return new Sample(stopNanos, Duration.ofMillis(stopMs), Duration.ZERO, 0, addsUpSleeps);
  }

  /** Adds eight past stops of 1.5 s, each of which finds 1.4 s left. */
  private void addStops(TimerKind kind) {
    for (int ageSeconds = 80; ageSeconds > 0; ageSeconds -= 10) {
      long stopNanos = System.nanoTime() - Duration.ofSeconds(ageSeconds).toNanos();
      var timer =
          new Timer(1, "timer", Timeout.startingAt(stopNanos, Duration.ofMillis(1400)), kind);
      timers.addStoppedTime(List.of(timer), createSample(stopNanos, 1500, true));
    }
  }
}
