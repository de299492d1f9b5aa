package dev.freezeframe.faults.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.benchmarks.run.ParallelCalls;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.RandomDebugger;
import dev.freezeframe.faults.load.RecordedRun;
import dev.freezeframe.faults.load.Workloads;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A workload, and the commands and faults that are applied to it. */
abstract class Scenario {
  /** Work that a scenario does on another thread. */
  interface Job {
    void run() throws IOException, InterruptedException;
  }

  static final int CYCLES_PER_BUILD = 6;
  private static final int BUILDS_PER_LONG_PAUSE = 3;
  private static final int OCCASIONAL_CYCLE_COUNT = 5;
  private static final int MAX_CYCLE_GAP_MS = 6000;

  final Driver driver;
  final Faults faults;
  final ScenarioOptions options;
  private final Random seeds;
  private volatile boolean faultsHaveEnded;

  Scenario(Driver driver, Faults faults, ScenarioOptions options) {
    this.driver = driver;
    this.faults = faults;
    this.options = options;
    this.seeds = new Random(options.seed);
  }

  abstract void run() throws IOException, InterruptedException;

  final Random createRandom() {
    return new Random(seeds.nextLong());
  }

  /** Submits the live tasks and {@code otherTasks}, and waits until they execute. */
  final RecordedRun startLiveRun(List<TaskSpec> otherTasks)
      throws IOException, InterruptedException {
    RecordedRun run =
        driver.submitRun(
            Workloads.addGate(
                Stream.concat(
                        Workloads.createRings(options.liveTaskCount).stream(), otherTasks.stream())
                    .toList()));
    run.waitUntilSteady();
    run.waitForHeartbeats();
    return run;
  }

  final void debugBuild(int groupCount, Duration tick, Random random)
      throws IOException, InterruptedException {
    RecordedRun run = driver.submitRun(Workloads.createBuild(groupCount, random), tick);
    debugUntilFinished(run, random);
    driver.repeatSubmission(run);
    run.completeRun();
  }

  final void debugUntilFinished(RecordedRun run, Random random)
      throws IOException, InterruptedException {
    run.setBreakpoint("link-0", random.nextBoolean() ? "before" : "after");
    RandomDebugger debugger = new RandomDebugger(run, random);
    holdOccasionalLongPause(debugger, random);
    debugger.runCycles(CYCLES_PER_BUILD);
    run.resumeUntilFinished();
  }

  final void holdOccasionalLongPause(RandomDebugger debugger, Random random)
      throws InterruptedException {
    if (options.longPauseMs > 0 && random.nextInt(BUILDS_PER_LONG_PAUSE) == 0) {
      debugger.holdLongPause(Duration.ofMillis(options.longPauseMs));
    }
  }

  /** Attempts become late only while their run is running. */
  static void debugOccasionally(RecordedRun run, Random random)
      throws IOException, InterruptedException {
    RandomDebugger debugger = new RandomDebugger(run, random);
    for (int cycle = 0; cycle < OCCASIONAL_CYCLE_COUNT; cycle++) {
      debugger.runCycles(1);
      Thread.sleep(random.nextInt(MAX_CYCLE_GAP_MS));
    }
    run.resumeUntilFinished();
  }

  /** Returns the running tasks that match {@code glob}, by machine. */
  final Map<String, Set<String>> locateTasks(RecordedRun run, String glob) {
    Map<String, String> machinesByNode =
        driver.listNodes().stream().collect(toMap(NodeInfo::id, NodeInfo::machine));
    return run.listTasks(TaskQuery.ALL.withState(TaskStatus.RUNNING).withGlob(glob)).stream()
        .collect(
            groupingBy(
                task -> requireNonNull(machinesByNode.get(task.worker())),
                TreeMap::new,
                Collectors.mapping(TaskInfo::task, toSet())));
  }

  /**
   * Returns {@code count} machines with tasks that match {@code glob}, or {@code --isolate}, which
   * must include that many.
   */
  final List<String> chooseMachines(RecordedRun run, String glob, int count) {
    Set<String> candidates = locateTasks(run, glob).keySet();
    if (options.isolatedMachines.isEmpty()) {
      return candidates.stream().limit(count).toList();
    }
    requireThat(
        options.isolatedMachines.stream().filter(candidates::contains).count() >= count,
        "--isolate must name " + count + " of the machines that run " + glob + ": " + candidates);
    return options.isolatedMachines;
  }

  final Job repeatDuringFaults(Job job) {
    return repeatJob(() -> faultsHaveEnded, job);
  }

  final void applyRandomFaults() throws IOException, InterruptedException {
    try {
      faults.applyRandomFaults();
    } finally {
      faultsHaveEnded = true;
    }
  }

  /** Returns a job that runs {@code job} once, and then again until {@code isDone}. */
  static Job repeatJob(BooleanSupplier isDone, Job job) {
    return () -> {
      do {
        job.run();
      } while (!isDone.getAsBoolean());
    };
  }

  /** Runs all {@code jobs} to their end, so that one failure leaves the other runs checkable. */
  static void runConcurrently(List<Job> jobs) throws InterruptedException {
    List<Boolean> successes =
        ParallelCalls.mapAll(
            jobs,
            jobs.size(),
            job -> {
              try {
                job.run();
                return true;
              } catch (IOException | RuntimeException e) {
                Driver.printProgress("FAILED: " + e);
                return false;
              }
            });
    requireThat(
        !successes.contains(false),
        Collections.frequency(successes, false) + " concurrent jobs failed");
  }

  static void requireThat(boolean condition, String failureMessage) {
    if (!condition) {
      throw new IllegalStateException(failureMessage);
    }
  }
}
