package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.closeChannelTo;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.scheduler.SchedulingView;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineDrained;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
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

  @Test
  void cyclesWithLateMembersRunOneAfterTheOther() {
    addTask(0, computeFor(5));
    for (int server : new int[] {1, 3}) {
      addTask(3, CONNECT, closeChannelTo(server + 1), DRAIN)
          .setChannelCycle(server)
          .addReceivers(server + 1);
      addTask(3, CONNECT, closeChannelTo(server), DRAIN)
          .setChannelCycle(server)
          .addReceivers(server)
          .addDependencies(0);
    }
    scenario.startRun();

    assertThat(scenario.finishRun()).containsExactlyInAnyOrder(1, 1, 1, 1, 2);
  }

  @Test
  void cycleIsPackedIfSpreadingItsSmallTasksLeavesNoRoom() {
    int[] memoryGib = {1, 1, 4};
    for (int task = 0; task < memoryGib.length; task++) {
      int receiver = (task + 1) % memoryGib.length;
      addTask(memoryGib[task], CONNECT, closeChannelTo(receiver), DRAIN)
          .setChannelCycle(0)
          .addReceivers(receiver)
          .setPriority(memoryGib.length - task);
    }
    scenario.startRun();

    assertThat(scenario.getTask(2).getPhase()).isNotEqualTo(TaskState.Phase.PENDING);
    assertThat(scenario.finishRun()).containsOnly(1);
  }

  @Test
  void workerThatIsLowOnDiskSpaceIsNoRoomForTheSender() {
    addTask(0, computeFor(10));
    addTask(3, CONNECT).addDependencies(0).addReceivers(2);
    addTask(3, CONNECT, DRAIN);
    scenario.startRun();

    scenario.simulation.getWorkers().stream()
        .filter(worker -> !worker.equals(scenario.getWorkerOf(2)))
        .forEach(worker -> worker.setLowDiskSpace(true));

    assertThat(scenario.finishRun()).containsExactly(1, 1, 2);
  }

  @Test
  void drainedMachineAdmitsTheSenderThatItsReceiverWaitsFor() {
    addTask(0, computeFor(10));
    addTask(0, CONNECT, computeFor(100)).addDependencies(0).addReceivers(2);
    addTask(0, CONNECT, DRAIN);
    scenario.startRun();
    finishFirstTaskAndDrain(scenario.simulation.getWorkers());

    scenario.waitUntil(() -> scenario.getTask(1).getPhase() == TaskState.Phase.ASSIGNED);
    assertThat(scenario.getWorkerOf(1)).isEqualTo(scenario.getWorkerOf(2));
  }

  @Test
  void drainedMachineAdmitsTheSenderIfReceiversFillTheOthers() {
    addTask(0, computeFor(10));
    addTask(3, CONNECT, computeFor(100)).addDependencies(0).addReceivers(2).addReceivers(3);
    addTask(3, CONNECT, DRAIN).setPriority(2);
    addTask(0, CONNECT, DRAIN).setPriority(1);
    scenario.startRun();
    assertThat(scenario.getWorkerOf(3)).isNotEqualTo(scenario.getWorkerOf(2));

    finishFirstTaskAndDrain(List.of(scenario.getWorkerOf(3)));

    scenario.waitUntil(() -> scenario.getTask(1).getPhase() == TaskState.Phase.ASSIGNED);
    assertThat(scenario.getAttemptNumbers()).containsOnly(1);
  }

  @Test
  void receiverThatHoldsItsSendersMemoryIsRestartedOnADrainedMachineToo() {
    addTask(0, computeFor(10));
    addTask(3, CONNECT).addDependencies(0).addReceivers(2).addReceivers(3);
    addTask(3, CONNECT, DRAIN);
    addTask(3, CONNECT, DRAIN);
    scenario.startRun();

    finishFirstTaskAndDrain(scenario.simulation.getWorkers());

    scenario.waitUntil(() -> scenario.getAttemptNumbers().contains(2));
    assertThat(scenario.getAttemptNumbers()).containsExactlyInAnyOrder(1, 1, 1, 2);
  }

  @Test
  void stepIsRefusedIfSuspendedConsumersHoldTheMemory() {
    addTask(3);
    addTask(3, computeFor(60)).addDependencies(0);
    addTask(3, computeFor(60)).addDependencies(0);
    scenario.startRun();
    scenario.freezeRun();
    scenario.executeCommand(Commands.createRestart(0));
    assertThat(scenario.getTask(2).getCurrent().getSuspended()).isTrue();

    scenario.sendCommand(Commands.createStep(0));
    scenario.simulation.runFor(Duration.ofSeconds(10));

    assertThat(scenario.getTask(0).getPhase()).isEqualTo(TaskState.Phase.PENDING);
    assertThat(scenario.getHeader().getState()).isEqualTo(RunHeader.State.FROZEN);
  }

  @Test
  void twoCyclesThroughFilesThatEachFitFinishOneAfterTheOther() {
    for (int server : List.of(0, 3)) {
      addTask(3, CONNECT, closeChannelTo(server + 1), DRAIN).addReceivers(server + 1);
      addTask(0, CONNECT, DRAIN, computeFor(2));
      addTask(3, CONNECT).addDependencies(server + 1).addReceivers(server);
    }

    scenario.startRun();

    assertThat(scenario.finishRun()).containsExactlyInAnyOrder(1, 1, 1, 1, 2, 2);
  }

  @Test
  void memberOfACycleThroughAFileLeavesTheOnlyWorkerOfAnother() {
    addTask(3, CONNECT, DRAIN).setPriority(2);
    addTask(0, computeFor(2));
    TaskPlan.Builder server =
        addTask(3, CONNECT, closeChannelTo(0), DRAIN).addDependencies(1).addReceivers(0);
    addTask(0, CONNECT).addDependencies(0).addReceivers(2);
    String workerId = List.copyOf(scenario.simulation.getWorkers()).getFirst().getId();
    server.getRequirementsBuilder().putLabels(SimulatedWorker.ID_LABEL, workerId);

    scenario.startRun();

    assertThat(scenario.getWorkerOf(0).getId()).isEqualTo(workerId);
    assertThat(scenario.finishRun()).containsExactly(2, 1, 1, 1);
  }

  @Test
  @KnownIssue("oversized-cycle-blocks-other-runs")
  void cycleThatDoesNotFitLeavesItsMemoryToAnotherRun() {
    addTask(0, computeFor(2));
    addTask(3, CONNECT).addDependencies(0).addReceivers(2).addReceivers(3);
    addTask(3, CONNECT, DRAIN);
    addTask(3, CONNECT, DRAIN);
    addTask(0, CONNECT).addDependencies(2).addDependencies(3).addReceivers(1);
    scenario.startRun();
    Scenario other = scenario.createAnotherRun();
    other.addTask().getRequirementsBuilder().setMemoryBytes(3L << 30);

    other.startRun();
    scenario.simulation.runFor(Duration.ofSeconds(60));

    assertThat(other.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
  }

  @Test
  void anotherRunDoesNotDeadlockACycleWhoseMembersRunInTurn() {
    String workerId = List.copyOf(scenario.simulation.getWorkers()).getFirst().getId();
    addTask(0, computeFor(2));
    Request receive = new Request.Receive(1, OptionalLong.of(Duration.ofSeconds(25).toNanos()));
    TaskPlan.Builder client =
        addTask(3, CONNECT, sendTo(2), new Instruction.Call(receive)).addReceivers(2);
    TaskPlan.Builder solver = addTask(3, CONNECT, DRAIN).addDependencies(0);
    addTask(0, CONNECT).addDependencies(2).addReceivers(1);
    Scenario other = scenario.createAnotherRun();
    TaskPlan.Builder build = other.addTask();
    build.getRequirementsBuilder().setMemoryBytes(3L << 30);
    for (TaskPlan.Builder task : List.of(client, solver, build)) {
      task.getRequirementsBuilder().putLabels(SimulatedWorker.ID_LABEL, workerId);
    }
    scenario.startRun();
    scenario.waitUntil(() -> scenario.getTask(0).getPhase() == TaskState.Phase.SUCCEEDED);

    other.startRun();

    assertThat(scenario.finishRun()).containsOnly(1);
    assertThat(other.finishRun()).containsOnly(1);
  }

  private void finishFirstTaskAndDrain(List<SimulatedWorker> workers) {
    scenario.freezeRun();
    scenario.executeCommand(Commands.createStep(0));
    scenario.waitUntil(() -> scenario.getTask(0).getPhase() == TaskState.Phase.SUCCEEDED);

    for (SimulatedWorker worker : workers) {
      MachineDrained.Builder drain =
          MachineDrained.newBuilder()
              .setMachine(worker.getRegistration().getAddress().getMachine())
              .setDrained(true);
      scenario.simulation.client.commitRecord(LogRecord.newBuilder().setMachineDrained(drain));
    }
    scenario.simulation.runFor(Duration.ofSeconds(1));
    scenario.executeCommand(Commands.createResume());
  }

  private TaskPlan.Builder addTask(long memoryGib, Instruction... program) {
    TaskPlan.Builder task = scenario.addTask(program);
    task.getRequirementsBuilder().setMemoryBytes(memoryGib << 30);
    return task;
  }
}
