package dev.freezeframe.coordinator.http.metrics;

import dev.freezeframe.api.Json;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.scheduler.SchedulingView;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Requirements;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The work that would start if there were more workers, by the worker labels that it requires. The
 * waiting times come from the immutable reports, so the scheduler records nothing for them.
 */
public final class QueueMetrics {
  private static final class Demand {
    long taskCount;
    long milliCpus;
    double memoryBytes;
    long maxWaitMs;
  }

  private final Map<Labels, Demand> demands = new HashMap<>();

  /** Visits each queued task, so the control thread does not call it. */
  public QueueMetrics(List<RunReport> reports, long wallTimeMs) {
    // An idle cluster reports 0, which an autoscaler can tell from a failed scrape.
    getDemand(Requirements.getDefaultInstance(), SchedulingView.BlockingReason.FREE_CAPACITY);
    reports.forEach(report -> addRun(report.run(), report.scheduling(), wallTimeMs));
  }

  public List<GaugeSnapshot> createGauges() {
    return List.of(
        createGauge(
            "freezeframe_queued_tasks",
            "Tasks that lack only a worker.",
            demand -> (double) demand.taskCount),
        createGauge(
            "freezeframe_queued_slots",
            "CPUs that the queued tasks request.",
            demand -> (double) demand.milliCpus / TaskGraph.MILLI_CPUS_PER_SLOT),
        createGauge(
            "freezeframe_queued_memory_bytes",
            "Memory that the queued tasks request.",
            demand -> demand.memoryBytes),
        createGauge(
            "freezeframe_queue_wait_seconds",
            "The longest time for which a queued task has been ready, without pauses.",
            demand -> (double) demand.maxWaitMs / 1000));
  }

  private void addRun(RunView run, SchedulingView scheduling, long wallTimeMs) {
    Map<Requirements, Demand> runDemands = new HashMap<>();
    scheduling
        .startableCounts()
        .forEach(
            (requirements, count) -> {
              SchedulingView.BlockingReason reason = scheduling.blockingReasons().get(requirements);
              if (count > 0 && reason != null) {
                Demand demand = getDemand(requirements, reason);
                demand.taskCount += count;
                demand.milliCpus += (long) count * requirements.getMilliCpus();
                demand.memoryBytes += (double) count * (double) requirements.getMemoryBytes();
                runDemands.put(requirements, demand);
              }
            });
    if (runDemands.isEmpty()) {
      return;
    }
    long nowMs = RunStates.getRunningTimeMs(run.header(), wallTimeMs);
    for (int task = 0; task < run.tasks().size(); task++) {
      Demand demand =
          scheduling.isQueued().test(task)
              ? runDemands.get(run.graph().getRequirements(task))
              : null;
      if (demand != null) {
        demand.maxWaitMs = Math.max(demand.maxWaitMs, nowMs - computeReadyMs(run, task));
      }
    }
  }

  /** Returns the running time at which the attempt existed and its dependencies had succeeded. */
  private static long computeReadyMs(RunView run, int task) {
    long readyMs = run.tasks().get(task).getCurrent().getCreatedAtRunningTimeMs();
    for (int dependency : run.graph().getTask(task).getDependenciesList()) {
      AttemptState attempt = run.tasks().get(dependency).getCurrent();
      readyMs =
          Math.max(
              readyMs,
              Math.max(attempt.getEndedAtRunningTimeMs(), attempt.getRestoredAtRunningTimeMs()));
    }
    return readyMs;
  }

  private Demand getDemand(Requirements requirements, SchedulingView.BlockingReason reason) {
    String workerLabels =
        requirements.getLabelsMap().entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .map(label -> label.getKey() + "=" + label.getValue())
            .collect(Collectors.joining(","));
    return demands.computeIfAbsent(
        Labels.of("labels", workerLabels, "waits_for", Json.formatEnum(reason)), _ -> new Demand());
  }

  private GaugeSnapshot createGauge(String name, String help, ToDoubleFunction<Demand> value) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    demands.forEach(
        (labels, demand) ->
            gauge.dataPoint(
                GaugeSnapshot.GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.applyAsDouble(demand))
                    .build()));
    return gauge.build();
  }
}
