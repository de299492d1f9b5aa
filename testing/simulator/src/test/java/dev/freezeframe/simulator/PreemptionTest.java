package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers that get SIGTERM. Four machines with one slot each. */
final class PreemptionTest {
  private static final Duration FOREVER = Duration.ofHours(1);
  private static final int SEED_COUNT = 100;

  private final Scenario scenario = new Scenario();

  @Test
  void taskRunsAgainBeforeTheLeaseEnds() {
    scenario.addTask(computeFor(60));
    scenario.startRun();

    scenario.getWorkerOf(0).terminate(FOREVER);
    scenario.simulation.runFor(ClusterShape.LEASE_DURATION.multipliedBy(3).dividedBy(4));

    assertThat(scenario.getAttemptNumbers()).containsExactly(2);
    assertThat(scenario.getAttempt(0).task.isExecuting()).isTrue();
  }

  @Test
  void taskSurvivesMorePreemptionsThanCrashes() {
    scenario.addTask(computeFor(60));
    scenario.startRun();

    for (int preemption = 0; preemption < 15; preemption++) {
      scenario.getWorkerOf(0).terminate(Duration.ofSeconds(1));
      scenario.simulation.runFor(Duration.ofSeconds(5));
    }

    assertThat(scenario.finishRun()).containsExactly(16);
  }

  @Test
  void outputSurvivesTheLossOfBothHolders() {
    scenario.addTask(computeFor(1)).addOutputs("output");
    scenario.addTask(computeFor(1)).addDependencies(0);
    scenario.simulation.fetchBlockedTasks.add(1);
    scenario.startRun();
    scenario.waitUntil(() -> scenario.getTask(0).getPhase() == TaskState.Phase.SUCCEEDED);
    List<SimulatedWorker> holders = listHolders(scenario, 0);

    holders.forEach(holder -> holder.terminate(FOREVER));
    scenario.waitUntil(() -> holders.stream().noneMatch(holder -> holder.getProcess().isAlive()));
    scenario.simulation.fetchBlockedTasks.clear();

    assertThat(scenario.finishRun()).startsWith(1);
  }

  @Test
  void outputIsHandedOverToAWorkerOnTheMachineOfALeavingHolder() {
    Scenario shared = new Scenario(new ClusterShape(3, 2, 1, false), Interceptor.NONE);
    shared.addTask(computeFor(1)).addOutputs("output");
    shared.addTask(computeFor(1)).addDependencies(0);
    shared.simulation.fetchBlockedTasks.add(1);
    shared.startRun();
    shared.waitUntil(() -> shared.getTask(0).getPhase() == TaskState.Phase.SUCCEEDED);
    List<SimulatedWorker> holders = listHolders(shared, 0);

    holders.forEach(holder -> holder.terminate(FOREVER));
    shared.simulation.runFor(Duration.ofSeconds(5));

    assertThat(holders).noneMatch(holder -> holder.getProcess().isAlive());
    assertThat(listHolders(shared, 0)).anyMatch(holder -> holder.getProcess().isAlive());
  }

  @Test
  void restartingWorkerStillCountsAsAnAlternative() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    SimulatedWorker restarted = scenario.getWorkerOf(0);
    scenario
        .simulation
        .getWorkers()
        .forEach(worker -> worker.setLowDiskSpace(!worker.equals(restarted)));

    restarted.terminate(Duration.ofMillis(500));

    assertThat(scenario.finishRun()).containsExactly(2);
    assertThat(scenario.getWorkerOf(0).getId()).isEqualTo(restarted.getId());
  }

  @Test
  void allWorkersCanLeaveTogether() {
    scenario.addTask(computeFor(1)).addOutputs("output");
    scenario.startRun();
    scenario.finishRun();
    List<SimulatedWorker> workers = scenario.simulation.getWorkers();

    workers.forEach(worker -> worker.terminate(FOREVER));
    scenario.simulation.runFor(Duration.ofSeconds(3));

    assertThat(workers).noneMatch(worker -> worker.getProcess().isAlive());
  }

  /** The preemptions fall within the shortest period of faults. */
  @Test
  void keepsThePromisesAmongRandomFaults() {
    long exitCount = 0;
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      var random = new RandomScenario(seed, Interceptor.NONE);
      Simulation simulation = random.getSimulation();
      for (int preemption = 0; preemption < 3; preemption++) {
        simulation.events.schedule(
            Duration.ofMillis(simulation.events.drawInt(500, 2000)),
            () ->
                simulation
                    .events
                    .drawElement(simulation.getWorkers())
                    .terminate(simulation.events.drawDuration(2000)));
      }
      random.simulate();
      exitCount +=
          simulation.getEventCounts().getOrDefault("attempts superseded by WORKER_EXITED", 0L);
    }
    assertThat(exitCount).isPositive();
  }

  private static List<SimulatedWorker> listHolders(Scenario scenario, int task) {
    return scenario.getTask(task).getCurrent().getResult().getSaved().getHoldersList().stream()
        .map(holder -> scenario.simulation.getWorker(holder.getWorker()))
        .toList();
  }
}
