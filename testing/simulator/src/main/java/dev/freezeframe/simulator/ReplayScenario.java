package dev.freezeframe.simulator;

import java.time.Duration;

/** One seed of a {@link ReplayWorkload} under random faults, crashes of workers and commands. */
final class ReplayScenario implements SeededScenario {
  private static final Duration RECOVERY_PERIOD = Duration.ofMillis(Simulation.MAX_FAULT_MS + 3000);

  private final EventQueue events;
  private final Simulation simulation;
  private boolean isFaulty = true;

  ReplayScenario(long seed, Interceptor interceptor) {
    events = new EventQueue(seed);
    simulation = new Simulation(events, ClusterShape.generateShape(events), interceptor);
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void simulate() {
    simulation.client.submitRun(
        ReplayWorkload.generateWorkload(events, events.drawBoolean(0.5), () -> isFaulty));
    Property.PROGRESS.check(
        simulation.runUntil(() -> !simulation.state.getRunIds().isEmpty(), RECOVERY_PERIOD),
        () -> "no run was created");
    if (events.drawBoolean(0.5)) {
      new RandomEngineer(simulation, "engineer", () -> isFaulty).start();
    }
    var faults = new FaultInjector(simulation);
    if (events.drawBoolean(0.7)) {
      faults.start();
    }
    for (int crashCount = events.drawInt(1, 5); crashCount > 0; crashCount--) {
      simulation.runFor(Duration.ofMillis(events.drawInt(0, 5000)));
      simulation.crashNode(
          events.drawElement(simulation.getWorkers()),
          events.drawDuration(Simulation.MAX_FAULT_MS));
    }
    simulation.runFor(Duration.ofMillis(events.drawInt(0, 5000)));
    faults.stopInjection();
    isFaulty = false;
    simulation.runFor(RECOVERY_PERIOD);
    new ProgressCheck(simulation).requireCompletion();
  }
}
