package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.closeChannelTo;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four workers with one slot each, and pools of depth 1. */
final class PoolDeadlockTest {
  private static final Instruction POLL = new Instruction.Poll(Duration.ofMillis(100));

  private final Scenario scenario = new Scenario();

  @Test
  void chainInOnePoolRunsOneTaskAtATimeWithoutRestarts() {
    scenario.addTask(computeFor(5));
    addTask("link", CONNECT, DRAIN);
    addTask("link", CONNECT, POLL).addReceivers(1);
    addTask("link", CONNECT).addDependencies(0).addReceivers(2);
    scenario.startRun();

    assertThat(finishRunAndCountPeak(1, 2, 3)).isOne();
    assertThat(scenario.getAttemptNumbers()).containsOnly(1);
  }

  @Test
  void receiversDoNotTakeThePoolsOfEachOthersSenders() {
    scenario.addTask(computeFor(5));
    addTask("a", CONNECT, DRAIN);
    addTask("b", CONNECT, DRAIN);
    addTask("b", CONNECT).addDependencies(0).addReceivers(1);
    addTask("a", CONNECT).addDependencies(0).addReceivers(2);
    scenario.startRun();

    assertThat(finishRunAndCountPeak(1, 4)).isOne();
    assertThat(scenario.getAttemptNumbers()).containsOnly(1);
  }

  @Test
  void receiverStartsBeforeASenderThatNeedsNoPool() {
    scenario.addTask(computeFor(5));
    scenario.addTask(CONNECT).addDependencies(0).addReceivers(2);
    addTask("link", CONNECT, DRAIN);
    addTask("link", computeFor(1));
    scenario.startRun();

    assertThat(scenario.getTask(2).getPhase()).isEqualTo(TaskState.Phase.ASSIGNED);
    assertThat(finishRunAndCountPeak(2, 3)).isOne();
  }

  @Test
  void receiverIsRestartedForASenderThatWasRestarted() {
    addTask("link", CONNECT).addReceivers(1);
    addTask("link", CONNECT, computeFor(5), DRAIN);
    scenario.startRun();
    scenario.waitUntil(() -> scenario.getTask(1).getPhase() == TaskState.Phase.ASSIGNED);

    scenario.executeCommand(Commands.createRestart(0));

    assertThat(finishRunAndCountPeak(0, 1)).isOne();
  }

  @Test
  void suspendedConsumerGivesItsPoolSlotToTheRestartedProducer() {
    addTask("link");
    addTask("link", computeFor(60)).addDependencies(0);
    scenario.startRun();
    scenario.freezeRun();

    scenario.executeCommand(Commands.createRestart(0));
    scenario.executeCommand(Commands.createResume());

    assertThat(finishRunAndCountPeak(0, 1)).isOne();
    assertThat(scenario.getAttemptNumbers()).containsOnly(2);
  }

  @Test
  void cycleLargerThanItsPoolAdmitsALateMemberButNoOtherTask() {
    scenario.addTask(computeFor(5));
    addTask("link", CONNECT, closeChannelTo(2), DRAIN).setChannelCycle(1).addReceivers(2);
    addTask("link", CONNECT, closeChannelTo(1), DRAIN)
        .setChannelCycle(1)
        .addReceivers(1)
        .addDependencies(0);
    addTask("link", computeFor(1)).addDependencies(0).setPriority(2000);
    scenario.startRun();

    assertThat(finishRunAndCountPeak(1, 3)).isOne();
    assertThat(scenario.getAttemptNumbers()).containsOnly(1);
  }

  @Test
  void cycleWaitsForThePoolOfEachMember() {
    addTask("link", computeFor(5));
    scenario.addTask(CONNECT, closeChannelTo(2), DRAIN).setChannelCycle(1).addReceivers(2);
    addTask("link", CONNECT, closeChannelTo(1), DRAIN).setChannelCycle(1).addReceivers(1);
    scenario.startRun();

    assertThat(finishRunAndCountPeak(0, 2)).isOne();
  }

  @Test
  void pollingReceiversGiveTheirCpusToTheirSender() {
    scenario.addTask(computeFor(5));
    TaskPlan.Builder sender = scenario.addTask(CONNECT).addDependencies(0).setPriority(1);
    for (int receiver = 2; receiver < 12; receiver++) {
      scenario.addTask(CONNECT, POLL);
      sender.addReceivers(receiver);
    }
    scenario.startRun();

    assertThat(scenario.finishRun()).containsOnly(1);
  }

  @Test
  void shortageOfCpusDoesNotDeferUnrelatedReceiversAfterwards() {
    scenario.addTask(computeFor(5));
    TaskPlan.Builder sender = scenario.addTask(CONNECT).addDependencies(0).setPriority(1);
    for (int receiver = 2; receiver < 12; receiver++) {
      scenario.addTask(CONNECT, POLL);
      sender.addReceivers(receiver);
    }
    int server = 12;
    int gate = 13;
    scenario.addTask(CONNECT, DRAIN).addDependencies(2);
    scenario.addTask(computeFor(200)).setPriority(2);
    scenario.addTask(CONNECT).addDependencies(gate).addReceivers(server);
    scenario.startRun();

    scenario.waitUntil(() -> scenario.getTask(server).getPhase() == TaskState.Phase.ASSIGNED);

    // The server could also start just before the success of the gate is committed.
    scenario.simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.getTask(gate).getPhase()).isEqualTo(TaskState.Phase.ASSIGNED);
  }

  @Test
  void backlogOfAssignmentsIsNoDeadlock() {
    var scenario = new Scenario(new ClusterShape(4, 4, 4, false), Interceptor.NONE);
    scenario.addTask(computeFor(5));
    scenario.addTask(computeFor(20));
    scenario.addTask(computeFor(120));
    scenario.addTask(CONNECT, POLL);
    int lateReceiver = 4;
    scenario.addTask(CONNECT, DRAIN).addDependencies(1);
    int lateSender = 5;
    scenario.addTask(CONNECT).addDependencies(2).addReceivers(lateReceiver);
    // The polling receiver has more senders than the scheduler proposes in two commits.
    for (int index = 0; index < 1100; index++) {
      scenario
          .addTask()
          .addDependencies(0)
          .addReceivers(3)
          .getRequirementsBuilder()
          .setMilliCpus(1);
    }
    scenario.startRun();
    scenario.simulation.log.setMinLatency(Duration.ofMillis(700));

    scenario.waitUntil(() -> scenario.getTask(lateReceiver).getPhase() != TaskState.Phase.PENDING);

    assertThat(scenario.getTask(lateSender).getPhase()).isEqualTo(TaskState.Phase.PENDING);
  }

  @Test
  void supersededAttemptKeepsItsSlotUntilItIsReaped() {
    addTask("link", computeFor(60)).setPriority(2);
    addTask("link", computeFor(1)).setPriority(1);
    scenario.startRun();
    scenario.isolateWorker(scenario.getWorkerOf(0));

    scenario.sendCommand(Commands.createRestart(0));
    scenario.waitUntil(() -> scenario.getTask(0).hasUnreaped());
    scenario.simulation.runFor(Duration.ofSeconds(1));

    assertThat(scenario.getTask(0).hasUnreaped()).isTrue();
    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.PENDING);
    assertThat(finishRunAndCountPeak(0, 1)).isOne();
  }

  private TaskPlan.Builder addTask(String pool, Instruction... program) {
    scenario.poolDepths.put(pool, 1);
    TaskPlan.Builder task = scenario.addTask(program);
    task.getRequirementsBuilder().setPool(pool);
    return task;
  }

  /** Returns the largest number of {@code tasks} that were assigned at once. */
  private long finishRunAndCountPeak(int... tasks) {
    long[] peakCount = {0};
    scenario.waitUntil(
        () -> {
          long assignedCount =
              IntStream.of(tasks)
                  .filter(task -> scenario.getTask(task).getPhase() == TaskState.Phase.ASSIGNED)
                  .count();
          peakCount[0] = Math.max(peakCount[0], assignedCount);
          return scenario.getHeader().getState() == RunHeader.State.SUCCEEDED;
        });
    return peakCount[0];
  }
}
