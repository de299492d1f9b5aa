package dev.freezeframe.worker.disturbance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The verdict on a command that has ended by the end of a stall of the worker. */
class StallTimeoutsTest {
  @ParameterizedTest
  @CsvSource({
    "sh work, true, 3000, true",
    "make, true, 3000, true",
    "cmake --build ., true, 3000, true",
    ". ./work, true, 3000, true",
    "sh work, true, 1500, false",
    "sh work, false, 3000, false",
    ": && /usr/bin/cc -c a.c && cmake -E touch b, true, 3000, false"
  })
  void stallDisturbsAnObservedCommandThatMayHaveHadATimeout(
      String command, boolean isObserved, long stallMs, boolean isDisturbed) {
    for (boolean isInspected : List.of(false, true)) {
      var detector = new DisturbanceDetector(command);
      detector.setPolicy(new DelayPolicy(isObserved, /* countsShortStops= */ true));
      Duration length = Duration.ofMillis(stallMs);

      Inspection inspection = detector.recordStall(length, /* wasLogFull= */ false);
      if (isInspected) {
        detector.recordRunningDelay(
            inspection.inspectProcesses(List.of()), length, /* isLong= */ true);
      }

      assertThat(detector.findDisturbance().isPresent())
          .as("disturbed, with isInspected=%s", isInspected)
          .isEqualTo(isDisturbed);
    }
  }
}
