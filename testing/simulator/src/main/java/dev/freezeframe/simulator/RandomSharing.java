package dev.freezeframe.simulator;

import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunPriority;
import dev.freezeframe.protocol.User;
import java.util.List;

/** Gives each submission a random priority and user, and that user a new quota of slots. */
final class RandomSharing {
  private static final List<String> USERS = List.of("first-user", "second-user");

  /** Zero is no quota. */
  private static final List<Integer> SLOT_QUOTAS = List.of(0, 1, 2, 3);

  private static final List<RunPriority> PRIORITIES =
      List.of(
          RunPriority.RUN_PRIORITY_LOW,
          RunPriority.RUN_PRIORITY_NORMAL,
          RunPriority.RUN_PRIORITY_HIGH);

  private RandomSharing() {}

  /** Must be called before {@code scenario} runs. */
  static SeededScenario addTo(SeededScenario scenario) {
    Simulation simulation = scenario.getSimulation();
    simulation.hasQuotas = true;
    simulation.client.optionsEditor = options -> editOptions(simulation, options);
    return scenario;
  }

  private static void editOptions(Simulation simulation, RunCreated.Builder options) {
    EventQueue events = simulation.events;
    options.setPriority(events.drawElement(PRIORITIES));
    if (options.getUser().isEmpty()) {
      options.setUser(events.drawElement(USERS));
    }
    simulation.client.commitRecord(
        LogRecord.newBuilder()
            .setUserSaved(
                User.newBuilder()
                    .setName(options.getUser())
                    .setMaxSlots(events.drawElement(SLOT_QUOTAS))));
  }
}
