package dev.freezeframe.faults.scenario;

import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.faults.load.BazelClient;
import dev.freezeframe.faults.load.DrainClient;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.EarlyStartMonitor;
import dev.freezeframe.faults.load.FrozenRestartClient;
import dev.freezeframe.faults.load.GdbClient;
import dev.freezeframe.faults.load.GrowingRunClient;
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
  private static final int APPENDS_PER_CYCLE = 3;
  private static final int MAX_APPEND_GAP_MS = 1000;

  private interface RandomJob {
    void run(Random random) throws IOException, InterruptedException;
  }

  RandomScenario(Driver driver, Faults faults, ScenarioOptions options) {
    super(driver, faults, options);
  }

  @Override
  void run() throws IOException, InterruptedException {
    RetainedRun retainedRun = new RetainedRun(driver);
    List<Job> jobs = new ArrayList<>();
    addClients(
        jobs,
        options.clientCount,
        random -> debugBuild(options.groupCount, driver.getTick(), random));
    addClients(
        jobs, options.ninjaClientCount, random -> debugNinjaBuild(/* usesDyndep= */ false, random));
    Random drainRandom = createRandom();
    jobs.add(repeatDuringFaults(() -> drainMachine(drainRandom)));
    addClients(jobs, options.fanInClientCount, this::debugFanIn);
    addClients(
        jobs, options.dyndepClientCount, random -> debugNinjaBuild(/* usesDyndep= */ true, random));
    List<ReuseClient.Kind> kinds = List.of(ReuseClient.Kind.values());
    for (int client = 0; client < options.reuseClientCount; client++) {
      ReuseClient.Kind kind = kinds.get(client % kinds.size());
      Random random = createRandom();
      jobs.add(() -> repeatReuseBuild(kind, random));
    }
    addClients(jobs, options.earlyStartClientCount, this::debugLargeChains);
    List<FrozenRestartClient.Kind> restartKinds = List.of(FrozenRestartClient.Kind.values());
    for (int client = 0; client < options.frozenRestartClientCount; client++) {
      FrozenRestartClient.Kind kind = restartKinds.get(client % restartKinds.size());
      Random random = createRandom();
      jobs.add(repeatDuringFaults(() -> restartFrozenBuild(kind, random)));
    }
    addClients(jobs, options.replayClientCount, this::debugRepeatableRing);
    addClients(jobs, options.speculatingClientCount, this::debugSpeculativeRun);
    addClients(jobs, options.lazyInputClientCount, this::debugLazyInputBuild);
    addClients(jobs, options.growingClientCount, this::debugGrowingRun);
    addClients(jobs, options.gdbClientCount, this::debugBuildInGdb);
    for (int client = 0; client < options.bazelClientCount; client++) {
      Random random = createRandom();
      jobs.add(() -> repeatBazelBuild(random));
    }
    jobs.add(this::applyRandomFaults);
    runConcurrently(jobs);
    retainedRun.recordCollection();
  }

  private void addClients(List<Job> jobs, int clientCount, RandomJob job) {
    for (int client = 0; client < clientCount; client++) {
      Random random = createRandom();
      jobs.add(repeatDuringFaults(() -> job.run(random)));
    }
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
    debugNinjaBuild(Workloads.createNinjaBuild(options.groupCount, random), usesDyndep, random);
  }

  private void debugLazyInputBuild(Random random) throws IOException, InterruptedException {
    debugNinjaBuild(Workloads.createLazyInputBuild(random), /* usesDyndep= */ false, random);
  }

  private void debugNinjaBuild(List<TaskSpec> tasks, boolean usesDyndep, Random random)
      throws IOException, InterruptedException {
    try (NinjaClient client = new NinjaClient(driver)) {
      RecordedRun run = client.startBuild(tasks, usesDyndep, random);
      debugUntilFinished(run, random);
      client.completeBuild(run);
    }
  }

  private void debugSpeculativeRun(Random random) throws IOException, InterruptedException {
    RecordedRun run =
        driver.submitSpeculativeRun(
            Workloads.lengthenCompiles(
                Workloads.createBuildWithoutChannels(
                    options.groupCount, List.of(TaskSpec.SOURCE), random),
                random));
    debugOccasionally(run, random);
    run.completeRun();
  }

  /** Each debug cycle races with further appends, and restarts only tasks of the earlier ones. */
  private void debugGrowingRun(Random random) throws IOException, InterruptedException {
    List<TaskSpec> tasks =
        Workloads.createBuildWithoutChannels(
            2 * options.groupCount, List.of(TaskSpec.SOURCE), random);
    GrowingRunClient client = new GrowingRunClient(driver, tasks);
    RecordedRun run = client.getRun();
    run.setBreakpoint("link-0", random.nextBoolean() ? "before" : "after");
    for (int start = 0; start < tasks.size(); start += APPENDS_PER_CYCLE) {
      List<TaskSpec> batch =
          tasks.subList(start, Math.min(start + APPENDS_PER_CYCLE, tasks.size()));
      RandomDebugger debugger = new RandomDebugger(run, tasks.subList(0, start), random);
      Random appendRandom = new Random(random.nextLong());
      Job appendBatch =
          () -> {
            for (TaskSpec task : batch) {
              Thread.sleep(appendRandom.nextInt(MAX_APPEND_GAP_MS));
              client.appendTask(task);
            }
          };
      runConcurrently(List.of(appendBatch, () -> debugger.runCycles(1)));
      client.appendTask(tasks.get(random.nextInt(start + batch.size())));
    }
    client.closeRun();
    debugUntilFinished(run, random);
    run.completeRun();
  }

  private void debugBuildInGdb(Random random) throws IOException, InterruptedException {
    RecordedRun run = driver.submitRun(Workloads.createBuild(options.groupCount, random));
    RandomDebugger debugger = new RandomDebugger(run, random);
    GdbClient gdb = new GdbClient(driver, run, random);
    for (int cycle = 0; cycle < CYCLES_PER_BUILD; cycle++) {
      debugger.debugFrozenTask(gdb::runSession);
    }
    run.resumeUntilFinished();
    run.completeRun();
  }

  private void repeatBazelBuild(Random random) throws IOException, InterruptedException {
    try (BazelClient client = new BazelClient(driver, options.bazelProgram)) {
      Job runBuild =
          () ->
              client.runBuild(
                  Workloads.createBuildWithoutChannels(options.groupCount, List.of(), random),
                  run -> debugBazelRun(run, random));
      repeatDuringFaults(runBuild).run();
    }
  }

  /** Only an action that has not finished can be restarted. */
  private void debugBazelRun(RecordedRun run, Random random)
      throws IOException, InterruptedException {
    run.setBreakpoint("*/link-0", random.nextBoolean() ? "before" : "after");
    RandomDebugger debugger = new RandomDebugger(run, List.of(), random);
    debugger.runCycles(0);
    Driver.waitUntil("the first action", () -> !run.listTasks(TaskQuery.ALL).isEmpty());
    holdOccasionalLongPause(debugger, random);
    for (int cycle = 0; cycle < CYCLES_PER_BUILD / 2; cycle++) {
      debugger.debugFrozenTask(
          (task, epoch) ->
              run.completeRestart(
                  RecordedRun.createCommand(
                      CommandKind.RESTART, epoch, Attempt.parseTaskName(task.task()))));
      debugger.runCycles(1);
    }
    run.resumeUntilFinished();
  }

  private void drainMachine(Random random) throws InterruptedException {
    Thread.sleep(random.nextInt(MAX_DRAIN_GAP_MS));
    new DrainClient(driver, random).drainRandomMachine();
  }
}
