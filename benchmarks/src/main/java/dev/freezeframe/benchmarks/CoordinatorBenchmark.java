package dev.freezeframe.benchmarks;

import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.report.RunFigures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.Freeze;
import dev.freezeframe.benchmarks.run.Progress;
import dev.freezeframe.benchmarks.run.Stopwatch;
import dev.freezeframe.benchmarks.workload.LiveWorkloadGenerator;
import dev.freezeframe.benchmarks.workload.NightlyWorkloadGenerator;
import dev.freezeframe.benchmarks.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Loads the coordinators with the graphs of all-live and nightly. Simulated workers start no
 * processes, so there are no heartbeats or artifacts to check.
 */
@Command(
    name = "coordinator",
    description = "Freezes, failovers and task completions with simulated workers.")
final class CoordinatorBenchmark extends Benchmark {
  private static final int SMALL_TASK_COUNT = 10;
  private static final double MEAN_OUTPUT_BYTES = 100;
  private static final long MAX_PAUSE_INTERVAL_MS = 60;

  /** Longer than the time after which a paused run gives back its CPU slots. */
  private static final Duration LONG_HOLD_TIME = Duration.ofMillis(1_500);

  @Option(names = "--pauses", description = "The number of randomly timed pauses.")
  private int pauseCount = 1_000;

  @Option(names = "--cycles", description = "The number of long freezes with a restart.")
  private int cycleCount = 3;

  @Option(
      names = "--consumer-restarts",
      description = "The number of restarts of a task with 2,000 live consumers.")
  private int consumerRestartCount;

  @Option(names = "--builds", description = "The number of runs of nightly's graph.")
  private int buildCount = 10;

  @Option(
      names = "--failovers",
      description = "The number of pauses during which the leader of a local cluster is killed.")
  private int failoverCount;

  @Override
  void measureFigures(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException {
    figures.getSection("load").putText("worker_kind", "simulated");
    RandomGenerator random = new SplittableRandom(options.seed);
    BenchmarkRun smallRun = submitLiveRun(context, SMALL_TASK_COUNT);
    try (PauseProbe probe = new PauseProbe(smallRun, figures.getSection("other_run_freeze_ms"))) {
      probe.beginPhase("submit");
      BenchmarkRun run = submitLiveRun(context, getTaskCount());
      figures.putCount("submit_to_all_live_ms", System.currentTimeMillis() - run.getSubmitTimeMs());
      probe.beginPhase("pauses");
      List<Freeze> freezes = measurePauses(run, random);
      RunFigures.putFreezes(figures.getSection("pause"), freezes);
      freezes.stream()
          .findFirst()
          .ifPresent(
              first -> figures.getSection("pause").putValue("first_ms", first.getSampleMs()));
      probe.beginPhase("cycles");
      figures.putDistribution("restart_ms", measureRestarts(run), Double::doubleValue);
      probe.beginPhase("failovers");
      figures.putDistribution(
          "failover_freeze_ms", measureFailovers(context, run, random), Freeze::getSampleMs);
      probe.beginPhase("cancel");
      run.cancelIfUnfinished();
      Thread.sleep(LONG_HOLD_TIME);
      probe.beginPhase("builds");
      List<BenchmarkRun> finishedRuns = new ArrayList<>(List.of(run));
      figures.putDistribution(
          "completions_per_s", measureCompletionRates(context, finishedRuns), Double::doubleValue);
      probe.beginPhase("consumer_restarts");
      figures.putDistribution(
          "consumer_restart_ms", measureConsumerRestarts(context), Double::doubleValue);
      probe.beginPhase("delete");
      finishedRuns.forEach(context::deleteRun);
      Thread.sleep(LONG_HOLD_TIME);
    }
    smallRun.cancelIfUnfinished();
  }

  private int getTaskCount() {
    return options.scaleCount(NightlyWorkloadGenerator.FULL_TASK_COUNT);
  }

  private BenchmarkRun submitLiveRun(BenchmarkContext context, int taskCount)
      throws IOException, InterruptedException {
    Workload workload =
        LiveWorkloadGenerator.createIdle(taskCount, options.getHeartbeatInterval())
            .generateWorkload("all-live", options.seed);
    BenchmarkRun run = context.submitWorkload(workload.omitProgram());
    run.waitForLiveTasks();
    return run;
  }

  private List<Freeze> measurePauses(BenchmarkRun run, RandomGenerator random)
      throws InterruptedException {
    List<Freeze> freezes = new ArrayList<>();
    while (freezes.size() < pauseCount) {
      Thread.sleep(random.nextLong(MAX_PAUSE_INTERVAL_MS));
      freezes.add(run.pauseRun());
      run.resumeRun();
    }
    return freezes;
  }

  private List<Double> measureRestarts(BenchmarkRun run) throws InterruptedException {
    String taskId = run.getWorkload().getLiveTasks().getLast().getId();
    List<Double> timesMs = new ArrayList<>();
    while (timesMs.size() < cycleCount) {
      run.pauseRun();
      Thread.sleep(LONG_HOLD_TIME);
      timesMs.add(Stopwatch.measureMs(() -> run.restartTask(taskId)));
      run.resumeRun();
    }
    return timesMs;
  }

  private List<Double> measureConsumerRestarts(BenchmarkContext context)
      throws IOException, InterruptedException {
    if (consumerRestartCount == 0) {
      return List.of();
    }
    Workload workload = RestartBenchmark.generateWorkload(options).omitProgram();
    String producerId = workload.getTasks().getFirst().getId();
    BenchmarkRun run = context.submitWorkload(workload);
    List<Double> timesMs = new ArrayList<>();
    while (timesMs.size() < consumerRestartCount) {
      run.waitForLiveTasks();
      run.pauseRun();
      timesMs.add(Stopwatch.measureMs(() -> run.restartTask(producerId)));
      run.resumeRun();
    }
    run.cancelIfUnfinished();
    return timesMs;
  }

  private List<Freeze> measureFailovers(
      BenchmarkContext context, BenchmarkRun run, RandomGenerator random)
      throws IOException, InterruptedException {
    LocalReplicas replicas = context.getLocalReplicas();
    List<Freeze> freezes = new ArrayList<>();
    while (freezes.size() < failoverCount) {
      ProcessHandle leader = replicas.findLeaderProcess();
      // The kill falls into the first half of an undisturbed freeze.
      long killDelayMicros = Math.round(random.nextDouble(run.pauseRun().latencyMs() / 2) * 1e3);
      run.resumeRun();
      CompletableFuture.delayedExecutor(killDelayMicros, TimeUnit.MICROSECONDS)
          .execute(leader::destroyForcibly);
      freezes.add(run.pauseRun());
      Progress.printLine("freeze with a failover: " + freezes.getLast().getSampleMs() + " ms");
      run.resumeRun();
      replicas.restartReplica(leader);
    }
    return freezes;
  }

  /** Each rate covers a whole run, from its creation until its last task has succeeded. */
  private List<Double> measureCompletionRates(
      BenchmarkContext context, List<BenchmarkRun> finishedRuns)
      throws IOException, InterruptedException {
    NightlyWorkloadGenerator generator =
        new NightlyWorkloadGenerator(
            getTaskCount(), MEAN_OUTPUT_BYTES, /* timeScale= */ 0, options.getHeartbeatInterval());
    List<Double> rates = new ArrayList<>();
    while (rates.size() < buildCount) {
      Workload workload = generator.generateWorkload(options.seed + rates.size()).omitProgram();
      BenchmarkRun run = context.submitWorkload(workload);
      rates.add(workload.getTasks().size() * 1e3 / run.finishRun().elapsedMs());
      finishedRuns.add(run);
      Progress.printLine("completions per second: " + Math.round(rates.getLast()));
    }
    return rates;
  }
}
