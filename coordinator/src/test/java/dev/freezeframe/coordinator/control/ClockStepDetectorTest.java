package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RecordBatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockStepDetectorTest {
  private static final long HOUR_MS = 3_600_000;

  private long monotonicMs;
  private final ClockStepDetector detector =
      new ClockStepDetector(() -> TimeUnit.MILLISECONDS.toNanos(monotonicMs));

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MS, 0, HOUR_MS})
  void newLeaderReportsItsSkewDespiteADelayedCommit(long skewMs) {
    commitAt(0, 1, 0);
    commitAt(2000, 1, 2000);
    commitAt(9000, 1, 3000);

    assertThat(proposeAt(60_000, 2, 60_000 + skewMs)).isEqualTo(skewMs);
    assertThat(proposeAt(61_000, 2, 61_000 + skewMs)).isZero();
  }

  @Test
  void leaderReportsThatItsOwnClockWasSet() {
    assertThat(proposeAt(0, 1, HOUR_MS)).isZero();
    assertThat(proposeAt(10, 1, 10)).isEqualTo(-HOUR_MS);
  }

  @Test
  void downtimeBeforeAReplayIsNoStep() {
    for (int index = 0; index < 1000; index++) {
      commitAt(index, 1, index * 10L);
    }

    assertThat(proposeAt(2000, 2, HOUR_MS)).isZero();
  }

  @Test
  void timeThatOnlyTheWallClockShowsAfterAReplayIsReportedOnceAsUnmeasured() {
    commitAt(0, 1, 0);
    monotonicMs = 2000;

    assertThat(detector.stampBatch(createBatch(2), HOUR_MS).getRecords(0).getUnmeasuredTimeMs())
        .isEqualTo(HOUR_MS - 2000);
    assertThat(detector.stampBatch(createBatch(2), HOUR_MS).getRecords(0).getUnmeasuredTimeMs())
        .isZero();
  }

  @Test
  void timeDoesNotDecreaseAfterAReplay() {
    commitAt(0, 1, HOUR_MS);

    assertThat(proposeAt(0, 2, 0)).isEqualTo(-HOUR_MS);
  }

  @Test
  void skewThatALeaderDidNotReportIsNotReportedTwice() {
    commitAt(0, 1, 0);
    commitAt(2000, 1, 2000);
    commitAt(3000, 2, 3000 + HOUR_MS);

    assertThat(proposeAt(4000, 3, 4000 + HOUR_MS)).isZero();
  }

  private void commitAt(long nowMs, long term, long wallTimeMs) {
    monotonicMs = nowMs;
    detector.onCommitted(createBatch(term).setTimeMs(wallTimeMs).build());
  }

  private long proposeAt(long nowMs, long term, long wallTimeMs) {
    monotonicMs = nowMs;
    return detector.stampBatch(createBatch(term), wallTimeMs).getRecords(0).getClockStepMs();
  }

  private static RecordBatch.Builder createBatch(long term) {
    return RecordBatch.newBuilder().setTerm(term).addRecords(LogRecord.getDefaultInstance());
  }
}
