package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A restart delays a sender that is on a cycle with its receiver. */
final class CycleRestartTest {
  private final Scenario scenario = new Scenario();

  @Test
  void receiverOnACycleOutlastsTheWaitOfARestartedSenderForItsPool() {
    scenario.poolDepths.put("pool", 1);
    scenario
        .addTask(CONNECT, computeFor(1), sendTo(1))
        .addReceivers(1)
        .setPriority(1000)
        .getRequirementsBuilder()
        .setPool("pool");
    scenario.addTask(CONNECT, Scenario.receiveWithin(Duration.ofSeconds(3))).addReceivers(0);
    scenario.addTask(computeFor(20)).getRequirementsBuilder().setPool("pool");
    scenario.startRun();
    assertReceiverGetsTheMessage(1);

    scenario.freezeRun();
    scenario.executeCommand(Commands.createRestart(0));
    scenario.executeCommand(Commands.createResume());

    scenario.finishRun();
    assertReceiverGetsTheMessage(1);
  }

  private void assertReceiverGetsTheMessage(int receiver) {
    scenario.waitUntil(() -> scenario.getTask(receiver).getPhase() == TaskState.Phase.SUCCEEDED);
    assertThat(scenario.getTask(receiver).getCurrent().getResult().getEndpoint().getInboundList())
        .as("the channels of attempt %d", scenario.getTask(receiver).getCurrent().getNumber())
        .anyMatch(inbound -> inbound.getReceivedCount() == 1);
  }
}
