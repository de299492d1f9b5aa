package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.UnreachablePeers;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No worker of the second of two machines can connect to the sender's worker on the first. */
final class MachinePartitionTest {
  private static final int WORKER_COUNT = 10;
  private static final int RECEIVER = 1;

  private final Scenario scenario =
      new Scenario(new ClusterShape(WORKER_COUNT, 2, 1, false), Interceptor.NONE);

  @Test
  void receiverLeavesAMachineWithManyWorkers() {
    List<SimulatedWorker> workers = List.copyOf(scenario.simulation.getWorkers());
    SimulatedWorker senderWorker = workers.getFirst();
    pinTask(scenario.addTask(CONNECT, sendTo(RECEIVER), computeFor(1000)), senderWorker)
        .addReceivers(RECEIVER);
    scenario.addTask(CONNECT, DRAIN);
    for (int index = 1; index < WORKER_COUNT; index++) {
      SimulatedWorker worker = workers.get(index);
      if (index % 2 == 0) {
        pinTask(scenario.addTask(computeFor(100)), worker);
      } else {
        scenario.simulation.network.blockFrames(worker.getId(), senderWorker.getId());
        worker.setUnreachablePeers(
            UnreachablePeers.newBuilder().addWorkers(senderWorker.getAddress()).build());
      }
    }
    scenario.startRun();

    scenario.waitUntil(
        () ->
            scenario.getTask(RECEIVER).getPhase() == TaskState.Phase.ASSIGNED
                && workers.indexOf(scenario.getWorkerOf(RECEIVER)) % 2 == 0);

    assertThat(scenario.getAttemptNumbers().get(RECEIVER)).isGreaterThan(4);
  }

  private static TaskPlan.Builder pinTask(TaskPlan.Builder task, SimulatedWorker worker) {
    task.setPriority(1)
        .getRequirementsBuilder()
        .putLabels(SimulatedWorker.ID_LABEL, worker.getId());
    return task;
  }
}
