package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that fail every task, and tasks that crash every worker. Three machines of two slots. */
final class BrokenWorkerTest {
  private static final String BROKEN_WORKER = "worker-0";
  private static final Instruction FAIL = new Instruction.Fail();

  private final Scenario scenario =
      new Scenario(new ClusterShape(3, 3, 2, false), Interceptor.NONE);

  @ParameterizedTest
  @ValueSource(ints = {1, 25})
  void oneRetrySufficesBesideABrokenWorker(int durationSeconds) {
    addTasksThatFailOnTheBrokenWorker(30, durationSeconds);
    scenario.startRun();

    assertThat(scenario.finishRun()).contains(2);
  }

  @Test
  void brokenWorkerIsNamedAndGetsNoTaskOfTheNextRun() {
    addTasksThatFailOnTheBrokenWorker(12, 1);
    scenario.startRun();
    scenario.finishRun();

    assertThat(scenario.getCluster().avoidedMachines())
        .containsOnlyKeys(new MachineId("machine-0"));
    Scenario next = scenario.createAnotherRun();
    IntStream.range(0, 6).forEach(_ -> next.addTask(computeFor(1)));
    next.startRun();
    next.finishRun();
    assertThat(IntStream.range(0, 6).mapToObj(task -> next.getWorkerOf(task).getId()))
        .doesNotContain(BROKEN_WORKER);
  }

  @Test
  void tasksThatFailEverywhereHaveNoMachineAvoided() {
    IntStream.range(0, 20).forEach(_ -> scenario.addTask(FAIL).setRetries(4));
    scenario.startRun();
    scenario.awaitState(RunHeader.State.FAILED);

    assertThat(scenario.getAttemptNumbers()).containsOnly(5);
    assertThat(scenario.getCluster().avoidedMachines()).isEmpty();
  }

  @Test
  void retryReturnsToItsMachineIfTheOthersStayBusy() {
    for (int task = 0; task < 5; task++) {
      scenario.addTask(computeFor(200));
    }
    scenario.addTask(attempt -> attempt.getNumber() == 1 ? List.of(FAIL) : List.of()).setRetries(1);
    scenario.startRun();
    scenario.simulation.runFor(Duration.ofSeconds(15));

    assertThat(scenario.getTask(5).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  @Test
  void taskThatCrashesItsWorkersFailsAloneUntilItIsRestarted() {
    scenario.addTask(computeFor(100)).setRetries(3);
    for (int bystander = 1; bystander <= 3; bystander++) {
      scenario.addTask(computeFor(100));
    }
    scenario.startRun();

    crashWorkersOf(0, 10);
    scenario.awaitState(RunHeader.State.FAILED);

    assertThat(scenario.getTask(0).getCurrent().getResult().getTermination().getMessage())
        .contains("the workers of 10 attempts died without notice");
    assertThat(IntStream.rangeClosed(1, 3).mapToObj(task -> scenario.getTask(task).getPhase()))
        .containsOnly(TaskState.Phase.SUCCEEDED);
    scenario.executeCommand(Commands.createRestart(0));
    assertThat(scenario.finishRun()).startsWith(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 6})
  void bystandersOnTheCycleOfATaskThatCrashesItsWorkersAreNotBlamed(int memberCount) {
    for (int task = 0; task < memberCount; task++) {
      int receiver = (task + 1) % memberCount;
      scenario.addTask(CONNECT, sendTo(receiver), DRAIN).addReceivers(receiver);
    }
    scenario.startRun();
    int culprit = memberCount - 1;

    crashWorkersOf(culprit, 10);
    scenario.awaitState(RunHeader.State.FAILED);

    assertThat(
            IntStream.range(0, memberCount)
                .filter(task -> scenario.getTask(task).getPhase() == TaskState.Phase.FAILED))
        .containsExactly(culprit);
  }

  @Test
  void retryJoinsAnotherCrashedTaskIfOnlyASuspectMachineIsLeft() {
    var small = new Scenario(new ClusterShape(2, 2, 2, false), Interceptor.NONE);
    small.addTask(computeFor(1000)).setRequirements(requireWorker("worker-1"));
    small
        .addTask(
            attempt ->
                List.of(
                    attempt.getNumber() == 4
                        ? FAIL
                        : computeFor(attempt.getNumber() < 4 ? 1000 : 1)))
        .setRetries(1);
    small.addTask(FAIL).setRequirements(requireWorker(BROKEN_WORKER)).setRetries(2);
    small.startRun();
    for (int crash = 0; crash < 3; crash++) {
      small.simulation.runFor(Duration.ofSeconds(5));
      small.simulation.crashNode(small.simulation.getWorker("worker-1"), Duration.ofMillis(100));
      small.simulation.crashNode(small.simulation.getWorker(BROKEN_WORKER), Duration.ofSeconds(1));
    }

    small.simulation.runFor(Duration.ofSeconds(20));

    assertThat(small.getTask(1).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
    assertThat(small.getTask(1).getCurrent().getNumber()).isEqualTo(5);
    assertThat(small.getWorkerOf(1).getId()).isEqualTo("worker-1");
  }

  private static Requirements.Builder requireWorker(String worker) {
    return Requirements.newBuilder().setMilliCpus(1000).putLabels(SimulatedWorker.ID_LABEL, worker);
  }

  @Test
  void taskSurvivesNineCrashes() {
    scenario.addTask(computeFor(100));
    scenario.startRun();

    crashWorkersOf(0, 9);

    assertThat(scenario.finishRun()).containsExactly(10);
  }

  @Test
  void runEndsAfterASenderHasBeenAbandoned() {
    scenario.addTask(CONNECT, sendTo(1), computeFor(100)).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();

    crashWorkersOf(0, 10);

    scenario.awaitState(RunHeader.State.FAILED);
    assertThat(scenario.getTask(0).getPhase()).isEqualTo(TaskState.Phase.FAILED);
  }

  @Test
  @KnownIssue("lost-task-skips-failure-breakpoint")
  void abandonedTaskHitsAFailureBreakpoint() {
    scenario.addTask(computeFor(100));
    scenario.startRun(
        RunCreated.newBuilder().setFailurePolicy(FailurePolicy.FAILURE_POLICY_FREEZE));

    crashWorkersOf(0, 10);
    scenario.simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.getHeader().getState()).isEqualTo(RunHeader.State.FROZEN);
  }

  private void addTasksThatFailOnTheBrokenWorker(int taskCount, int durationSeconds) {
    for (int task = 0; task < taskCount; task++) {
      scenario
          .addTask(
              attempt ->
                  List.of(
                      scenario.getWorkerOf(attempt).getId().equals(BROKEN_WORKER)
                          ? FAIL
                          : computeFor(durationSeconds)))
          .setRetries(1);
    }
  }

  private void crashWorkersOf(int task, int crashCount) {
    for (int crash = 0; crash < crashCount; crash++) {
      scenario.waitUntil(() -> scenario.getTask(task).getPhase() == TaskState.Phase.ASSIGNED);
      int number = scenario.getTask(task).getCurrent().getNumber();
      scenario.simulation.runFor(Duration.ofSeconds(1));
      scenario.simulation.crashNode(scenario.getWorkerOf(task), Duration.ofMillis(500));
      scenario.waitUntil(() -> scenario.getTask(task).getCurrent().getNumber() > number);
    }
  }
}
