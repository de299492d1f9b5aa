package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four machines with one slot each, of which one has 56% of its CPU time withheld. */
final class StragglerTest {
  private final Scenario scenario = new Scenario();
  private final SimulatedWorker firstWorker = scenario.simulation.getWorker("worker-0");

  @Test
  void consumersLeaveTheSlowMachineThatHoldsTheirInput() {
    scenario.addTask(computeFor(10)).addOutputs("output");
    for (int consumer = 1; consumer <= 3; consumer++) {
      scenario.addTask(computeFor(2)).addDependencies(0);
    }
    scenario.startRun();
    SimulatedWorker producer = scenario.getWorkerOf(0);

    setWithheldCpuPercent(producer, 56);
    scenario.finishRun();

    assertThat(listTasksOn(producer)).containsExactly(0);
  }

  @Test
  void slowMachineTakesOnlyTheLeastUrgentTasksOfALongBacklog() {
    setWithheldCpuPercent(firstWorker, 56);
    IntStream.range(0, 40).forEach(_ -> scenario.addTask(computeFor(2)));
    scenario.startRun();
    scenario.finishRun();

    assertThat(listTasksOn(firstWorker)).contains(39).allMatch(task -> task >= 33);
  }

  @Test
  void slowMachineTakesNoSenderFromALongBacklog() {
    setWithheldCpuPercent(firstWorker, 56);
    IntStream.range(0, 40).forEach(_ -> scenario.addTask(computeFor(2)).addReceivers(40));
    scenario.addTask(computeFor(2));
    scenario.startRun();
    scenario.finishRun();

    assertThat(listTasksOn(firstWorker)).isEmpty();
  }

  @Test
  void slowMachineTakesATaskIfTheOthersStayBusy() {
    setWithheldCpuPercent(firstWorker, 56);
    IntStream.range(0, 3).forEach(_ -> scenario.addTask(computeFor(200)));
    scenario.addTask(computeFor(1));
    scenario.startRun();

    scenario.simulation.runFor(Duration.ofSeconds(8));
    assertThat(scenario.getTask(3).getPhase()).isEqualTo(TaskState.Phase.PENDING);
    scenario.simulation.runFor(Duration.ofSeconds(6));
    assertThat(scenario.getTask(3).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  @Test
  void machineIsNamedOnlyWhileItIsSlowerThanTheOthers() {
    setWithheldCpuPercent(firstWorker, 56);
    assertThat(scenario.getCluster().avoidedMachines())
        .containsOnly(
            Map.entry(
                new MachineId("machine-0"), "its machine computes at 44% of the median speed"));

    scenario.simulation.getWorkers().forEach(worker -> setWithheldCpuPercent(worker, 56));
    assertThat(scenario.getCluster().avoidedMachines()).isEmpty();
  }

  private void setWithheldCpuPercent(SimulatedWorker worker, int percent) {
    worker.setWithheldCpuPercent(percent);
    scenario.simulation.runFor(Duration.ofSeconds(2));
  }

  private List<Integer> listTasksOn(SimulatedWorker worker) {
    return IntStream.range(0, scenario.getAttemptNumbers().size())
        .filter(task -> scenario.getWorkerOf(task).equals(worker))
        .boxed()
        .toList();
  }
}
