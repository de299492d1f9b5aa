package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A small nightly, in which an eighth of the machines is slow and another eighth is preempted. */
final class NightlyModelTest {
  @Test
  void buildSucceedsDespiteFaultsAndRepeatsItself() {
    Map<String, Double> figures = runBuild();

    assertThat(figures.get("reruns")).isPositive();
    assertThat(runBuild()).isEqualTo(figures);
  }

  private static Map<String, Double> runBuild() {
    var settings =
        new NightlyModel.Settings(
            /* machineCount= */ 8,
            /* hasEstimates= */ true,
            /* replacesLateAttempts= */ true,
            /* mayLowerNice= */ true,
            /* slowPercent= */ 12.5,
            /* lostPercent= */ 12.5,
            /* lossTime= */ Duration.ofSeconds(30),
            /* hasNotice= */ true);
    var model = new NightlyModel(1, settings);
    return new NightlyOutcome(model, model.runBuild()).computeFigures();
  }
}
