package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Commands.createPause;
import static dev.freezeframe.simulator.Commands.createResume;
import static dev.freezeframe.simulator.Scenario.BEYOND_FENCE_TIMEOUT;
import static dev.freezeframe.simulator.Scenario.CONNECT_COOPERATIVELY;
import static dev.freezeframe.simulator.Scenario.SAFEPOINT;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.control.CommandResult;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.epoch.FreezeStatus;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MissingAttempt.Reason;
import dev.freezeframe.protocol.RunHeader.State;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.worker.attempt.TaskExecution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FreezeRaceTest {
  private final Scenario scenario = new Scenario();
  private final Simulation simulation = scenario.simulation;

  @Test
  void acknowledgementOfEarlierEpochDoesNotCount() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.holdReports(scenario.getWorkerOf(0));
    scenario.executeCommand(createPause());
    scenario.sendCommand(createResume());
    scenario.waitUntil(scenario.getAttempt(0).task::isExecuting);
    scenario.blockDirectives(scenario.getWorkerOf(0));
    scenario.executeCommand(createPause());

    simulation.network.removeFaults();
    scenario.blockDirectives(scenario.getWorkerOf(0));
    assertThat(scenario.getMissingTasks()).isEqualTo(Map.of(0, Reason.WORKER_UNREACHABLE));
  }

  @Test
  void slowLaunchDelaysNoFreezeAndStartsNothingInIt() {
    List<Runnable> launches = new ArrayList<>();
    var delayed =
        new Scenario(
            new ClusterShape(2, 2, 4, false),
            new Interceptor() {
              @Override
              public TaskExecution decorateExecution(TaskExecution execution) {
                return new ForwardingExecution(execution) {
                  @Override
                  public void launchCommand(Runnable onLaunched) {
                    launches.add(() -> super.launchCommand(onLaunched));
                  }
                };
              }
            });
    delayed.addTask(computeFor(60));
    delayed.startRun();
    delayed.waitUntil(() -> !launches.isEmpty());

    delayed.executeCommand(createPause());
    delayed.awaitState(State.FROZEN);
    launches.removeFirst().run();
    delayed.simulation.runFor(Duration.ofSeconds(1));

    assertThat(delayed.getAttempt(0).task.isExecuting()).isFalse();
    assertThat(delayed.finishRun()).containsExactly(1);
  }

  @Test
  void noTimeoutCompletesFreeze() {
    scenario.addTask(computeFor(60));
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.isolateWorker(scenario.getWorkerOf(1));
    scenario.executeCommand(createPause());
    simulation.runFor(BEYOND_FENCE_TIMEOUT);
    assertThat(scenario.getMissingTasks()).isEqualTo(Map.of(1, Reason.WORKER_UNREACHABLE));
    assertThat(scenario.getStatus().lostTasks()).isEmpty();

    simulation.network.removeFaults();
    scenario.awaitState(State.FROZEN);
    assertThat(scenario.finishRun()).containsExactly(1, 1);
  }

  @Test
  void laterIncarnationDoesNotAcknowledgeOldAttempt() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    simulation.crashNode(scenario.getWorkerOf(0), Duration.ofMillis(100));
    scenario.executeCommand(createPause());
    RunReport report = scenario.getStatus();
    assertThat(report.run().header().getState()).isEqualTo(State.FROZEN);
    assertThat(report.lostTasks()).containsExactly(0);
    assertThat(report.freeze().isCutReplicated()).isFalse();
    assertThat(scenario.finishRun()).containsExactly(2);
  }

  @Test
  void lostTaskKeepsNoLaterEpochOrLeaderFromFreezing() {
    scenario.addTask(computeFor(60));
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.freezeRun();
    simulation.crashNode(scenario.getWorkerOf(0), Duration.ofMillis(100));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.log.deposeLeader(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(3));

    RunReport report = scenario.executeCommand(Commands.createRestart(1));

    assertThat(report.run().header().getState()).isEqualTo(State.FROZEN);
    assertThat(report.lostTasks()).containsExactly(0);
    assertThat(scenario.finishRun()).containsExactly(2, 2);
  }

  @Test
  void replacedIncarnationJoinsOnlyOnceItsLostTasksAreSuperseded() {
    scenario.addTask(computeFor(600));
    scenario.startRun();
    scenario.freezeRun();
    SimulatedWorker original = scenario.getWorkerOf(0);
    Incarnation incarnation = original.getRegistration().getIncarnation();
    original.getProcess().stall(BEYOND_FENCE_TIMEOUT.multipliedBy(2));
    simulation.network.resetConnections(original.getProcess(), Dialer.CLOSE_DETECTION_MS);
    var copy =
        new SimulatedWorker(
            simulation, original.getAddress().toBuilder().setMachine("other-machine").build());
    scenario.waitUntil(() -> simulation.state.isLive(copy.getRegistration().getIncarnation()));
    copy.getProcess().kill();
    simulation.network.resetConnections(copy.getProcess(), Dialer.CLOSE_DETECTION_MS);

    assertThat(
            simulation.runUntil(() -> simulation.state.isLive(incarnation), Duration.ofMinutes(1)))
        .as("the incarnation has joined the frozen run")
        .isFalse();

    scenario.executeCommand(Commands.createResume());
    scenario.waitUntil(() -> simulation.state.isLive(incarnation));
    assertThat(scenario.getAttemptNumbers()).containsExactly(2);
  }

  @Test
  void workerThatHasNotHadTimeToAnswerIsNotUnreachable() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.sendCommand(createPause());
    scenario.holdReports(scenario.getWorkerOf(0));
    scenario.awaitState(State.PARTIALLY_FROZEN);

    assertThat(scenario.getMissingTasks()).isEqualTo(Map.of(0, Reason.NOT_YET_ACKNOWLEDGED));
  }

  @Test
  void frozenTaskOfASilentWorkerIsNeitherLostNorStepped() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.freezeRun();
    assertThat(scenario.getStatus().freeze().isCutReplicated()).isTrue();
    SimulatedWorker worker = scenario.getWorkerOf(0);
    scenario.isolateWorker(worker);
    simulation.runFor(BEYOND_FENCE_TIMEOUT);

    RunReport report = scenario.getStatus();
    assertThat(report.lostTasks()).isEmpty();
    assertThat(report.freeze().isCutReplicated()).isFalse();
    assertThat(report.freeze().unreachableWorkers())
        .containsExactly(new FreezeStatus.UnreachableWorker(worker.getWorkerId(), 1, true));
    assertThatThrownBy(() -> scenario.executeCommand(Commands.createStep(0)))
        .hasMessageContaining("its worker " + worker.getId() + " does not answer");
  }

  @Test
  void acknowledgedTaskOfAPartialFreezeCanBeStepped() {
    scenario.addTask(CONNECT_COOPERATIVELY, computeFor(600), SAFEPOINT);
    scenario.addTask(Scenario.CONNECT, computeFor(1), SAFEPOINT, computeFor(60));
    scenario.startRun();
    long epoch = scenario.executeCommand(createPause()).run().header().getEpoch();
    assertThatThrownBy(() -> scenario.executeCommand(Commands.createStep(0)))
        .hasMessageContaining("has not acknowledged");

    RunReport report = scenario.executeCommand(Commands.createStep(1));

    assertThat(report.run().header().getEpoch()).isEqualTo(epoch + 2);
    assertThat(report.missingTasks())
        .extracting(missing -> missing.attempt().getTask())
        .containsExactly(0);
  }

  @Test
  void restartDoesNotWaitForAWorkerThatWasLostDuringTheFreeze() {
    scenario.addTask(computeFor(60));
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.freezeRun();
    scenario.isolateWorker(scenario.getWorkerOf(1));
    simulation.runFor(BEYOND_FENCE_TIMEOUT);

    PendingReply<CommandResult> reply = scenario.sendCommand(Commands.createRestart(0));
    simulation.runFor(SimulatedClient.COMMAND_TIMEOUT.dividedBy(2));

    assertThat(reply.isDone()).isTrue();
    assertThat(scenario.getMissingTasks()).containsOnlyKeys(1);
  }

  @Test
  void restartInAPartialFreezeSparesOnlyTheReceiversThatHaveAcknowledged() {
    scenario.addTask(computeFor(60)).addReceivers(1).addReceivers(2);
    scenario.addTask(Scenario.CONNECT, Scenario.DRAIN);
    scenario.addTask(CONNECT_COOPERATIVELY, computeFor(30), Scenario.DRAIN);
    scenario.startRun();
    scenario.executeCommand(createPause());
    assertThat(scenario.getMissingTasks()).containsOnlyKeys(2);

    scenario.executeCommand(Commands.createRestart(0));

    assertThat(scenario.finishRun()).containsExactly(2, 1, 2);
  }

  @Test
  void restartInAFrozenRunStopsNoOtherTaskAgain() {
    AtomicInteger stopCount = new AtomicInteger();
    var counted =
        new Scenario(
            new ClusterShape(2, 2, 4, false),
            new Interceptor() {
              @Override
              public TaskExecution decorateExecution(TaskExecution execution) {
                return new ForwardingExecution(execution) {
                  @Override
                  public void stopProcesses(Runnable onStopped) {
                    stopCount.incrementAndGet();
                    super.stopProcesses(onStopped);
                  }
                };
              }
            });
    IntStream.range(0, 3).forEach(_ -> counted.addTask(computeFor(60)));
    counted.startRun();
    counted.freezeRun();

    counted.executeCommand(Commands.createRestart(0));

    counted.awaitState(State.FROZEN);
    assertThat(stopCount).hasValue(3);
  }

  @Test
  void leaderThatCannotCommitDoesNotReportFrozen() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    PendingReply<CommandResult> reply = scenario.sendCommand(createPause());
    scenario.awaitState(State.PARTIALLY_FROZEN);
    simulation.log.deposeLeader(Duration.ofSeconds(5));
    scenario.waitUntil(reply::isDone);
    assertThat(reply.getResult().report().run().header().getState())
        .isEqualTo(State.PARTIALLY_FROZEN);
    scenario.awaitState(State.FROZEN);
  }

  @Test
  void slowCooperativeTaskDoesNotHoldBackItsNeighbors() {
    var shared = new Scenario(new ClusterShape(2, 2, 4, false), Interceptor.NONE);
    shared.addTask(CONNECT_COOPERATIVELY, computeFor(10), SAFEPOINT);
    shared.addTask(computeFor(60));
    shared.addTask(computeFor(60));
    shared.startRun();
    assertThat(shared.getWorkerOf(2)).isSameAs(shared.getWorkerOf(0));
    shared.executeCommand(createPause());
    assertThat(shared.getMissingTasks()).isEqualTo(Map.of(0, Reason.NOT_AT_SAFEPOINT));
    shared.awaitState(State.FROZEN);
  }

  @Test
  void resumeThawsTaskThatWasStillStopping() {
    scenario.addTask(CONNECT_COOPERATIVELY, computeFor(10), SAFEPOINT);
    scenario.startRun();
    scenario.executeCommand(createPause());
    assertThat(scenario.finishRun()).containsExactly(1);
  }

  @Test
  void completionThatRacesPauseCommitsAfterResume() {
    scenario.addTask(computeFor(1));
    scenario.startRun();
    scenario.holdReports(scenario.getWorkerOf(0));
    simulation.runFor(Duration.ofMillis(700));
    scenario.executeCommand(createPause());
    simulation.network.removeFaults();
    scenario.awaitState(State.FROZEN);
    assertThat(scenario.getTask(0).getPhase()).isEqualTo(TaskState.Phase.ASSIGNED);
    assertThat(scenario.finishRun()).containsExactly(1);
  }

  @Test
  void externallyContinuedTaskRevokesFreeze() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.freezeRun();
    scenario.getAttempt(0).continueExternally();
    scenario.awaitState(State.PARTIALLY_FROZEN);
    assertThat(scenario.getMissingTasks()).isEqualTo(Map.of(0, Reason.CONTINUED_EXTERNALLY));
  }

  @Test
  void frozenTimeCountsTowardNoTimeout() {
    scenario.addTask(computeFor(1), computeFor(1)).setTimeoutMs(3000);
    scenario.startRun();
    scenario.freezeRun();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.finishRun()).containsExactly(1);
  }

  @Test
  void failureAfterAHarmlessFreezeIsNotRetried() {
    scenario.addTask(computeFor(1), new Instruction.Fail());
    scenario.startRun();
    scenario.freezeRun();
    scenario.executeCommand(createResume());
    scenario.awaitState(State.FAILED);
    assertThat(scenario.getAttemptNumbers()).containsExactly(1);
  }

  @Test
  void pauseStopsTheFourthAttemptOfADisturbedTask() {
    scenario.addTask(new Instruction.ArmTimer(), computeFor(10));
    scenario.startRun();
    for (int number = 1; number <= 3; number++) {
      scenario.freezeRun();
      scenario.executeCommand(createResume());
      simulation.runFor(Duration.ofSeconds(12));
      assertThat(scenario.getAttemptNumbers()).containsExactly(number + 1);
    }

    scenario.freezeRun();

    assertThat(scenario.getMissingTasks()).isEmpty();
    assertThat(scenario.finishRun()).containsExactly(5);
  }

  @Test
  void stalledRelayDoesNotMakeItsChildrenMissing() {
    for (int stalledTask = 0; stalledTask < 3; stalledTask++) {
      // One of the three workers is the relay of the other two.
      var relayed = new Scenario(new ClusterShape(3, 3, 1, true), Interceptor.NONE);
      IntStream.range(0, 3).forEach(_ -> relayed.addTask(computeFor(60)));
      relayed.startRun();
      relayed.getWorkerOf(stalledTask).getProcess().stall(Duration.ofSeconds(2));
      relayed.executeCommand(createPause());
      assertThat(relayed.getMissingTasks()).containsOnlyKeys(stalledTask);
    }
  }
}
