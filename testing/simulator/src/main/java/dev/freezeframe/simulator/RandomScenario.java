package dev.freezeframe.simulator;

import java.time.Duration;

/**
 * The simulation of one seed: random runs, commands and faults, and then a {@link ProgressCheck}.
 */
final class RandomScenario implements SeededScenario {
  /** Covers the longest fault, and the retries and elections that follow it. */
  private static final Duration RECOVERY_PERIOD = Duration.ofMillis(Simulation.MAX_FAULT_MS + 3000);

  private final EventQueue events;
  private final Simulation simulation;
  private final Contention contention;
  private boolean faulty = true;

  RandomScenario(long seed, Interceptor interceptor) {
    this(seed, interceptor, Contention.NONE);
  }

  RandomScenario(long seed, Interceptor interceptor, Contention contention) {
    this.contention = contention;
    events = new EventQueue(seed);
    ClusterShape shape =
        contention != Contention.NONE
            ? new ClusterShape(2, 2, 4, false)
            : ClusterShape.generateShape(events);
    simulation = new Simulation(events, shape, interceptor);
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void simulate() {
    runWithFaults();
    simulation.runFor(RECOVERY_PERIOD);
    var progress = new ProgressCheck(simulation);
    if (contention != Contention.NONE) {
      // A paused run keeps its memory, so other runs may have to wait for its resume.
      progress.resumeAllRuns();
    }
    progress.requireCompletion();
  }

  private void runWithFaults() {
    int durationMs = events.drawInt(2000, 20_000);
    submitRun();
    Property.PROGRESS.check(
        simulation.runUntil(() -> !simulation.state.getRunIds().isEmpty(), RECOVERY_PERIOD),
        () -> "no run was created");
    for (int i = events.drawInt(0, 3); i > 0; i--) {
      events.schedule(Duration.ofMillis(events.drawInt(0, durationMs - 1)), this::submitRun);
    }
    for (int i = events.drawInt(1, 3); i > 0; i--) {
      new RandomEngineer(simulation, "engineer-" + i, () -> faulty).start();
    }
    var faults = new FaultInjector(simulation);
    faults.start();
    simulation.runFor(Duration.ofMillis(durationMs));
    faults.stopInjection();
    faulty = false;
  }

  private void submitRun() {
    simulation.client.submitRun(RandomWorkload.generateWorkload(events, () -> faulty, contention));
  }
}
