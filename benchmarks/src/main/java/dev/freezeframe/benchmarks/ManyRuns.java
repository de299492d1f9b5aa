package dev.freezeframe.benchmarks;

import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.report.RunFigures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.DebugCycle;
import dev.freezeframe.benchmarks.run.ParallelCalls;
import dev.freezeframe.benchmarks.verification.HeartbeatCheck;
import dev.freezeframe.benchmarks.workload.LiveWorkloadGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Option;

/** The workload many-runs: small runs that each repeat the debug cycle beside a measurement. */
final class ManyRuns {
  private static final int TASK_COUNT = 10;
  private static final long MAX_CYCLE_INTERVAL_MS = 2_000;

  private record SmallRun(BenchmarkRun run, List<DebugCycle> cycles) {}

  @Option(
      names = "--many-runs",
      description = "Keeps this many small runs in a debug loop during the measurement.")
  private int runCount;

  private final List<FutureTask<SmallRun>> loops = new ArrayList<>();
  private volatile boolean stopRequested;

  /** Returns once the tasks of all runs execute. */
  void start(BenchmarkContext context, CommonOptions options)
      throws IOException, InterruptedException {
    LiveWorkloadGenerator generator =
        LiveWorkloadGenerator.createIdle(TASK_COUNT, options.getHeartbeatInterval());
    SplittableRandom random = new SplittableRandom(options.seed);
    List<BenchmarkRun> runs = new ArrayList<>();
    while (runs.size() < runCount) {
      runs.add(context.submitWorkload(generator.generateWorkload("many-runs", random.nextLong())));
    }
    for (BenchmarkRun run : runs) {
      run.waitForLiveTasks();
      RandomGenerator loopRandom = random.split();
      loops.add(new FutureTask<>(() -> repeatCycle(run, loopRandom)));
      Thread.startVirtualThread(loops.getLast());
    }
  }

  /** Ends the loops, verifies the runs and adds a section for them to {@code figures}. */
  void stopAndReport(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException {
    if (loops.isEmpty()) {
      return;
    }
    stopRequested = true;
    List<DebugCycle> cycles = new ArrayList<>();
    List<Double> cycleTimesMs = new ArrayList<>();
    for (Future<SmallRun> loop : loops) {
      SmallRun result = ParallelCalls.getResult(loop);
      HeartbeatCheck heartbeats = context.verifyRun(result.run()).heartbeats();
      cycles.addAll(result.cycles());
      result.cycles().forEach(cycle -> cycleTimesMs.add(cycle.computeTotalMs(heartbeats)));
    }
    Figures section = figures.getSection("many_runs");
    section.putCount("runs", loops.size());
    section.putCount("live_tasks_per_run", TASK_COUNT);
    RunFigures.putCycleSteps(section, cycles);
    section.putDistribution("total_ms", cycleTimesMs, Double::doubleValue);
  }

  private SmallRun repeatCycle(BenchmarkRun run, RandomGenerator random)
      throws InterruptedException {
    String taskId = run.getWorkload().getLiveTasks().getLast().getId();
    List<DebugCycle> cycles = new ArrayList<>();
    do {
      Thread.sleep(random.nextLong(MAX_CYCLE_INTERVAL_MS));
      cycles.add(DebugCycle.completeCycle(run, run.pauseRun(), taskId));
    } while (!stopRequested);
    run.finishRun();
    return new SmallRun(run, cycles);
  }
}
