package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunClosed;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class GrowingRunTest {
  private static final int SEED_COUNT = 40;

  @Test
  void keepsEveryPromiseUnderRandomFaults() {
    assertThat(runSeeds(Interceptor.NONE))
        .contains(
            "graphs extended by TASK_APPENDED",
            "appends repeated",
            "open runs succeeded",
            "open runs cancelled as idle",
            "sources replaced",
            "holders added by repair",
            "run states entered: FROZEN");
  }

  @Test
  void closeInPlaceOfTheIdleTimeoutIsCaught() {
    Interceptor defect =
        new Interceptor() {
          @Override
          public LogRecord interceptProposal(LogRecord record) {
            return record.getRunCancelled().hasIdleTaskCount()
                ? record.toBuilder().setRunClosed(RunClosed.getDefaultInstance()).build()
                : record;
          }
        };

    assertThatThrownBy(() -> runSeeds(defect))
        .hasMessageContaining(Property.APPENDS_TAKE_EFFECT_ONCE.name());
  }

  private static Set<String> runSeeds(Interceptor interceptor) {
    Set<String> exercised = new HashSet<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      exercised.addAll(
          new StorageScenario(seed, interceptor, /* hasOpenRuns= */ true).run().keySet());
    }
    return exercised;
  }
}
