package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** The promises hold while the leader schedules in slices and applies records out of order. */
final class SmallStepsTest {
  private static final int SEED_COUNT = 40;

  @Test
  void withChannels() {
    runSeeds(seed -> new RandomScenario(seed, Interceptor.SMALL_STEPS));
  }

  @Test
  void withContention() {
    runSeeds(seed -> new RandomScenario(seed, Interceptor.SMALL_STEPS, Contention.ALL));
  }

  @Test
  void withReuse() {
    runSeeds(
        seed ->
            new ReuseScenario(ReuseScenario.FIRST_SUSPENSION_SEED + seed, Interceptor.SMALL_STEPS));
  }

  @Test
  void withOpenRunsAndDiskFaults() {
    runSeeds(seed -> new StorageScenario(seed, Interceptor.SMALL_STEPS, /* hasOpenRuns= */ true));
  }

  private static void runSeeds(LongFunction<SeededScenario> createScenario) {
    Set<String> exercised = new HashSet<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      exercised.addAll(createScenario.apply(seed).run().keySet());
    }
    assertThat(exercised).contains("runs forked");
  }
}
