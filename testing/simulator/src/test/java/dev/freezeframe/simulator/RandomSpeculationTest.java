package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.worker.attempt.TaskExecution;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The promises hold under random moves and duplicates, and the checkers notice defects in those.
 */
final class RandomSpeculationTest {
  private static final int SEED_COUNT = 40;

  @Test
  void withFaultsAndEngineers() {
    assertThat(runSeeds(seed -> new RandomScenario(seed, Interceptor.NONE)))
        .contains(
            "attempts superseded by ATTEMPT_MOVED",
            "duplicates promoted by ATTEMPT_FINISHED",
            "duplicates discarded by ATTEMPT_FINISHED",
            "duplicates discarded by BREAKPOINT_SET",
            "duplicates discarded by EPOCH_COMMAND",
            "duplicates that counted as frozen");
  }

  @Test
  void withReuseAndForks() {
    assertThat(
            runSeeds(
                seed ->
                    new ReuseScenario(
                        ReuseScenario.FIRST_SUSPENSION_SEED + seed, Interceptor.SMALL_STEPS)))
        .contains("duplicates promoted by ATTEMPT_FINISHED", "runs forked");
  }

  @Test
  void catchesADuplicateThatOnlyClaimsToBeStopped() {
    expectViolation(
        Property.P1_TRUTHFUL_FREEZE,
        decorateDuplicates(
            execution ->
                new ForwardingExecution(execution) {
                  @Override
                  public void stopProcesses(Runnable onStopped) {
                    onStopped.run();
                  }
                }));
  }

  @Test
  void catchesADuplicateThatOutlivesItsReaping() {
    expectViolation(
        Property.P6_SUPERSEDED_OUTPUTS,
        decorateDuplicates(
            execution ->
                new ForwardingExecution(execution) {
                  @Override
                  public void destroySandbox(Runnable onReaped) {
                    super.destroySandbox(() -> {});
                    onReaped.run();
                  }
                }));
  }

  @Test
  void catchesADuplicateOfATaskThatAllowsNone() {
    expectViolation(
        Property.P6_SUPERSEDED_OUTPUTS,
        new Interceptor() {
          @Override
          public LogRecord interceptProposal(LogRecord record) {
            LogRecord.Builder corrupt = record.toBuilder();
            if (record.hasTasksStaged()) {
              corrupt
                  .getTasksStagedBuilder()
                  .getTasksBuilderList()
                  .forEach(task -> task.setSpeculate(true));
            }
            return corrupt.build();
          }
        });
  }

  private static Interceptor decorateDuplicates(UnaryOperator<TaskExecution> decorator) {
    return new Interceptor() {
      @Override
      public TaskExecution decorateExecution(TaskExecution execution) {
        return execution instanceof SimulatedAttempt attempt && attempt.isDuplicate()
            ? decorator.apply(execution)
            : execution;
      }
    };
  }

  private static void expectViolation(Property property, Interceptor defect) {
    assertThat(
            LongStream.rangeClosed(1, 5 * SEED_COUNT)
                .mapToObj(
                    seed ->
                        catchThrowable(
                            RandomSpeculation.addTo(new RandomScenario(seed, defect))::run))
                .anyMatch(
                    failure ->
                        failure != null
                            && String.valueOf(failure.getMessage()).contains(property.name())))
        .isTrue();
  }

  private static Set<String> runSeeds(LongFunction<SeededScenario> createScenario) {
    Set<String> exercised = new HashSet<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      exercised.addAll(RandomSpeculation.addTo(createScenario.apply(seed)).run().keySet());
    }
    return exercised;
  }
}
