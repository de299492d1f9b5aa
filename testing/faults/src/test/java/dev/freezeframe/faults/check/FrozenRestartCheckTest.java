package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.FinalOutputs;
import dev.freezeframe.faults.history.Event.FrozenConsumer;
import dev.freezeframe.faults.history.Event.ManifestMerge;
import dev.freezeframe.faults.history.Interval;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first attempt of {@code sink} is frozen at 1000, and continues at 2050. */
class FrozenRestartCheckTest extends SampleHistoryFixture {
  @Test
  void acceptsContinuationAfterIdenticalOutputsAndOneMerge() throws IOException {
    putConsumer(2000, /* suspended= */ true, /* inputChanged= */ false);
    putMerge("restart restart breakpoint", 1, /* endedPause= */ false);
    expectNoViolation();
  }

  @ParameterizedTest
  @CsvSource({"3000, true, false", "2000, true, true", "2000, false, false"})
  void detectsContinuationWithSupersededInputs(long endMs, boolean suspended, boolean inputChanged)
      throws IOException {
    putConsumer(endMs, suspended, inputChanged);
    expectViolation(Promise.P6_SUPERSEDED_OUTPUTS, "executed at 2050 with superseded inputs");
  }

  @Test
  void detectsOutputOfARemovedTask() throws IOException {
    history.events.put(
        "outputs", new FinalOutputs(SampleHistory.RUN, Map.of("removed", "old"), Map.of()));
    expectViolation(Promise.P6_SUPERSEDED_OUTPUTS, "{removed=old}, expected {}");
  }

  @ParameterizedTest
  @CsvSource({
    "restart breakpoint, 1, false",
    "restart restart restart breakpoint, 1, false",
    "restart restart, 1, false",
    "restart restart breakpoint, 2, false",
    "restart restart breakpoint, 1, true"
  })
  void detectsInvalidMerge(String commands, long runCount, boolean endedPause) throws IOException {
    putMerge(commands, runCount, endedPause);
    expectViolation(Promise.P3_MONOTONIC_EPOCHS, "expected one merge");
  }

  private void putConsumer(long endMs, boolean suspended, boolean inputChanged) {
    history.events.put(
        "consumer",
        new FrozenConsumer(
            SampleHistory.RUN,
            new Attempt("sink", 1),
            new Interval(1000, endMs),
            suspended,
            inputChanged));
  }

  private void putMerge(String commands, long runCount, boolean endedPause) {
    history.events.put(
        "merge",
        new ManifestMerge(
            SampleHistory.RUN, List.of(commands.split(" ", -1)), runCount, endedPause));
  }
}
