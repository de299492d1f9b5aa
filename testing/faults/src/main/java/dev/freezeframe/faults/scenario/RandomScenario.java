package dev.freezeframe.faults.scenario;

import dev.freezeframe.faults.load.Driver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Clients submit and debug one build after another for as long as random faults are applied. */
final class RandomScenario extends Scenario {
  private volatile boolean faultsHaveEnded;

  RandomScenario(Driver driver, Faults faults, ScenarioOptions options) {
    super(driver, faults, options);
  }

  @Override
  void run() throws InterruptedException {
    List<Job> jobs = new ArrayList<>();
    for (int client = 0; client < options.clientCount; client++) {
      Random random = createRandom();
      jobs.add(() -> debugBuilds(random));
    }
    jobs.add(this::applyFaults);
    runConcurrently(jobs);
  }

  private void debugBuilds(Random random) throws IOException, InterruptedException {
    do {
      debugBuild(options.groupCount, random);
    } while (!faultsHaveEnded);
  }

  private void applyFaults() throws IOException, InterruptedException {
    try {
      faults.applyRandomFaults();
    } finally {
      faultsHaveEnded = true;
    }
  }
}
