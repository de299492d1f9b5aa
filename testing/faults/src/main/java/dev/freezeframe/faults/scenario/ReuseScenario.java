package dev.freezeframe.faults.scenario;

import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.ReuseClient;
import java.io.IOException;
import java.util.List;

/**
 * Builds restore stale results and hit the cache, first with the leader killed after each
 * submission and restart, and then under random faults.
 */
final class ReuseScenario extends Scenario {
  ReuseScenario(Driver driver, Faults faults, ScenarioOptions options) {
    super(driver, faults, options);
  }

  @Override
  void run() throws IOException, InterruptedException {
    try (ReuseClient workflow = new ReuseClient(driver, /* isNinja= */ false, createRandom());
        ReuseClient ninja = new ReuseClient(driver, /* isNinja= */ true, createRandom())) {
      for (ReuseClient client : List.of(workflow, ninja)) {
        client.runBuild(() -> faults.crashReplica(driver.findLeader().id()));
      }
      runConcurrently(
          List.of(
              repeatDuringFaults(() -> workflow.runBuild(() -> {})),
              repeatDuringFaults(() -> ninja.runBuild(() -> {})),
              this::applyRandomFaults));
    }
  }
}
