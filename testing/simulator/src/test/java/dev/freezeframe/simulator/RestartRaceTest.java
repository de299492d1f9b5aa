package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Commands.createRestart;
import static dev.freezeframe.simulator.Commands.createResume;
import static dev.freezeframe.simulator.Scenario.BEYOND_FENCE_TIMEOUT;
import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.control.CommandResult;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestartRaceTest {
  private final Scenario scenario = new Scenario();
  private final Simulation simulation = scenario.simulation;

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 500, 1000, 2000, 5000, 10_000, 20_000})
  void leaderCrashLeavesAllOfRestartOrNone(int crashDelayMicros) {
    scenario.addTask();
    scenario.addTask().addDependencies(0);
    scenario.addTask(computeFor(60)).addDependencies(0);
    scenario.addTask().addDependencies(2);
    scenario.addTask(computeFor(60));
    scenario.startRun();
    PendingReply<CommandResult> reply = scenario.sendCommand(createRestart(0));
    simulation.runFor(Duration.ofNanos(crashDelayMicros * 1000L));
    simulation.crashNode(simulation.log.getLeader().orElseThrow(), Duration.ofMinutes(1));
    scenario.waitUntil(reply::isDone);
    assertThat(scenario.finishRun()).containsExactly(2, 2, 2, 1, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 2000, 20_000})
  void frozenConsumerOfIdenticalOutputsSurvivesRestartAndLeaderCrash(int crashDelayMicros) {
    scenario.addTask();
    scenario.addTask(computeFor(60)).addDependencies(0);
    scenario.startRun();
    scenario.freezeRun();

    scenario.executeCommand(createRestart(0));
    PendingReply<CommandResult> reply = scenario.sendCommand(createResume());
    simulation.runFor(Duration.ofNanos(crashDelayMicros * 1000L));
    simulation.crashNode(simulation.log.getLeader().orElseThrow(), Duration.ofMinutes(1));
    scenario.waitUntil(reply::isDone);

    assertThat(scenario.finishRun()).containsExactly(2, 1);
  }

  @Test
  void receiverThatConsumedNothingIsSparedAndPurgedBeforeThaw() {
    scenario.addTask(CONNECT, sendTo(1), computeFor(10)).addReceivers(1);
    scenario.addTask(CONNECT, computeFor(1), DRAIN);
    scenario.startRun();
    scenario.freezeRun();
    scenario.blockDirectives(scenario.getWorkerOf(1));
    scenario.executeCommand(createRestart(0));
    scenario.executeCommand(createResume());
    assertThat(scenario.finishRun()).containsExactly(2, 1);
    assertThat(scenario.getAttempt(1).history.consumedAttempts)
        .containsExactly(scenario.getAttempt(0).id);
  }

  @Test
  void resumeThatCommitsFirstInvalidatesCutEvidence() {
    scenario.addTask(CONNECT, sendTo(1), computeFor(10)).addReceivers(1);
    scenario.addTask(CONNECT, computeFor(1), DRAIN);
    scenario.startRun();
    scenario.freezeRun();
    scenario.sendCommand(createResume());
    scenario.executeCommand(createRestart(0));
    assertThat(scenario.finishRun()).containsExactly(2, 2);
  }

  @Test
  void endOfStreamCountsAsConsumption() {
    var close = new Instruction.Call(new Request.CloseChannel(Workload.getTaskName(1)));
    scenario
        .addTask(
            attempt ->
                attempt.getNumber() == 1
                    ? List.of(CONNECT, close, computeFor(10))
                    : List.of(CONNECT, sendTo(1)))
        .addReceivers(1);
    scenario.addTask(CONNECT, DRAIN, computeFor(10));
    scenario.startRun();
    scenario.freezeRun();
    scenario.executeCommand(createRestart(0));
    assertThat(scenario.finishRun()).containsExactly(2, 2);
  }

  @Test
  void restartedReceiverReplaysLogWithoutRerunningSender() {
    scenario.addTask(CONNECT, sendTo(1), sendTo(1)).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN, computeFor(10));
    scenario.startRun();
    scenario.executeCommand(createRestart(1));
    assertThat(scenario.finishRun()).containsExactly(1, 2);
    assertThat(scenario.getAttempt(1).history.getReceivedCount(0)).isEqualTo(2);
  }

  @Test
  void restartIsPendingUntilIsolatedWorkerIsFenced() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.isolateWorker(scenario.getWorkerOf(0));
    assertThat(scenario.executeCommand(createRestart(0)).getUnreapedTasks(new Epoch(2)))
        .containsExactly(0);
    assertThat(scenario.getTask(0).getPhase()).isEqualTo(TaskState.Phase.PENDING);
    simulation.runFor(BEYOND_FENCE_TIMEOUT);
    assertThat(scenario.getStatus().getUnreapedTasks(new Epoch(2))).isEmpty();
    assertThat(scenario.finishRun()).containsExactly(2);
  }
}
