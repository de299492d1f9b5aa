package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class RandomScenarioTest {
  private static final int SEED_COUNT = 400;

  @Test
  void keepsEveryPromiseUnderRandomFaults() {
    Set<String> exercised = new HashSet<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      exercised.addAll(new RandomScenario(seed, Interceptor.NONE).run().keySet());
    }
    assertThat(exercised)
        .contains(
            "run states entered: FROZEN",
            "run states entered: STEPPING",
            "channels with messages in flight in a cut",
            "timeouts expired",
            "requests refused as STALE_EPOCH",
            "inputs read before they were saved",
            "attempts superseded by WORKER_FENCED",
            "attempts superseded by ARTIFACTS_LOST");
  }

  @Test
  void finishesEveryRunWhenMemoryIsScarce() {
    Set<String> exercised = new HashSet<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      exercised.addAll(
          new RandomScenario(seed, Interceptor.NONE, Contention.MEMORY).run().keySet());
    }
    assertThat(exercised).contains("receivers restarted to free memory");
  }

  @Test
  void finishesEveryRunWhenMemoryCpusAndPoolsAreScarce() {
    Set<String> exercised = new HashSet<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      exercised.addAll(new RandomScenario(seed, Interceptor.NONE, Contention.ALL).run().keySet());
    }
    assertThat(exercised)
        .contains("receivers restarted to free memory", "receivers restarted to free a pool slot");
  }

  @Test
  void replicasAgreeOnARecordThatCommitsJustBeforeTheLastCheck() {
    assertThat(new RandomScenario(21_355, Interceptor.NONE).run()).isNotEmpty();
  }

  @Test
  void sameSeedGivesSameTrace() {
    assertThat(recordTrace(3)).isEqualTo(recordTrace(3)).isNotEqualTo(recordTrace(4));
  }

  private static List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    var scenario = new RandomScenario(seed, Interceptor.NONE);
    scenario.enableTrace(trace::add);
    scenario.run();
    return trace;
  }
}
