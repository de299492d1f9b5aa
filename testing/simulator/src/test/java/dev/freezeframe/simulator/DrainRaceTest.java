package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineDrained;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DrainRaceTest {
  @Test
  void receiverIsNotRestartedForASenderThatFitsOnADrainedMachine() {
    Scenario scenario = startSenderThatFitsOnlyOnADrainedMachine();
    scenario.simulation.runFor(Duration.ofSeconds(30));
    setDrained(scenario, List.copyOf(scenario.simulation.getWorkers()).get(2), false);

    assertThat(scenario.finishRun()).containsOnly(1);
  }

  @Test
  void receiverIsRestartedForItsSenderIfTheDrainLasts() {
    Scenario scenario = startSenderThatFitsOnlyOnADrainedMachine();
    scenario.simulation.runFor(Duration.ofSeconds(60));

    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
    assertThat(scenario.getAttemptNumbers()).containsExactlyInAnyOrder(1, 1, 1, 2);
  }

  private static Scenario startSenderThatFitsOnlyOnADrainedMachine() {
    var scenario = new Scenario(new ClusterShape(3, 3, 8, false), Interceptor.NONE);
    List<SimulatedWorker> workers = List.copyOf(scenario.simulation.getWorkers());
    requireWorker(scenario.addTask(computeFor(5)), workers.get(0));
    TaskPlan.Builder sender = scenario.addTask(CONNECT).addDependencies(0);
    sender.getRequirementsBuilder().setMemoryBytes(3L << 30);
    for (int index = 0; index < 2; index++) {
      TaskPlan.Builder receiver = scenario.addTask(CONNECT, DRAIN);
      receiver.getRequirementsBuilder().setMemoryBytes(3L << 30);
      requireWorker(receiver, workers.get(index));
      sender.addReceivers(2 + index);
    }
    scenario.startRun();

    setDrained(scenario, workers.get(2), true);
    return scenario;
  }

  @Test
  void copyOnAMachineThatWasDrainedDuringTheSaveDoesNotCount() {
    var scenario = new Scenario();
    scenario.addTask(computeFor(1));
    scenario.startRun();
    SimulatedWorker producer = scenario.getWorkerOf(0);
    SimulatedWorker peer = producer.findReachablePeer().orElseThrow();
    scenario.holdReports(producer);
    scenario.simulation.runFor(Duration.ofSeconds(1));

    setDrained(scenario, peer, true);
    scenario.simulation.network.removeFaults();
    scenario.waitUntil(() -> scenario.getTask(0).getPhase() == TaskState.Phase.SUCCEEDED);

    assertThat(scenario.getTask(0).getCurrent().getResult().getSaved().getHoldersList())
        .map(Incarnation::getWorker)
        .hasSize(2)
        .doesNotContain(peer.getId());
  }

  @Test
  void suspendedAttemptLeavesADrainedMachineThatAloneCanRunItsProducer() {
    var scenario = new Scenario();
    SimulatedWorker worker = List.copyOf(scenario.simulation.getWorkers()).getFirst();
    requireWorker(scenario.addTask(), worker);
    requireWorker(scenario.addTask(computeFor(60)).addDependencies(0), worker);
    scenario.startRun();
    scenario.freezeRun();
    scenario.executeCommand(Commands.createRestart(0));
    assertThat(scenario.getTask(1).getCurrent().getSuspended()).isTrue();
    setDrained(scenario, worker, true);

    scenario.executeCommand(Commands.createResume());
    scenario.simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.PENDING);
  }

  private static void requireWorker(TaskPlan.Builder task, SimulatedWorker worker) {
    task.getRequirementsBuilder().putLabels(SimulatedWorker.ID_LABEL, worker.getId());
  }

  private static void setDrained(Scenario scenario, SimulatedWorker worker, boolean drained) {
    PendingReply<Long> reply =
        scenario.simulation.client.commitRecord(
            LogRecord.newBuilder()
                .setMachineDrained(
                    MachineDrained.newBuilder()
                        .setMachine(worker.getRegistration().getAddress().getMachine())
                        .setDrained(drained)));
    scenario.waitUntil(reply::isDone);
  }
}
