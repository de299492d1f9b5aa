package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two workers with four slots and 4 GiB each. */
final class StarvationTest {
  private static final int SMALL_TASK_COUNT = 400;
  private static final Requirements ONE_CPU = createRequirements(1000, 0);
  private static final Requirements FOUR_CPUS = createRequirements(4000, 0);

  private final Scenario scenario =
      new Scenario(new ClusterShape(2, 2, 4, false), Interceptor.NONE);

  @Test
  void taskWithManyCpusStartsBesideAnotherRun() {
    startSmallTasks(scenario, ONE_CPU, 1);
    expectCompletionWithin(5, FOUR_CPUS);
  }

  @Test
  void taskWithOneCpuStartsBesideFractionalTasks() {
    startSmallTasks(scenario, createRequirements(300, 0), 1);
    expectCompletionWithin(5, ONE_CPU);
  }

  @Test
  void taskWithMuchMemoryStartsBesideAnotherRun() {
    startSmallTasks(scenario, createRequirements(1000, 1), 1);
    expectCompletionWithin(5, createRequirements(1000, 4));
  }

  @Test
  void tasksLongerThanTheTimeoutOfAClaimDoNotDefeatIt() {
    startSmallTasks(scenario, ONE_CPU, 60);
    expectCompletionWithin(280, FOUR_CPUS);
  }

  @Test
  void runsWithLargeTasksTakeTurns() {
    startSmallTasks(scenario, createRequirements(1000, 3), 1);
    expectCompletionWithin(5, createRequirements(1000, 3));
    expectCompletionWithin(5, createRequirements(1000, 2));
  }

  @Test
  void urgentTaskStartsBeforeTheSmallTasksOfItsRun() {
    scenario.addTask(computeFor(2));
    scenario.addTask(computeFor(1)).addDependencies(0).setRequirements(FOUR_CPUS);
    startSmallTasks(scenario, ONE_CPU, 1);

    scenario.simulation.runFor(Duration.ofSeconds(7));

    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  @Test
  void claimOnAWorkerWithAnEndlessTaskDoesNotBlockSmallTasks() {
    for (int task = 0; task < 2; task++) {
      scenario.addTask(computeFor(10_000)).setRequirements(createRequirements(1000, 3));
    }
    scenario.startRun();
    Scenario wide = scenario.createAnotherRun();
    wide.addTask(computeFor(1)).setRequirements(FOUR_CPUS);
    wide.addTask(computeFor(1)).setRequirements(FOUR_CPUS);
    wide.startRun();
    scenario.simulation.runFor(Duration.ofSeconds(15));
    Scenario small = scenario.createAnotherRun();
    startSmallTasks(small, ONE_CPU, 1);

    scenario.simulation.runFor(Duration.ofSeconds(60));

    // Six slots finish 240 tasks of 1.5 s.
    assertThat(
            IntStream.range(0, SMALL_TASK_COUNT)
                .filter(task -> small.getTask(task).getPhase() == TaskState.Phase.SUCCEEDED))
        .hasSizeGreaterThan(200);
  }

  @Test
  void claimsOfManyLargeTasksExpireTogether() {
    // This run uses more CPUs than the claims count for, so the claimants have the first turn.
    for (int task = 0; task < 2; task++) {
      scenario.addTask(computeFor(10_000)).setRequirements(createRequirements(2000, 3));
    }
    scenario.addTask(computeFor(5));
    scenario.addTask(computeFor(1)).addDependencies(2).setRequirements(createRequirements(1000, 1));
    scenario.startRun();
    Scenario large = scenario.createAnotherRun();
    for (int task = 0; task < 20; task++) {
      large.addTask(computeFor(1)).setRequirements(createRequirements(1000 + task, 4));
    }
    large.startRun();

    scenario.simulation.runFor(Duration.ofSeconds(15));

    assertThat(scenario.getTask(3).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  @Test
  void restartedRunStartsBeforeLaterRuns() {
    scenario.addTask(
        attempt -> List.of(attempt.getNumber() == 1 ? new Instruction.Fail() : computeFor(1)));
    scenario.startRun();
    scenario.awaitState(RunHeader.State.FAILED);
    for (int index = 0; index < 40; index++) {
      Scenario later = scenario.createAnotherRun();
      later.addTask(computeFor(10));
      later.startRun();
    }

    scenario.executeCommand(Commands.createRestart(0));
    scenario.simulation.runFor(Duration.ofSeconds(15));

    assertThat(scenario.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
  }

  /** The tasks take one to two times {@code seconds}, so that they never end together. */
  private static void startSmallTasks(Scenario run, Requirements requirements, int seconds) {
    for (int task = 0; task < SMALL_TASK_COUNT; task++) {
      run.addTask(new Instruction.Compute(Duration.ofMillis(seconds * (1000 + task * 370L % 1000))))
          .setRequirements(requirements);
    }
    run.startRun();
  }

  private void expectCompletionWithin(int seconds, Requirements requirements) {
    Scenario large = scenario.createAnotherRun();
    large.addTask(computeFor(1)).setRequirements(requirements);
    large.startRun();

    scenario.simulation.runFor(Duration.ofSeconds(seconds));

    assertThat(large.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
  }

  private static Requirements createRequirements(int milliCpus, long memoryGib) {
    return Requirements.newBuilder()
        .setMilliCpus(milliCpus)
        .setMemoryBytes(memoryGib << 30)
        .build();
  }
}
