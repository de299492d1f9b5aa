package dev.freezeframe.faults.scenario;

import dev.freezeframe.faults.load.DrainClient;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.NinjaClient;
import dev.freezeframe.faults.load.RecordedRun;
import dev.freezeframe.faults.load.RetainedRun;
import dev.freezeframe.faults.load.Workloads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Clients debug builds and drain machines for as long as random faults are applied. */
final class RandomScenario extends Scenario {
  private static final int MAX_DRAIN_GAP_MS = 8000;

  private volatile boolean faultsHaveEnded;

  RandomScenario(Driver driver, Faults faults, ScenarioOptions options) {
    super(driver, faults, options);
  }

  @Override
  void run() throws IOException, InterruptedException {
    RetainedRun retainedRun = new RetainedRun(driver);
    List<Job> jobs = new ArrayList<>();
    for (int client = 0; client < options.clientCount; client++) {
      Random random = createRandom();
      jobs.add(repeatJob(() -> debugBuild(options.groupCount, random)));
    }
    for (int client = 0; client < options.ninjaClientCount; client++) {
      Random random = createRandom();
      jobs.add(repeatJob(() -> debugNinjaBuild(random)));
    }
    Random drainRandom = createRandom();
    jobs.add(repeatJob(() -> drainMachine(drainRandom)));
    jobs.add(this::applyFaults);
    runConcurrently(jobs);
    retainedRun.recordCollection();
  }

  private Job repeatJob(Job job) {
    return () -> {
      do {
        job.run();
      } while (!faultsHaveEnded);
    };
  }

  private void debugNinjaBuild(Random random) throws IOException, InterruptedException {
    try (NinjaClient client = new NinjaClient(driver)) {
      RecordedRun run =
          client.startBuild(Workloads.createNinjaBuild(options.groupCount, random), random);
      debugUntilFinished(run, random);
      client.completeBuild(run);
    }
  }

  private void drainMachine(Random random) throws InterruptedException {
    Thread.sleep(random.nextInt(MAX_DRAIN_GAP_MS));
    new DrainClient(driver, random).drainRandomMachine();
  }

  private void applyFaults() throws IOException, InterruptedException {
    try {
      faults.applyRandomFaults();
    } finally {
      faultsHaveEnded = true;
    }
  }
}
