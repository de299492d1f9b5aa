package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Commands.createPause;
import static dev.freezeframe.simulator.Commands.createRestart;
import static dev.freezeframe.simulator.Commands.createResume;
import static dev.freezeframe.simulator.Commands.createStep;
import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.SAFEPOINT;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunHeader.State;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CommandRaceTest {
  private final Scenario scenario = new Scenario();
  private final Simulation simulation = scenario.simulation;

  @Test
  void onlyOneOfTwoCommandsForSameEpochTakesEffect() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.sendCommand(createPause().setExpectedEpoch(1).setUser("alice"));
    assertThatThrownBy(() -> scenario.executeCommand(createRestart(0).setExpectedEpoch(1)))
        .hasMessageContaining("epoch 2 (pause by alice)");
    assertThat(scenario.getAttemptNumbers()).containsExactly(1);
  }

  @Test
  void retriedPauseThatResumeOvertookIsStaleAfterFailover() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    EpochCommand.Builder pause = createPause();
    scenario.executeCommand(pause);
    scenario.executeCommand(createResume());
    scenario.freezeRun();
    simulation.crashNode(simulation.log.getLeader().orElseThrow(), Duration.ofMinutes(1));
    assertThatThrownBy(() -> scenario.executeCommand(pause)).hasMessageContaining("overtaken");
    assertThat(scenario.getHeader().getEpoch()).isEqualTo(4);
  }

  @Test
  void workerSkipsEpochs() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    scenario.blockDirectives(scenario.getWorkerOf(0));
    List.of(createPause(), createResume(), createPause()).forEach(scenario::sendCommand);
    simulation.runFor(Duration.ofMillis(100));
    simulation.network.removeFaults();
    scenario.awaitState(State.FROZEN);
    assertThat(scenario.getAttempt(0).history.recordedCuts).containsOnlyKeys(new Epoch(4));
  }

  @Test
  void messageFromLaterEpochWaitsForThatEpoch() {
    scenario.addTask(CONNECT, computeFor(1), sendTo(1), computeFor(10)).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();
    scenario.blockDirectives(scenario.getWorkerOf(1));
    List.of(createPause(), createResume()).forEach(scenario::sendCommand);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(scenario.getAttempt(0).history.getSentMessages(1)).hasSize(1);
    assertThat(scenario.getAttempt(1).history.getReceivedCount(0)).isZero();
    assertThat(scenario.finishRun()).containsExactly(1, 1);
  }

  @Test
  void simultaneousHitsJoinOnePause() {
    startTwoTasksWithBreakpoint();
    scenario.holdReports(scenario.getWorkerOf(0));
    scenario.holdReports(scenario.getWorkerOf(1));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.network.removeFaults();
    scenario.awaitState(State.FROZEN);
    assertThat(scenario.getHeader().getEpoch()).isEqualTo(2);
    assertThat(scenario.getHeader().getHitsList()).hasSize(2);
  }

  @Test
  void hitThatCommitsAfterResumeStartsNewPause() {
    startTwoTasksWithBreakpoint();
    scenario.isolateWorker(scenario.getWorkerOf(1));
    scenario.awaitState(State.PARTIALLY_FROZEN);
    simulation.runFor(Duration.ofMillis(100));
    scenario.executeCommand(createResume());
    simulation.network.removeFaults();
    scenario.awaitState(State.FROZEN);
    assertThat(scenario.getHeader().getEpoch()).isEqualTo(4);
    assertThat(scenario.getHeader().getHitsList())
        .map(hit -> hit.getAttempt().getTask())
        .containsExactly(1);
  }

  @Test
  void stepAdvancesOneTaskToItsNextSafepoint() {
    for (int task = 0; task < 2; task++) {
      scenario.addTask(CONNECT, computeFor(1), sendTo(2), SAFEPOINT, sendTo(2)).addReceivers(2);
    }
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();
    scenario.freezeRun();
    scenario.executeCommand(createStep(0));
    scenario.awaitState(State.FROZEN);
    assertThat(scenario.getAttempt(0).history.getSentMessages(2)).hasSize(1);
    assertThat(scenario.getAttempt(1).history.getSentMessages(2)).isEmpty();
    assertThat(scenario.getAttempt(2).history.getReceivedCount(0)).isZero();
  }

  @Test
  void failureUnderAStepStopsTheRunAtTheResume() {
    failTaskUnderStep();

    scenario.executeCommand(createResume());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(scenario.getHeader().getState()).isEqualTo(State.FAILED);
  }

  @Test
  void failureUnderAStepDoesNotStopTheRunOnceTheTaskIsRestarted() {
    failTaskUnderStep();
    scenario.executeCommand(createRestart(0));

    scenario.executeCommand(createResume());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(scenario.getHeader().getState()).isEqualTo(State.RUNNING);
  }

  private void failTaskUnderStep() {
    scenario.addTask(computeFor(10), new Instruction.Fail());
    scenario.addTask(computeFor(60));
    // An attempt that was frozen in mid-execution would get an extra retry.
    scenario.startRun(
        RunCreated.newBuilder()
            .setFailurePolicy(FailurePolicy.FAILURE_POLICY_STOP)
            .setPaused(true));
    scenario.executeCommand(createStep(0));
    scenario.awaitState(State.FROZEN);
    assertThat(scenario.getTask(0).getPhase()).isEqualTo(TaskState.Phase.FAILED);
  }

  private void startTwoTasksWithBreakpoint() {
    scenario.addTask(CONNECT, computeFor(1), SAFEPOINT, computeFor(60));
    scenario.addTask(CONNECT, computeFor(1), SAFEPOINT, computeFor(60));
    scenario.startRun();
    scenario.setSafepointBreakpoint();
    simulation.runFor(Duration.ofMillis(10));
  }

  @Test
  void repeatingTheTimeToLiveRestartsItsCountdown() {
    scenario.addTask(Scenario.computeFor(100));
    scenario.startRun();
    for (int count = 0; count < 2; count++) {
      scenario.executeCommand(
          Commands.createPause().setPause(PauseCommand.newBuilder().setTtlMs(10_000)));
      scenario.simulation.runFor(Duration.ofSeconds(7));
      assertThat(scenario.getHeader().getState()).isEqualTo(RunHeader.State.FROZEN);
    }
    scenario.awaitState(RunHeader.State.RUNNING);
  }

  @Test
  void desiredStateLargerThanOneFrameArrivesWhole() {
    scenario.addTask(Scenario.computeFor(1)).setName("n".repeat(3 << 20));
    scenario.startRun();
    assertThat(scenario.finishRun()).containsExactly(1);
  }
}
