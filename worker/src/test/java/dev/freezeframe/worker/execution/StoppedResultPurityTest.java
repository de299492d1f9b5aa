package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.cache.ResultPurity;
import dev.freezeframe.worker.disturbance.Disturbance;
import org.junit.jupiter.api.Test;

class StoppedResultPurityTest {
  @Test
  void successAfterAShortStopOfAClockReaderIsKeptButNotCached() {
    Termination success = Termination.newBuilder().setExitCode(0).build();

    Termination stopped =
        Terminations.applyDisturbance(
            success, new Disturbance("stopped", /* affectsSuccess= */ false));

    assertThat(Terminations.isSuccess(stopped)).isTrue();
    assertThat(ResultPurity.inspectTermination(stopped)).isPresent();
    assertThat(ResultPurity.inspectTermination(success)).isEmpty();
  }
}
