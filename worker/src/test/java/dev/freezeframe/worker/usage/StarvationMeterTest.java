package dev.freezeframe.worker.usage;

import static dev.freezeframe.worker.usage.StarvationMeter.FINDING_SAMPLE_COUNT;
import static dev.freezeframe.worker.usage.StarvationMeter.SCAN_INTERVAL_SAMPLE_COUNT;
import static dev.freezeframe.worker.usage.StarvationMeter.WINDOW_SAMPLE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.usage.StarvationMeter.State;
import dev.freezeframe.worker.usage.StarvationMeter.ThreadSample;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StarvationMeterTest {
  private static final int DETECTION_SECONDS = SCAN_INTERVAL_SAMPLE_COUNT + WINDOW_SAMPLE_COUNT;
  private static final double STARVED_SHARE = 0.003;

  private int threadCount = 1;
  private ThreadSample sample = new ThreadSample(State.SLEEPING, 0);
  private final StarvationMeter meter =
      new StarvationMeter(
          new StarvationMeter.Threads() {
            @Override
            public List<Integer> listThreadIds() {
              return IntStream.range(0, threadCount).boxed().toList();
            }

            @Override
            public Optional<ThreadSample> readThread(int threadId) {
              return Optional.of(sample);
            }
          },
          /* coreCount= */ 1);

  @Test
  void starvedThreadCountsAfterTheWindowAndUntilTheFindingExpires() {
    assertThat(advanceTime(DETECTION_SECONDS - 1, State.RUNNABLE, STARVED_SHARE)).isZero();
    assertThat(advanceTime(1, State.RUNNABLE, STARVED_SHARE)).isEqualTo(99);
    assertThat(advanceTime(FINDING_SAMPLE_COUNT - 1, State.SLEEPING, 0)).isEqualTo(99);
    assertThat(advanceTime(1, State.SLEEPING, 0)).isZero();
  }

  @Test
  void threadThatGetsItsCoreEndsTheFinding() {
    advanceTime(DETECTION_SECONDS, State.RUNNABLE, STARVED_SHARE);

    assertThat(advanceTime(SCAN_INTERVAL_SAMPLE_COUNT + 1, State.RUNNABLE, 1)).isZero();
  }

  @Test
  void pauseNeitherCountsNorEndsTheWindow() {
    advanceTime(DETECTION_SECONDS - 1, State.RUNNABLE, STARVED_SHARE);

    assertThat(advanceTime(60, State.STOPPED, 0)).isZero();
    assertThat(advanceTime(1, State.RUNNABLE, STARVED_SHARE)).isEqualTo(99);
  }

  @Test
  void threadThatSleepsIsNotStarved() {
    advanceTime(DETECTION_SECONDS - 1, State.RUNNABLE, STARVED_SHARE);
    advanceTime(1, State.SLEEPING, 0);

    assertThat(advanceTime(WINDOW_SAMPLE_COUNT - 1, State.RUNNABLE, STARVED_SHARE)).isZero();
  }

  @Test
  void threadsThatCompeteWithEachOtherAreNotStarved() {
    threadCount = 200;

    assertThat(advanceTime(3 * DETECTION_SECONDS, State.RUNNABLE, 1.0 / threadCount)).isZero();
  }

  /** Returns the last percentage. Each thread gets {@code coreShare} meanwhile. */
  private int advanceTime(int seconds, State state, double coreShare) {
    int percent = 0;
    for (int second = 0; second < seconds; second++) {
      sample = new ThreadSample(state, sample.cpuNanos() + (long) (coreShare * 1e9));
      percent = meter.takeSample();
    }
    return percent;
  }
}
