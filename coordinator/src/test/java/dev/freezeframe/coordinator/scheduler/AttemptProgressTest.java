package dev.freezeframe.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.ActivityReport.Activity;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

final class AttemptProgressTest {
  private AttemptProgress progress = new AttemptProgress(OptionalLong.empty());

  @Test
  void longAttemptOnAHealthyMachineIsNotLate() {
    addSamples(3600, Activity.EXECUTING, 1);
    addSamples(600, Activity.SAVING_OUTPUTS, 1);

    assertThat(progress.isLate()).isFalse();
    assertThat(benefitsFromMove()).isFalse();
  }

  @Test
  void exceededEstimateJustifiesOnlyADuplicate() {
    progress = new AttemptProgress(OptionalLong.of(10_000));
    addSamples(30, Activity.EXECUTING, 1);
    assertThat(progress.hasExceededEstimate()).isFalse();

    addSamples(600, Activity.EXECUTING, 1);
    assertThat(progress.hasExceededEstimate()).isTrue();
    assertThat(benefitsFromMove()).isFalse();
  }

  @Test
  void longWorkIsDiscardedOnlyAfterAComparableDelay() {
    progress = new AttemptProgress(OptionalLong.of(3_600_000));
    addSamples(600, Activity.EXECUTING, 1);
    addSamples(300, Activity.EXECUTING, 0.2);
    assertThat(progress.isLate()).isTrue();
    assertThat(benefitsFromMove()).isFalse();

    addSamples(200, Activity.EXECUTING, 0.2);
    assertThat(benefitsFromMove()).isTrue();
  }

  @Test
  void timeBeforeAFailoverCountsAsWork() {
    progress.addSample(
        1000, /* minAgeMs= */ 600_000, Activity.EXECUTING, new SlowMachines.Speed(0.1, 0.1));
    addSamples(60, Activity.EXECUTING, 0.1);

    assertThat(benefitsFromMove()).isFalse();
  }

  @Test
  void attemptThatIsAlmostDoneStays() {
    progress = new AttemptProgress(OptionalLong.of(10_000));
    addSamples(45, Activity.EXECUTING, 0.2);

    assertThat(benefitsFromMove()).isFalse();
  }

  @Test
  void slowSaveIsAbandonedOnceItHasTakenLongerThanARerun() {
    addSamples(30, Activity.EXECUTING, 1);
    progress.setMedianSaveMs(5000);
    addSamples(45, Activity.SAVING_OUTPUTS, 1);
    assertThat(benefitsFromMove()).isFalse();

    addSamples(1, Activity.SAVING_OUTPUTS, 1);
    assertThat(benefitsFromMove()).isTrue();
    assertThat(progress.benefitsFromMove(/* repetitionMs= */ 60_000)).isFalse();
  }

  @Test
  void briefSlowdownMakesNoAttemptLate() {
    addSamples(60, Activity.EXECUTING, 1);
    addSamples(3, Activity.EXECUTING, 0.1);
    assertThat(progress.isLate()).isFalse();

    addSamples(1, Activity.EXECUTING, 0.1);
    assertThat(progress.isLate()).isTrue();
  }

  @Test
  void briefStallOfAPeerMakesNoSaveLate() {
    progress.setMedianSaveMs(200);
    addSamples(9, Activity.SAVING_OUTPUTS, 1);
    assertThat(progress.isLate()).isFalse();

    addSamples(1, Activity.SAVING_OUTPUTS, 1);
    assertThat(benefitsFromMove()).isTrue();
  }

  private boolean benefitsFromMove() {
    return progress.benefitsFromMove(progress.estimateRerunMs());
  }

  private void addSamples(int seconds, Activity activity, double speed) {
    for (int second = 0; second < seconds; second++) {
      progress.addSample(1000, /* minAgeMs= */ 0, activity, new SlowMachines.Speed(speed, speed));
    }
  }
}
