package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.epoch.MissingTask;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.AttemptState.SupersessionCause;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Moves and duplicates, on four machines with one slot each. Task 0 is the late one. */
final class LateAttemptTest {
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(20);

  private final Scenario scenario = new Scenario();
  private final Simulation simulation = scenario.simulation;

  @Test
  void taskThatAllowsNoDuplicateIsMovedWithoutANewEpoch() {
    addWorkflowTask(computeFor(60));
    SimulatedWorker slowWorker = startOnSlowMachine();
    long epoch = scenario.getHeader().getEpoch();

    assertThat(scenario.finishRun()).containsExactly(2);
    assertThat(scenario.getWorkerOf(0)).isNotEqualTo(slowWorker);
    assertThat(listCauses()).containsExactly(SupersessionCause.MOVED);
    assertThat(scenario.getHeader().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void slowSaveIsAbandonedTogetherWithItsEarlyConsumer() {
    addSlowSaveTasks();
    startSlowSave();

    assertThat(scenario.finishRun()).containsExactly(2, 2, 1, 1, 1);
    // The first save would have taken 101 s.
    assertThat(scenario.getHeader().getRunningTimeMs()).isLessThan(65_000);
  }

  @Test
  void slowSaveStaysIfItsEarlyConsumerIsBeingDebugged() {
    addSlowSaveTasks();
    startSlowSave();

    simulation.client.commitRecord(
        LogRecord.newBuilder()
            .setRun(scenario.getAttempt(1).id.getRun())
            .setAttemptDebugged(scenario.getAttempt(1).id));

    assertThat(scenario.finishRun()).containsOnly(1);
  }

  @Test
  void slowSaveStaysIfItsEarlyConsumerSendsToAReceiverThatComputes() {
    addSlowSaveTasks().addReceivers(5);
    addWorkflowTask(computeFor(300)).setRequirements(Requirements.newBuilder().setMilliCpus(100));
    startSlowSave();

    assertThat(scenario.finishRun()).containsOnly(1);
  }

  @Test
  void exceededEstimateCausesNoDuplicateWhileFewEstimatesHaveProvedRight() {
    addTasksWithEstimates(10, /* isGuess= */ false);

    assertThat(scenario.finishRun()).containsOnly(1);
    assertThat(scenario.getTask(0).getLastDuplicateNumber()).isZero();
  }

  @Test
  void exceededEstimateCausesADuplicateAmongRightEstimates() {
    addTasksWithEstimates(25, /* isGuess= */ false);

    assertThat(scenario.finishRun()).startsWith(2, 1);
  }

  @Test
  void exceededGuessCausesNoDuplicate() {
    addTasksWithEstimates(25, /* isGuess= */ true);

    assertThat(scenario.finishRun()).containsOnly(1);
  }

  /** Only the first attempt of task 0 exceeds its estimate. */
  private void addTasksWithEstimates(int taskCount, boolean isGuess) {
    for (int task = 0; task < taskCount; task++) {
      scenario
          .addTask(
              attempt ->
                  List.of(computeFor(attempt.getTask() == 0 && attempt.getNumber() == 1 ? 100 : 1)))
          .setSpeculate(true)
          .setEstimatedDurationMs(1000)
          .setIsDurationGuessed(isGuess && task == 0)
          .setRequirements(Requirements.newBuilder().setMilliCpus(900));
    }
    scenario.startRun();
  }

  @Test
  void attemptStaysWhileTheBacklogOutlastsIt() {
    addWorkflowTask(computeFor(20)).setEstimatedDurationMs(21_000);
    for (int task = 0; task < 200; task++) {
      addWorkflowTask(computeFor(3)).setEstimatedDurationMs(4_000);
    }
    startOnSlowMachine();

    scenario.waitUntil(() -> scenario.getTask(0).getPhase() == TaskState.Phase.SUCCEEDED);

    assertThat(listCauses()).isEmpty();
  }

  @Test
  void taskIsNotMovedToASlowMachineThatIsBeyondTheLimitOfAvoidedOnes() {
    addWorkflowTask(computeFor(60));
    SimulatedWorker slowWorker = startOnSlowMachine();
    List<SimulatedWorker> others = new ArrayList<>(simulation.getWorkers());
    others.remove(slowWorker);
    others.getFirst().setCpuPercent(30);

    scenario.finishRun();

    assertThat(scenario.getWorkerOf(0)).isIn(others.subList(1, others.size()));
    assertThat(listCauses()).containsExactly(SupersessionCause.MOVED);
  }

  @Test
  void senderStaysIfItsReceiverComputes() {
    addWorkflowTask(computeFor(10)).addReceivers(1);
    addWorkflowTask(computeFor(100));
    startOnSlowMachine();

    assertThat(scenario.finishRun()).containsExactly(1, 1);
  }

  @Test
  void senderMovesIfItsReceiverOnlyWaits() {
    addWorkflowTask(Scenario.CONNECT, Scenario.sendTo(1), computeFor(60)).addReceivers(1);
    addWorkflowTask(Scenario.CONNECT, Scenario.DRAIN);
    startOnSlowMachine();

    assertThat(scenario.finishRun()).containsExactly(2, 2);
  }

  @Test
  void attemptWithABreakpointStays() {
    addWorkflowTask(computeFor(10)).setSpeculate(true);
    startOnSlowMachine();
    scenario.setSafepointBreakpoint();

    assertThat(scenario.finishRun()).containsExactly(1);
    assertThat(scenario.getTask(0).getLastDuplicateNumber()).isZero();
  }

  @Test
  void duplicateOvertakesTheOriginalAcrossAFreezeAndAFailover() {
    SimulatedAttempt duplicate = startDuplicate(computeFor(60));
    SimulatedAttempt original = scenario.getAttempt(0);
    assertThat(original.task.isExecuting()).isTrue();

    scenario.freezeRun();
    simulation.log.deposeLeader(Duration.ZERO);
    simulation.runFor(PAUSE_DURATION);
    assertThat(List.of(original, duplicate)).noneMatch(attempt -> attempt.task.isExecuting());

    assertThat(scenario.finishRun()).containsExactly(2);
    assertThat(listCauses()).containsExactly(SupersessionCause.OVERTAKEN);
    scenario.waitUntil(original.task::isGone);
  }

  @Test
  void duplicateThatDoesNotAnswerKeepsTheFreezePartial() {
    SimulatedAttempt duplicate = startDuplicate(computeFor(60));
    scenario.isolateWorker(duplicate.worker);

    RunReport report = scenario.executeCommand(Commands.createPause());

    assertThat(report.run().header().getState()).isEqualTo(RunHeader.State.PARTIALLY_FROZEN);
    assertThat(report.missingTasks())
        .extracting(MissingTask::attempt)
        .containsExactly(duplicate.id);
    // The fence discards it.
    scenario.awaitState(RunHeader.State.FROZEN);
    assertThat(scenario.getAttemptNumbers()).containsExactly(1);
  }

  @Test
  void taskIsMissingAndNotLostWhileOnlyItsDuplicateMayBeAlive() {
    SimulatedAttempt duplicate = startDuplicate(computeFor(60));
    scenario.isolateWorker(duplicate.worker);
    scenario.executeCommand(Commands.createPause());

    simulation.crashNode(scenario.getWorkerOf(0), Duration.ZERO);
    scenario.waitUntil(
        () -> !simulation.state.isLive(scenario.getTask(0).getCurrent().getWorker()));

    RunReport report = scenario.getStatus();
    assertThat(report.missingTasks())
        .extracting(MissingTask::attempt)
        .containsExactly(duplicate.id);
    assertThat(report.lostTasks()).isEmpty();
  }

  @Test
  void restartWaitsForTheDuplicateAndSkipsItsNumber() {
    SimulatedAttempt duplicate = startDuplicate(computeFor(60));
    scenario.isolateWorker(duplicate.worker);

    RunReport report = scenario.executeCommand(Commands.createRestart(0));

    assertThat(report.getUnreapedTasks(report.run().getEpoch())).containsExactly(0);
    assertThat(scenario.finishRun()).containsExactly(3);
  }

  @Test
  void duplicateContinuesAfterTheLossOfTheOriginal() {
    startDuplicate(computeFor(60));

    simulation.crashNode(scenario.getWorkerOf(0), Duration.ofHours(1));
    scenario.waitUntil(() -> scenario.getTask(0).getCurrent().getNumber() == 2);

    assertThat(scenario.getStatus().scheduling().activities())
        .containsExactly(ActivityReport.Activity.EXECUTING);

    assertThat(scenario.finishRun()).containsExactly(2);
    assertThat(listCauses()).containsExactly(SupersessionCause.WORKER_LOST);
  }

  @Test
  void failureOfTheDuplicateFailsNothing() {
    startDuplicate(computeFor(1), new Instruction.Fail());

    assertThat(scenario.finishRun()).containsExactly(1);
    assertThat(scenario.getTask(0).getLastDuplicateNumber()).isEqualTo(2);
  }

  @Test
  void execKeepsTheOriginal() {
    SimulatedAttempt duplicate = startDuplicate(computeFor(10));

    simulation.client.commitRecord(
        LogRecord.newBuilder()
            .setRun(duplicate.id.getRun())
            .setAttemptDebugged(scenario.getAttempt(0).id));

    assertThat(scenario.finishRun()).containsExactly(1);
  }

  @Test
  void stepExecutesOnlyTheOriginal() {
    SimulatedAttempt duplicate = startDuplicate(computeFor(10));
    scenario.freezeRun();

    scenario.sendCommand(Commands.createStep(0));

    scenario.waitUntil(duplicate.task::isGone);
    assertThat(duplicate.history.succeeded).isFalse();
    scenario.awaitState(RunHeader.State.FROZEN);
    assertThat(scenario.finishRun()).containsExactly(1);
  }

  /** A request of less than a slot keeps the workflow from being submitted as a Ninja build. */
  private TaskPlan.Builder addWorkflowTask(Instruction... program) {
    List<Instruction> instructions = new ArrayList<>(List.of(program));
    instructions.addFirst(computeFor(1));
    return scenario
        .addTask(_ -> instructions)
        .setRequirements(Requirements.newBuilder().setMilliCpus(900));
  }

  /** Adds a task with a large output, its consumer, which is returned, and three other saves. */
  private TaskPlan.Builder addSlowSaveTasks() {
    addWorkflowTask(computeFor(1));
    simulation.outputBytes.put(0, 900_000_000L);
    TaskPlan.Builder consumer = addWorkflowTask(computeFor(1)).addDependencies(0);
    for (int task = 2; task < 5; task++) {
      addWorkflowTask(computeFor(1));
      simulation.outputBytes.put(task, 90_000_000L);
    }
    return consumer;
  }

  /** Returns once the consumer has been assigned before the end of the save. */
  private void startSlowSave() {
    scenario.startRun();
    scenario.getWorkerOf(0).setTransferPercent(10);
    scenario.waitUntil(() -> scenario.getTask(1).getCurrent().getUncommittedInputsCount() > 0);
    simulation.runFor(Duration.ofMillis(100));
  }

  /** The machine becomes slow during the task's first instruction. */
  private SimulatedWorker startOnSlowMachine() {
    scenario.startRun();
    SimulatedWorker worker = scenario.getWorkerOf(0);
    worker.setCpuPercent(20);
    return worker;
  }

  /** Returns the duplicate once it executes {@code program}. The original needs 200 s. */
  private SimulatedAttempt startDuplicate(Instruction... program) {
    scenario
        .addTask(
            attempt ->
                attempt.getNumber() == 1
                    ? List.of(computeFor(1), computeFor(40))
                    : List.of(program))
        .setSpeculate(true)
        .setRequirements(Requirements.newBuilder().setMilliCpus(900));
    startOnSlowMachine();
    AttemptId duplicate = scenario.getAttempt(0).id.toBuilder().setNumber(2).build();
    scenario.waitUntil(
        () ->
            simulation
                .checker
                .findAttempt(duplicate)
                .filter(attempt -> attempt.task.isExecuting())
                .isPresent());
    return simulation.checker.findAttempt(duplicate).orElseThrow();
  }

  private List<SupersessionCause> listCauses() {
    return scenario.getTask(0).getEarlierList().stream()
        .map(AttemptState::getSupersessionCause)
        .toList();
  }
}
