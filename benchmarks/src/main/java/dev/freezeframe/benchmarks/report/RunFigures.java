package dev.freezeframe.benchmarks.report;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.run.FreezeTimingInfo;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.DebugCycle;
import dev.freezeframe.benchmarks.run.Freeze;
import dev.freezeframe.benchmarks.run.VerifiedRun;
import dev.freezeframe.benchmarks.verification.HeartbeatCheck;
import dev.freezeframe.benchmarks.workload.TaskOption;
import dev.freezeframe.benchmarks.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The figures that several benchmarks have in common. */
public final class RunFigures {
  /** Reaches the p99 of 1,000 samples. */
  private static final int SLOWEST_SAMPLE_COUNT = 11;

  private RunFigures() {}

  public static void putFreezes(Figures figures, List<Freeze> freezes) {
    figures.putDistribution("freeze_ms", freezes, Freeze::getSampleMs);
    figures.putCount("missed_freezes", freezes.stream().filter(Freeze::isMiss).count());
    putFreezeSplit(figures, freezes);
  }

  /** Adds the slowest freezes one by one, since percentiles of parts do not explain a tail. */
  public static void putSlowestFreezes(Figures figures, List<Freeze> freezes) {
    putSlowestSamples(figures, "pause_", freezes, Freeze::getSampleMs, Freeze::describeTiming);
  }

  public static void putSlowestCycles(
      Figures figures, List<DebugCycle> cycles, BenchmarkRun run, HeartbeatCheck heartbeats) {
    putSlowestSamples(
        figures,
        "cycle_",
        cycles,
        cycle -> cycle.computeTotalMs(heartbeats),
        cycle -> cycle.describeTiming(run, heartbeats));
  }

  private static <T> void putSlowestSamples(
      Figures figures,
      String namePrefix,
      List<T> samples,
      ToDoubleFunction<T> durationFunction,
      Function<T, String> formatter) {
    Figures section = figures.getSection("slowest");
    samples.stream()
        .sorted(Comparator.comparingDouble(durationFunction).reversed())
        .limit(SLOWEST_SAMPLE_COUNT)
        .forEachOrdered(
            sample ->
                section.putText(
                    namePrefix + (samples.indexOf(sample) + 1), formatter.apply(sample)));
  }

  /** Adds the leader's account of where the time went, and that of each freeze's slowest task. */
  public static void putFreezeSplit(Figures figures, List<Freeze> freezes) {
    List<FreezeTimingInfo> timings =
        freezes.stream().flatMap(freeze -> freeze.findTiming().stream()).toList();
    Figures split = figures.getSection("split");
    split.putDistribution("leader_total_ms", timings, FreezeTimingInfo::totalMs);
    split.putDistribution("pause_commit_ms", timings, FreezeTimingInfo::pauseCommitMs);
    split.putDistribution(
        "acknowledgement_p50_ms", timings, FreezeTimingInfo::acknowledgementP50Ms);
    split.putDistribution(
        "acknowledgement_p90_ms", timings, FreezeTimingInfo::acknowledgementP90Ms);
    split.putDistribution("acknowledgement_ms", timings, FreezeTimingInfo::acknowledgementMs);
    split.putDistribution("frozen_commit_ms", timings, FreezeTimingInfo::frozenCommitMs);
    List<FreezeTimingInfo.SlowTask> slowest =
        timings.stream().flatMap(timing -> timing.slowestTasks().stream().limit(1)).toList();
    split.putDistribution("slowest_network_ms", slowest, FreezeTimingInfo.SlowTask::networkMs);
    split.putDistribution("slowest_safepoint_ms", slowest, FreezeTimingInfo.SlowTask::safepointMs);
    split.putDistribution(
        "slowest_confirmation_ms", slowest, FreezeTimingInfo.SlowTask::confirmationMs);

    slowest.stream()
        .collect(Collectors.groupingBy(FreezeTimingInfo.SlowTask::worker, Collectors.counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .ifPresent(
            worker ->
                split.putText(
                    "most_often_slowest", worker.getKey() + " (" + worker.getValue() + " times)"));
  }

  public static void putCycleSteps(Figures figures, List<DebugCycle> cycles) {
    putFreezes(figures, cycles.stream().map(DebugCycle::freeze).toList());
    figures.putDistribution("inspect_ms", cycles, DebugCycle::inspectMs);
    figures.putDistribution("restart_ms", cycles, DebugCycle::restartMs);
    figures.putDistribution("superseded_attempts", cycles, DebugCycle::supersededCount);
    figures.putDistribution(
        "resume_to_new_attempt_ms", cycles, cycle -> (double) cycle.startDelayMs());
  }

  /** Adds the load of a finished run. Rates are per second in which the run was not paused. */
  public static void putLoad(Figures load, BenchmarkRun run, VerifiedRun verified) {
    Workload workload = run.getWorkload();
    double runningSeconds = run.getStatus().elapsedMs() / 1e3;
    load.putCount("tasks", workload.getTasks().size());
    load.putCount("live_tasks", workload.getLiveTasks().size());
    Map<String, Long> taskCountByWorker =
        run.listTasks("live/*").stream()
            .collect(
                Collectors.groupingBy(
                    task -> requireNonNull(task.worker()), Collectors.counting()));
    load.putDistribution(
        "live_tasks_per_used_worker", taskCountByWorker.values(), Long::doubleValue);
    load.putCount(
        "rerun_tasks",
        run.listTasks("*/*").stream()
            .filter(task -> task.attempt() > 1 && !task.task().startsWith("gate/"))
            .count());
    load.putCount("cpu_burners", workload.sumOption(TaskOption.BURNS_CPU));
    load.putCount("file_writers", workload.sumOption(TaskOption.WRITES_FILE));
    load.putValue("running_s", runningSeconds);
    load.putValue("task_cpu_cores", verified.sumCpuTimeMs() / 1e3 / runningSeconds);
    load.putValue("messages_per_s", verified.countMessages() / runningSeconds);
    load.putValue("output_mb", workload.sumOption(TaskOption.OUTPUT_BYTES) / 1e6);
    load.putValue(
        "output_mb_per_s", workload.sumOption(TaskOption.OUTPUT_BYTES) / 1e6 / runningSeconds);
  }
}
