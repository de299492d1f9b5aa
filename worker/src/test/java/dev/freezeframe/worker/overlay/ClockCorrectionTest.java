package dev.freezeframe.worker.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.FileEntry;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The task runs from 10,000 ms to 20,000 ms on its worker's clock. */
class ClockCorrectionTest {
  private static final long NANOS_PER_MS = 1_000_000;

  @Test
  void keepsTheTimesIfTheClocksAgreeOrTheOrderHolds() {
    assertThat(correctTimes(9_999, 9_995, 15_000)).containsExactly(9_995L, 15_000L);
    assertThat(correctTimes(12_000, 15_000)).containsExactly(15_000L);
  }

  @Test
  void shiftsOnlyTheTimesThatTheClockHasAssigned() {
    assertThat(correctTimes(30_000, 5_000, 12_000, 15_000, 90_000))
        .containsExactly(5_000L, 30_010L, 33_010L, 90_000L);
  }

  private static List<Long> correctTimes(long newestInputMs, long... outputTimesMs) {
    return new ClockCorrection(
            newestInputMs * NANOS_PER_MS, 10_000 * NANOS_PER_MS, 20_000 * NANOS_PER_MS)
            .correctTimes(
                LongStream.of(outputTimesMs)
                    .mapToObj(
                        time ->
                            FileEntry.newBuilder().setModifiedTimeNs(time * NANOS_PER_MS).build())
                    .toList())
            .stream()
            .map(entry -> entry.getModifiedTimeNs() / NANOS_PER_MS)
            .toList();
  }
}
