package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.closeChannelTo;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import org.junit.jupiter.api.Test;

final class ClosedChannelFailureTest {
  private final Scenario scenario = new Scenario();

  @Test
  @KnownIssue("continue-kills-receiver-of-closed-channel")
  void receiverOfAClosedChannelFinishesAfterAFailureUpstream() {
    scenario.addTask(computeFor(2), new Instruction.Fail()).addReceivers(1);
    scenario.addTask(CONNECT, closeChannelTo(2), DRAIN).addReceivers(2);
    scenario.addTask(CONNECT, DRAIN, computeFor(10));
    scenario.startRun();

    scenario.awaitState(RunHeader.State.FAILED);

    assertThat(scenario.getTask(2).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }
}
