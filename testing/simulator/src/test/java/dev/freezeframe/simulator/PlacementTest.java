package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four machines with one slot each. */
final class PlacementTest {
  private static final int HIGH_FAN_IN_INPUT_COUNT = 1000;

  private final Scenario scenario = new Scenario();

  @Test
  void consumersOfALargeOutputWaitForItsHolders() {
    startProducerWithThreeConsumers(computeFor(2));

    assertThat(listPendingTasksAfter(1)).containsExactly(3);
    assertThat(listPendingTasksAfter(2)).isEmpty();
    assertThat(getHolders(0)).contains(getWorker(1), getWorker(2), getWorker(3));
  }

  @Test
  void consumerWaitsNoLongerThanFetchingWouldTake() {
    startProducerWithThreeConsumers(computeFor(60));

    assertThat(listPendingTasksAfter(5)).containsExactly(3);
    assertThat(listPendingTasksAfter(1)).isEmpty();
    assertThat(getHolders(0)).doesNotContain(getWorker(3));
  }

  @Test
  void consumerDoesNotWaitForHoldersThatCannotRunIt() {
    scenario.addTask(computeFor(1)).addOutputs("output");
    for (SimulatedWorker worker : scenario.simulation.getWorkers()) {
      scenario
          .addTask(computeFor(60))
          .addDependencies(0)
          .getRequirementsBuilder()
          .putLabels(SimulatedWorker.ID_LABEL, worker.getId());
    }
    scenario.startRun();

    assertThat(listPendingTasksAfter(1)).isEmpty();
  }

  @Test
  void consumersOfAHotOutputUseEveryMachineAtOnce() {
    scenario.addTask(computeFor(1)).addOutputs("output");
    for (int consumer = 1; consumer <= 40; consumer++) {
      scenario.addTask(computeFor(2)).addDependencies(0);
    }
    scenario.startRun();

    assertThat(listPendingTasksAfter(1)).startsWith(5);
  }

  @Test
  void highFanInTaskStartsOnItsPlannedWorkerWithoutAFreeSlot() {
    int highFanInTask = startHighFanInTaskBesideLongTasks();
    String plannedWorker = scenario.planWorker(highFanInTask);
    assertThat(plannedWorker).isNotEqualTo(getWorker(highFanInTask - 1));

    assertThat(listPendingTasksAfter(30)).isEmpty();
    assertThat(getWorker(highFanInTask)).isEqualTo(plannedWorker);
  }

  @Test
  void planChangesOnlyWhenItsWorkerIsLost() {
    int highFanInTask = startHighFanInTaskBesideLongTasks();
    String plannedWorker = scenario.planWorker(highFanInTask);
    assertThat(scenario.planWorker(highFanInTask)).isEqualTo(plannedWorker);

    scenario.isolateWorker(scenario.simulation.getWorker(plannedWorker));
    scenario.simulation.runFor(Scenario.BEYOND_FENCE_TIMEOUT);

    assertThat(scenario.planWorker(highFanInTask)).isNotEqualTo(plannedWorker);
  }

  private void startProducerWithThreeConsumers(Instruction consumerProgram) {
    scenario.addTask(computeFor(1)).addOutputs("output");
    for (int consumer = 1; consumer <= 3; consumer++) {
      scenario.addTask(consumerProgram).addDependencies(0);
    }
    scenario.startRun();
  }

  /** Returns the wide task. The task before it is its producer, which takes 30 seconds. */
  private int startHighFanInTaskBesideLongTasks() {
    int producer = 3;
    for (int task = 0; task < producer; task++) {
      scenario.addTask(computeFor(100));
    }
    scenario.addTask(computeFor(30)).setPriority(Integer.MAX_VALUE);
    scenario
        .addTask(computeFor(1))
        .addDependencies(producer)
        .addAllArtifactInputs(
            Collections.nCopies(
                HIGH_FAN_IN_INPUT_COUNT, ArtifactInput.newBuilder().setProducer(producer).build()));
    scenario.startRun();
    return producer + 1;
  }

  private String getWorker(int task) {
    return scenario.getWorkerOf(task).getId();
  }

  private List<String> getHolders(int task) {
    return scenario.getTask(task).getCurrent().getResult().getSaved().getHoldersList().stream()
        .map(Incarnation::getWorker)
        .toList();
  }

  private List<Integer> listPendingTasksAfter(int seconds) {
    scenario.simulation.runFor(Duration.ofSeconds(seconds));
    return IntStream.range(0, scenario.getAttemptNumbers().size())
        .filter(task -> scenario.getTask(task).getPhase() == TaskState.Phase.PENDING)
        .boxed()
        .toList();
  }
}
