package dev.freezeframe.benchmarks;

import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.report.RunFigures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.DebugCycle;
import dev.freezeframe.benchmarks.run.Freeze;
import dev.freezeframe.benchmarks.run.Progress;
import dev.freezeframe.benchmarks.run.VerifiedRun;
import dev.freezeframe.benchmarks.verification.HeartbeatCheck;
import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.LiveWorkloadGenerator;
import dev.freezeframe.benchmarks.workload.TaskOption;
import dev.freezeframe.benchmarks.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Freezes a run whose tasks all execute at once. Each kind of freeze is one phase of the same run.
 */
@Command(
    name = "all-live",
    description = "Freeze latency and the debug cycle with 30,000 live tasks.")
final class AllLiveBenchmark extends Benchmark {
  private static final int FULL_TASK_COUNT = 30_000;
  private static final int PROGRESS_SAMPLE_COUNT = 100;

  private static final Duration START_PAUSE_INTERVAL = Duration.ofMillis(500);

  /** These fall into the start-up of the last interpreters. */
  private static final int PAUSE_COUNT_AFTER_LAST_START = 20;

  /** Long enough for the client to be waiting again before the next hit. */
  private static final Duration SAFEPOINT_INTERVAL = Duration.ofSeconds(1);

  @Option(names = "--idle-s", description = "The time without commands before the first pause.")
  private long idleSeconds = 5;

  @Option(
      names = "--start-pauses",
      description = "Also pauses from the submission until all tasks execute, and 20 times more.")
  private boolean pausesDuringStart;

  @Option(names = "--pauses", description = "The number of randomly timed pauses.")
  private int pauseCount = 1_000;

  @Option(
      names = "--breakpoints",
      description = "The number of freezes that a breakpoint triggers.")
  private int breakpointCount;

  @Option(
      names = "--cycles",
      description = "The number of cycles of freeze, inspect, restart and resume.")
  private int cycleCount;

  @Option(
      names = "--interval-ms",
      description = "The mean time from a resume until the next pause.")
  private long intervalMs = 100;

  @Option(names = "--traffic", description = "zipf or flink_cut.")
  private LiveWorkloadGenerator.Traffic traffic = LiveWorkloadGenerator.Traffic.ZIPF;

  @Option(names = "--message-rate", description = "Messages per second and task, for zipf.")
  private double messageRate = 1;

  @Option(names = "--zipf-exponent", description = "The skew of the choice of receivers.")
  private double zipfExponent = 1;

  @Option(names = "--cpu-burners", description = "The share of tasks that spin.")
  private double cpuBurnerShare = 0.01;

  @Option(
      names = "--file-writers",
      description = "The share of tasks that write 64 KiB at each heartbeat.")
  private double fileWriterShare = 0.05;

  @Option(
      names = "--queued-messages",
      description = "Messages kept in flight to each of the three hottest receivers.")
  private int queuedMessageCount;

  @Option(
      names = "--repeatable-messages",
      description = "Each attempt of a task sends the same messages, so a replay succeeds.")
  private boolean repeatsMessages;

  @Mixin private final ManyRuns manyRuns = new ManyRuns();

  @Override
  void measureFigures(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException {
    BenchmarkRun run = context.submitWorkload(generateWorkload());
    GeneratedTask debuggedTask = run.getWorkload().getLiveTasks().getLast();
    RandomGenerator random = new SplittableRandom(options.seed);
    if (pausesDuringStart) {
      measureStartPauses(run, random, figures.getSection("start_pause"));
    }
    run.waitForLiveTasks();
    figures.putCount("submit_to_all_live_ms", System.currentTimeMillis() - run.getSubmitTimeMs());
    Progress.printLine(run.getId() + ": all tasks execute");
    manyRuns.start(context, options);
    Thread.sleep(Duration.ofSeconds(idleSeconds));

    measurePauses(run, random, figures.getSection("pause"));
    QueueInspection.measureInspection(run, figures);
    BreakpointFreezes breakpointFreezes = new BreakpointFreezes(run);
    if (breakpointCount > 0) {
      breakpointFreezes.measureFreezes(breakpointCount);
    }
    List<DebugCycle> cycles = new ArrayList<>();
    while (cycles.size() < cycleCount) {
      sleepRandomInterval(random);
      cycles.add(DebugCycle.completeCycle(run, run.pauseRun(), debuggedTask.getId()));
    }
    manyRuns.stopAndReport(context, figures);

    VerifiedRun verified = context.completeMainRun(run, figures);
    HeartbeatCheck heartbeats = verified.heartbeats();
    figures.putDistribution(
        "resume_to_last_thaw_ms",
        run.getFreezeWindows(),
        window -> (double) heartbeats.getThawDelayMs(window));
    if (breakpointCount > 0) {
      breakpointFreezes.putFigures(figures.getSection("breakpoint"), verified);
    }
    if (cycleCount > 0) {
      Figures section = figures.getSection("cycle");
      RunFigures.putCycleSteps(section, cycles);
      section.putDistribution("total_ms", cycles, cycle -> cycle.computeTotalMs(heartbeats));
      RunFigures.putSlowestCycles(section, cycles, run, heartbeats);
    }
  }

  private Workload generateWorkload() {
    Workload workload =
        new LiveWorkloadGenerator(
                options.scaleCount(FULL_TASK_COUNT),
                options.getHeartbeatInterval(),
                traffic,
                messageRate,
                zipfExponent,
                cpuBurnerShare,
                fileWriterShare,
                queuedMessageCount,
                breakpointCount > 0 ? SAFEPOINT_INTERVAL : Duration.ZERO)
            .generateWorkload("all-live", options.seed);
    if (repeatsMessages) {
      workload.getLiveTasks().forEach(task -> task.setFlag(TaskOption.REPEATS_MESSAGES));
    }
    return workload;
  }

  private void measureStartPauses(BenchmarkRun run, RandomGenerator random, Figures section)
      throws InterruptedException {
    List<Freeze> freezes = new ArrayList<>();
    int remainingCount = PAUSE_COUNT_AFTER_LAST_START;
    while (remainingCount > 0 && !run.getStatus().state().isFinished()) {
      // A pause that overtakes the thaw continues the stop, and a stop of 2 s reruns the task.
      Thread.sleep(
          random.nextLong(START_PAUSE_INTERVAL.toMillis(), 2 * START_PAUSE_INTERVAL.toMillis()));
      freezes.add(run.pauseRun());
      run.holdAndResume(freezes.getLast());
      remainingCount -= run.areLiveTasksExecuting() ? 1 : 0;
    }
    section.putValue("first_ms", freezes.getFirst().getSampleMs());
    RunFigures.putFreezes(section, freezes);
    RunFigures.putSlowestFreezes(section, freezes);
    Progress.printLine(
        run.getId() + ": freeze_ms at the start " + section.getValues().get("freeze_ms"));
  }

  private void measurePauses(BenchmarkRun run, RandomGenerator random, Figures section)
      throws InterruptedException {
    List<Freeze> freezes = new ArrayList<>();
    while (freezes.size() < pauseCount) {
      freezes.add(run.pauseRun());
      if (freezes.getLast().isMiss() && run.getStatus().state().isFinished()) {
        throw new IllegalStateException(run.getId() + " has ended: " + run.getStatus().failures());
      }
      run.holdAndResume(freezes.getLast());
      if (freezes.size() % PROGRESS_SAMPLE_COUNT == 0 || freezes.size() == pauseCount) {
        section.putValue("first_after_idle_ms", freezes.getFirst().getSampleMs());
        RunFigures.putFreezes(section, freezes);
        Progress.printLine(run.getId() + ": freeze_ms " + section.getValues().get("freeze_ms"));
      }
      sleepRandomInterval(random);
    }
    RunFigures.putSlowestFreezes(section, freezes);
  }

  private void sleepRandomInterval(RandomGenerator random) throws InterruptedException {
    Thread.sleep(random.nextLong(2 * intervalMs + 1));
  }
}
