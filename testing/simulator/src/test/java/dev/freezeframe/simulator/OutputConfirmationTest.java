package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.LogRecord;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The random scenarios with runs that succeed only after their holders have answered. */
final class OutputConfirmationTest implements Interceptor {
  private static final int SEED_COUNT = 200;

  private int confirmationCount;

  @Override
  public LogRecord interceptProposal(LogRecord record) {
    if (record.hasOutputsConfirmedSupersessionCount()) {
      confirmationCount++;
    }
    return record.hasRunCreated()
        ? record.toBuilder()
            .setRunCreated(record.getRunCreated().toBuilder().setConfirmsOutputs(true))
            .build()
        : record;
  }

  @Test
  void keepsEveryPromiseUnderRandomFaultsAndDiskFaults() {
    Set<String> exercised = new HashSet<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      exercised.addAll(new RandomScenario(seed, this).run().keySet());
      exercised.addAll(new StorageScenario(seed, this).run().keySet());
    }

    assertThat(confirmationCount).isPositive();
    assertThat(exercised)
        .contains("run states entered: SUCCEEDED", "attempts superseded by ARTIFACTS_LOST");
  }
}
