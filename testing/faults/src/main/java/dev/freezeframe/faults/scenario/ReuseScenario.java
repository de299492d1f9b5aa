package dev.freezeframe.faults.scenario;

import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.ReuseClient;
import dev.freezeframe.faults.load.ReuseClient.Kind;
import dev.freezeframe.faults.load.SuspensionClient;
import java.io.IOException;
import java.util.ArrayList;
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
    for (String value : List.of("old", "new")) {
      new SuspensionClient(driver, faults::crashReplica).recordRestart(value);
    }
    try (ReuseClient workflow = new ReuseClient(driver, Kind.WORKFLOW, createRandom());
        ReuseClient ninja = new ReuseClient(driver, Kind.NINJA, createRandom());
        ReuseClient tests = new ReuseClient(driver, Kind.NINJA_WITH_TESTS, createRandom())) {
      List<ReuseClient> clients = List.of(workflow, ninja, tests);
      for (ReuseClient client : clients) {
        // This build fills the cache.
        client.runBuild();
        client.runBuildWithFailovers(faults::crashReplica);
      }
      List<Job> jobs = new ArrayList<>();
      clients.forEach(client -> jobs.add(repeatDuringFaults(client::runBuild)));
      jobs.add(this::applyRandomFaults);
      runConcurrently(jobs);
    }
  }
}
