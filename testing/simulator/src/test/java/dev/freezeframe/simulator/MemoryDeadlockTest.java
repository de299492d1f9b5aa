package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.closeChannelTo;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.scheduler.SchedulingView;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Two workers with 4 GiB each. */
final class MemoryDeadlockTest {
  private final Scenario scenario =
      new Scenario(new ClusterShape(2, 2, 8, false), Interceptor.NONE);

  @Test
  void oneReceiverIsRestartedForAChainOfTasksThatLeadsToItsSender() {
    addTask(0, computeFor(5));
    addTask(3, computeFor(5)).addDependencies(0);
    addTask(3, CONNECT, sendTo(3), sendTo(4)).addDependencies(1).addReceivers(3).addReceivers(4);
    addTask(3, CONNECT, DRAIN);
    addTask(3, CONNECT, DRAIN);
    scenario.startRun();

    assertThat(scenario.finishRun()).containsExactlyInAnyOrder(1, 1, 1, 1, 2);
    assertThat(scenario.getStatus().run().history().getLast().getReason())
        .contains("memory that task task-1 of run r-1 needs");
  }

  @Test
  void queuedReceiversDoNotTakeTheFreedMemory() {
    addTask(0, computeFor(5));
    TaskPlan.Builder sender = addTask(3, CONNECT).addDependencies(0);
    for (int receiver = 2; receiver < 22; receiver++) {
      addTask(1, CONNECT, DRAIN);
      sender.addReceivers(receiver);
    }
    scenario.startRun();

    assertThat(scenario.finishRun()).filteredOn(number -> number > 1).containsExactly(2, 2, 2);
  }

  @Test
  void receiversAreRestartedForACycleOfSenders() {
    addTask(0, computeFor(5));
    addTask(3, CONNECT, closeChannelTo(2), DRAIN)
        .addDependencies(0)
        .setChannelCycle(1)
        .addReceivers(2)
        .addReceivers(3);
    addTask(3, CONNECT, closeChannelTo(1), DRAIN)
        .addDependencies(0)
        .setChannelCycle(1)
        .addReceivers(1);
    addTask(3, CONNECT, DRAIN);
    scenario.startRun();

    assertThat(scenario.finishRun()).containsExactly(1, 1, 1, 2);
  }

  @Test
  void receiverIsNotRestartedWhileAnotherTaskWillFreeMemory() {
    addTask(0, computeFor(5));
    addTask(3, CONNECT).addDependencies(0).addReceivers(2);
    addTask(3, CONNECT, DRAIN);
    addTask(0, CONNECT, computeFor(60)).addReceivers(4);
    addTask(3, CONNECT, DRAIN);
    scenario.startRun();

    assertThat(scenario.finishRun()).containsOnly(1);
  }

  @Test
  void receiversOfAFailedSenderDoNotStarveIndependentTasks() {
    addTask(0, computeFor(1), new Instruction.Fail()).addReceivers(1).addReceivers(2);
    addTask(3, CONNECT, DRAIN);
    addTask(3, CONNECT, DRAIN);
    addTask(0, computeFor(5));
    addTask(3, computeFor(1)).addDependencies(3);
    scenario.startRun();

    scenario.awaitState(RunHeader.State.FAILED);

    assertThat(scenario.getTask(4).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  @Test
  void cycleThatExceedsAllWorkersIsRefused() {
    for (int task = 0; task < 3; task++) {
      addTask(3, CONNECT, DRAIN).setChannelCycle(0).addReceivers((task + 1) % 3);
    }

    assertThatThrownBy(scenario::startRun)
        .hasStackTraceContaining("through \"task-0\" start together and need 9216 MiB");
  }

  @Test
  void lateMemberOfACycleThatDoesNotFitNamesTheCause() {
    addTask(3, CONNECT, DRAIN).setChannelCycle(0).addReceivers(1);
    addTask(3, CONNECT, DRAIN).setChannelCycle(0).addReceivers(2);
    addTask(3, CONNECT).setChannelCycle(0).addReceivers(0).addDependencies(3);
    addTask(0, computeFor(5));
    scenario.startRun();
    scenario.simulation.runFor(Duration.ofSeconds(30));

    assertThat(scenario.getStatus().scheduling().blockingReasons().values())
        .containsExactly(SchedulingView.BlockingReason.CYCLE_MEMORY);
    assertThat(scenario.getAttemptNumbers()).containsOnly(1);
  }

  private TaskPlan.Builder addTask(long memoryGib, Instruction... program) {
    TaskPlan.Builder task = scenario.addTask(program);
    task.getRequirementsBuilder().setMemoryBytes(memoryGib << 30);
    return task;
  }
}
