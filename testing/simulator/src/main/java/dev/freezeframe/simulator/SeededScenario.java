package dev.freezeframe.simulator;

import java.util.Map;
import java.util.function.Consumer;

/** A simulation in which a seed determines everything that happens. */
interface SeededScenario {
  Simulation getSimulation();

  /** Throws if a {@link Property} is violated. */
  void simulate();

  default void enableTrace(Consumer<String> output) {
    getSimulation().events.enableTrace(output);
  }

  /** Returns the counts of what happened, or throws an error that names the seed. */
  default Map<String, Long> run() {
    try {
      simulate();
      return getSimulation().getEventCounts();
    } catch (AssertionError | RuntimeException e) {
      EventQueue events = getSimulation().events;
      throw new AssertionError(
          "seed %d failed at %.6f s: %s".formatted(events.getSeed(), events.getNanoTime() / 1e9, e),
          e);
    }
  }
}
