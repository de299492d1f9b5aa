package dev.freezeframe.faults.scenario;

import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.faults.load.DrainClient;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.EarlyStartMonitor;
import dev.freezeframe.faults.load.FrozenRestartClient;
import dev.freezeframe.faults.load.NinjaClient;
import dev.freezeframe.faults.load.RandomDebugger;
import dev.freezeframe.faults.load.RecordedRun;
import dev.freezeframe.faults.load.RetainedRun;
import dev.freezeframe.faults.load.ReuseClient;
import dev.freezeframe.faults.load.Workloads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Clients debug builds and drain machines for as long as random faults are applied. */
final class RandomScenario extends Scenario {
  private static final int MAX_DRAIN_GAP_MS = 8000;
  private static final int OBJECT_RESTART_COUNT = 2;
  private static final int MAX_OBJECT_RESTART_GAP_MS = 2000;

  RandomScenario(Driver driver, Faults faults, ScenarioOptions options) {
    super(driver, faults, options);
  }

  @Override
  void run() throws IOException, InterruptedException {
    RetainedRun retainedRun = new RetainedRun(driver);
    List<Job> jobs = new ArrayList<>();
    for (int client = 0; client < options.clientCount; client++) {
      Random random = createRandom();
      jobs.add(repeatDuringFaults(() -> debugBuild(options.groupCount, driver.getTick(), random)));
    }
    for (int client = 0; client < options.ninjaClientCount; client++) {
      Random random = createRandom();
      jobs.add(repeatDuringFaults(() -> debugNinjaBuild(/* usesDyndep= */ false, random)));
    }
    Random drainRandom = createRandom();
    jobs.add(repeatDuringFaults(() -> drainMachine(drainRandom)));
    for (int client = 0; client < options.fanInClientCount; client++) {
      Random random = createRandom();
      jobs.add(repeatDuringFaults(() -> debugFanIn(random)));
    }
    for (int client = 0; client < options.dyndepClientCount; client++) {
      Random random = createRandom();
      jobs.add(repeatDuringFaults(() -> debugNinjaBuild(/* usesDyndep= */ true, random)));
    }
    List<ReuseClient.Kind> kinds = List.of(ReuseClient.Kind.values());
    for (int client = 0; client < options.reuseClientCount; client++) {
      ReuseClient.Kind kind = kinds.get(client % kinds.size());
      Random random = createRandom();
      jobs.add(() -> repeatReuseBuild(kind, random));
    }
    for (int client = 0; client < options.earlyStartClientCount; client++) {
      Random random = createRandom();
      jobs.add(repeatDuringFaults(() -> debugLargeChains(random)));
    }
    List<FrozenRestartClient.Kind> restartKinds = List.of(FrozenRestartClient.Kind.values());
    for (int client = 0; client < options.frozenRestartClientCount; client++) {
      FrozenRestartClient.Kind kind = restartKinds.get(client % restartKinds.size());
      Random random = createRandom();
      jobs.add(repeatDuringFaults(() -> restartFrozenBuild(kind, random)));
    }
    for (int client = 0; client < options.replayClientCount; client++) {
      Random random = createRandom();
      jobs.add(repeatDuringFaults(() -> debugRepeatableRing(random)));
    }
    jobs.add(this::applyRandomFaults);
    runConcurrently(jobs);
    retainedRun.recordCollection();
  }

  /**
   * Supersedes inputs of the links before they start, as they start, and after they have finished.
   */
  private void debugFanIn(Random random) throws IOException, InterruptedException {
    RecordedRun run = driver.submitRun(Workloads.createFanIn(random));
    new RandomDebugger(run, random).runCycles(CYCLES_PER_BUILD);
    run.waitUntilSteady();
    restartObjects(run, random);
    run.restartTask(TaskSpec.SOURCE);
    run.openGate();
    restartObjects(run, random);
    debugUntilFinished(run, random);
    restartObjects(run, random);
    run.resumeUntilFinished();
    run.completeRun();
  }

  private void restartObjects(RecordedRun run, Random random) throws InterruptedException {
    for (int count = 0; count < OBJECT_RESTART_COUNT; count++) {
      Thread.sleep(random.nextInt(MAX_OBJECT_RESTART_GAP_MS));
      run.restartTask(Workloads.OBJECTS.get(random.nextInt(Workloads.OBJECTS.size())));
    }
  }

  private void debugLargeChains(Random random) throws IOException, InterruptedException {
    RecordedRun run = driver.submitRun(Workloads.createLargeChains(random));
    EarlyStartMonitor monitor = new EarlyStartMonitor(driver, run);
    Job debugRun =
        () -> {
          try {
            // A debugged run is mostly paused, so few of its saves overlap a fault.
            if (random.nextInt(3) == 0) {
              debugUntilFinished(run, random);
            } else {
              run.resumeUntilFinished();
            }
          } finally {
            monitor.stopPolling();
          }
        };
    runConcurrently(List.of(debugRun, monitor::pollTasks));
    run.completeRun();
  }

  private void debugRepeatableRing(Random random) throws IOException, InterruptedException {
    RecordedRun run =
        driver.submitRun(Workloads.createRepeatableRing(random.nextInt(3) == 0, random));
    // Most restarts rerun the whole ring, which leaves little time for a replay.
    if (random.nextInt(3) == 0) {
      debugUntilFinished(run, random);
    } else {
      run.resumeUntilFinished();
    }
    run.completeRun();
  }

  private void restartFrozenBuild(FrozenRestartClient.Kind kind, Random random)
      throws IOException, InterruptedException {
    try (FrozenRestartClient client = new FrozenRestartClient(driver, kind, random)) {
      client.runBuild();
    }
  }

  private void repeatReuseBuild(ReuseClient.Kind kind, Random random)
      throws IOException, InterruptedException {
    try (ReuseClient client = new ReuseClient(driver, kind, random)) {
      // Only a second build can hit the cache.
      client.runBuild();
      repeatDuringFaults(client::runBuild).run();
    }
  }

  private void debugNinjaBuild(boolean usesDyndep, Random random)
      throws IOException, InterruptedException {
    try (NinjaClient client = new NinjaClient(driver)) {
      RecordedRun run =
          client.startBuild(
              Workloads.createNinjaBuild(options.groupCount, random), usesDyndep, random);
      debugUntilFinished(run, random);
      client.completeBuild(run);
    }
  }

  private void drainMachine(Random random) throws InterruptedException {
    Thread.sleep(random.nextInt(MAX_DRAIN_GAP_MS));
    new DrainClient(driver, random).drainRandomMachine();
  }
}
