package dev.freezeframe.worker.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FileTimesTest {
  private long nowNanos = 1000;
  private final FileTimes times = new FileTimes(() -> nowNanos);

  /** Hides the intervals from 100 to 300 and from 400 to 450. */
  @BeforeEach
  void addIntervals() {
    times.addInterval(300, 200);
    times.addInterval(450, 50);
  }

  @Test
  void timesLoseTheHiddenIntervalsBeforeThem() {
    assertThat(LongStream.of(50, 100, 200, 300, 350, 425, 500).map(times::convertToVirtual))
        .containsExactly(50L, 100L, 100L, 100L, 150L, 200L, 250L);
  }

  @Test
  void timeThatTheTaskSetsIsReadBackUnchanged() {
    assertThat(LongStream.range(0, 600).boxed())
        .allMatch(nanos -> times.convertToVirtual(times.convertToReal(nanos)) == nanos);
  }

  @Test
  void distantTimeKeepsItsValueOnDisk() {
    long nanos = Duration.ofDays(1000).toNanos();

    assertThat(times.convertToReal(nanos)).isEqualTo(nanos);
    assertThat(times.convertToVirtual(nanos)).isEqualTo(nanos);
  }

  @Test
  void newFileHasTheTasksTimeAfterTheHostsClockHasSteppedBack() {
    nowNanos = 320;

    assertThat(times.convertToVirtual(320)).isEqualTo(320 - 250);
    nowNanos = 330;
    assertThat(times.convertToVirtual(330)).isEqualTo(330 - 250);
  }
}
