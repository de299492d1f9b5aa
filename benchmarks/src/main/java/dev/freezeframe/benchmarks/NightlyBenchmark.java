package dev.freezeframe.benchmarks;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.report.LowerBound;
import dev.freezeframe.benchmarks.report.MachineFigures;
import dev.freezeframe.benchmarks.report.RunFigures;
import dev.freezeframe.benchmarks.report.Timeline;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.DebugCycle;
import dev.freezeframe.benchmarks.run.Freeze;
import dev.freezeframe.benchmarks.run.Progress;
import dev.freezeframe.benchmarks.run.RunVerifier;
import dev.freezeframe.benchmarks.run.VerifiedRun;
import dev.freezeframe.benchmarks.workload.NightlyWorkloadGenerator;
import dev.freezeframe.benchmarks.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the nightly build and compares its wall time with its lower bound. */
@Command(name = "nightly", description = "Wall time of a build of 30,000 tasks that produces 3 TB.")
final class NightlyBenchmark extends Benchmark {
  @Option(names = "--size-scale", description = "The factor on the mean output size of 100 MB.")
  private double sizeScale = 1;

  @Option(names = "--time-scale", description = "The factor on the median CPU time of 1.7 s.")
  private double timeScale = 1;

  @Option(
      names = "--debug-link",
      description = "Breaks after the first link task, inspects it, restarts it and resumes.")
  private boolean debugsLink;

  @Option(
      names = "--hold-link-s",
      description = "How long --debug-link stays at its breakpoint before the inspection.")
  private int linkHoldSeconds;

  @Option(names = "--pauses", description = "The maximum number of randomly timed pauses.")
  private int maxPauseCount;

  @Option(
      names = "--interval-ms",
      description = "The mean time from a resume until the next pause.")
  private long intervalMs = 1_000;

  @Option(
      names = "--duration-estimates",
      description = "Gives each task an estimated_duration with an error of about 20%%.")
  private boolean estimatesDurations;

  @Option(names = "--timeline-file", description = "Writes each task's times there, as CSV.")
  private @Nullable Path timelineFile;

  @Mixin private final HardwareOptions hardware = new HardwareOptions();

  @Mixin private final ManyRuns manyRuns = new ManyRuns();

  @Override
  void measureFigures(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException {
    Workload workload =
        new NightlyWorkloadGenerator(
                options.scaleCount(NightlyWorkloadGenerator.FULL_TASK_COUNT),
                NightlyWorkloadGenerator.FULL_MEAN_OUTPUT_BYTES * sizeScale,
                timeScale,
                options.getHeartbeatInterval())
            .generateWorkload(options.seed);
    LowerBound.Hardware capacity = hardware.getHardware(context.getClusterSize());
    if (estimatesDurations) {
      workload.addDurationEstimates(
          capacity.networkBytesPerSecond(), new SplittableRandom(options.seed).split());
    }
    LowerBound bound = LowerBound.computeBound(workload, capacity);
    Progress.printLine(bound.toString());
    manyRuns.start(context, options);

    BenchmarkRun run = context.submitWorkload(workload);
    Progress.printLine(run.getId() + ": submitted");
    figures.putText("submission", run.describeSubmission());
    if (debugsLink) {
      debugLink(run, figures.getSection("link"));
    }
    List<Freeze> freezes =
        maxPauseCount > 0 ? pauseUntilFinished(run, figures.getSection("pause")) : List.of();
    run.finishRun();
    putWallTime(figures.getSection("nightly"), run, bound);
    if (!freezes.isEmpty()) {
      putFinalFreezes(figures.getSection("pause"), freezes, run);
    }
    MachineFigures.putProfile(figures.getSection("machines"), context.readMachineProfile(run));

    manyRuns.stopAndReport(context, figures);
    int lostWorkerCount = run.listLostWorkers().size();
    if (lostWorkerCount > 0) {
      figures.getSection("faults").putCount("lost_workers", lostWorkerCount);
      RunVerifier.waitForRepair(run);
      figures
          .getSection("faults")
          .putValue(
              "submit_to_repaired_s", (System.currentTimeMillis() - run.getSubmitTimeMs()) / 1e3);
    }
    VerifiedRun verified = context.completeMainRun(run, figures);
    figures.putCount(
        "submit_to_first_start_ms", verified.getFirstStartTimeMs() - run.getSubmitTimeMs());
    if (timelineFile != null) {
      Timeline.writeFile(timelineFile, run, verified);
    }
  }

  private void debugLink(BenchmarkRun run, Figures section) throws InterruptedException {
    int breakpointId = run.setBreakpoint("link/*", "after");
    Freeze freeze = run.waitForBreakpoint();
    String taskId = freeze.pausedStatus().orElseThrow().breakpointHits().getFirst().task();
    if (!freeze.isMiss()) {
      long hitTimeMs = run.findLoggedTimeMs(taskId, "finished").orElseThrow();
      section.putCount("hit_to_frozen_ms", freeze.replyTimeMs() - hitTimeMs);
    }
    run.deleteBreakpoint(breakpointId);
    Progress.printLine(
        "%s: holding the freeze for %d s at %s on %s"
            .formatted(run.getId(), linkHoldSeconds, taskId, run.getWorker(taskId)));
    Thread.sleep(Duration.ofSeconds(linkHoldSeconds));
    RunStatus status = run.getStatus();
    section.putText(
        "after_hold",
        "%s, %d tasks missing, %d tasks lost, %d workers unreachable"
            .formatted(
                status.state(),
                status.missingTasks().size(),
                status.lostTasks().size(),
                status.unreachableWorkers().size()));
    DebugCycle cycle = DebugCycle.completeCycle(run, freeze, taskId);
    section.putValue("inspect_ms", cycle.inspectMs());
    section.putValue("restart_ms", cycle.restartMs());
  }

  private List<Freeze> pauseUntilFinished(BenchmarkRun run, Figures section)
      throws InterruptedException {
    RandomGenerator random = new SplittableRandom(options.seed);
    List<Freeze> freezes = new ArrayList<>();
    Progress.printLine(run.getId() + ": beginning the random pauses");
    while (freezes.size() < maxPauseCount) {
      Thread.sleep(random.nextLong(2 * intervalMs + 1));
      Freeze freeze = run.pauseRun();
      if (freeze.isMiss() && run.getStatus().state().isFinished()) {
        break;
      }
      freezes.add(freeze);
      run.holdAndResume(freeze);
      section.putValue("first_ms", freezes.getFirst().getSampleMs());
      RunFigures.putFreezes(section, freezes);
    }
    return freezes;
  }

  /** No freeze can be complete while a lost worker has a task, so those freezes count apart. */
  private static void putFinalFreezes(Figures section, List<Freeze> freezes, BenchmarkRun run) {
    Set<String> lostWorkers = run.listLostWorkers();
    Map<Boolean, List<Freeze>> freezesByLoss =
        freezes.stream().collect(partitioningBy(freeze -> freeze.isMissingOnly(lostWorkers)));
    List<Freeze> otherFreezes = requireNonNull(freezesByLoss.get(false));
    RunFigures.putFreezes(section, otherFreezes);
    RunFigures.putSlowestFreezes(section, otherFreezes);
    section.putDistribution(
        "report_of_lost_workers_ms", requireNonNull(freezesByLoss.get(true)), Freeze::latencyMs);
  }

  private static void putWallTime(Figures section, BenchmarkRun run, LowerBound bound) {
    double wallSeconds = (System.currentTimeMillis() - run.getSubmitTimeMs()) / 1e3;
    long frozenMs =
        run.getFreezeWindows().stream()
            .mapToLong(window -> window.resumeTimeMs() - window.frozenTimeMs())
            .sum();
    section.putValue("critical_path_bound_s", bound.criticalPathSeconds());
    section.putValue("cpu_bound_s", bound.cpuSeconds());
    section.putValue("disk_bound_s", bound.diskSeconds());
    section.putValue("network_bound_s", bound.networkSeconds());
    section.putValue("frozen_s", frozenMs / 1e3);
    section.putValue("wall_s", wallSeconds);
    section.putValue("wall_over_lower_bound", wallSeconds / bound.getMaxSeconds());
  }
}
