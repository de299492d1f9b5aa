package dev.freezeframe.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PidRangesTest {
  /** Above all real PIDs and those of other runs of this test, whose locks are machine-wide. */
  private static final int MIN_PID = 5_000_000 * (1 + (int) (ProcessHandle.current().pid() % 400));

  private final List<Descriptor> locks = new ArrayList<>();

  @AfterEach
  void releaseRanges() {
    locks.forEach(Descriptor::close);
  }

  @ParameterizedTest
  @CsvSource({"8, 16384", "64, 2048", "800, 128"})
  void separatesTheRangesOfTwoWorkers(int rangeCount, int expectedMinSize) throws Exception {
    int pidLimit = MIN_PID + 4_000_000;
    var workers = List.of(new PidRanges(MIN_PID, pidLimit), new PidRanges(MIN_PID, pidLimit));
    List<Integer> bounds = new ArrayList<>(List.of(pidLimit));
    for (int index = 0; index < rangeCount; index++) {
      bounds.add(allocateRange(workers.get(index % 2)));
    }

    bounds.sort(null);
    assertThat(bounds.getFirst()).isGreaterThanOrEqualTo(MIN_PID);
    assertThat(
            IntStream.range(0, rangeCount).map(index -> bounds.get(index + 1) - bounds.get(index)))
        .allMatch(size -> size >= expectedMinSize);
  }

  @Test
  void refusesUntilRangeIsReleased() throws Exception {
    var pidRanges = new PidRanges(MIN_PID, MIN_PID + 4);
    assertThat(allocateRange(pidRanges)).isEqualTo(MIN_PID);
    assertThatThrownBy(() -> allocateRange(pidRanges))
        .hasMessageContaining("no range of PIDs is free");

    releaseRanges();

    assertThat(allocateRange(pidRanges)).isEqualTo(MIN_PID);
  }

  private int allocateRange(PidRanges pidRanges) throws Exception {
    Descriptor lock = PidRanges.openLock();
    locks.add(lock);
    var allocation = new FutureTask<>(() -> pidRanges.allocateRange(lock));
    Thread.ofPlatform().start(allocation);
    return allocation.get();
  }
}
