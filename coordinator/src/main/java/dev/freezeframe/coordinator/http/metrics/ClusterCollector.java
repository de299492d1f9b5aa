package dev.freezeframe.coordinator.http.metrics;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.PauseReport;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.documents.NodeDocuments;
import dev.freezeframe.coordinator.http.documents.RunDocuments;
import dev.freezeframe.coordinator.inspection.TaskStatuses;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Release;
import dev.freezeframe.protocol.WorkerState;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts workers, runs and tasks at each scrape. Only the leader does, so sums over replicas are
 * right.
 */
record ClusterCollector(CoordinatorService service) implements MultiCollector {
  @Override
  public MetricSnapshots collect() {
    Optional<ClusterView> view = findResult(service.getCluster());
    MetricSnapshots.Builder metrics =
        MetricSnapshots.builder()
            .metricSnapshot(
                GaugeSnapshot.builder()
                    .name("freezeframe_leader")
                    .help("1 if this replica leads.")
                    .dataPoint(
                        createPoint(
                            Labels.of("version", Release.VERSION), view.isPresent() ? 1 : 0))
                    .build());
    view.ifPresent(cluster -> createClusterGauges(cluster).forEach(metrics::metricSnapshot));
    return metrics.build();
  }

  private List<GaugeSnapshot> createClusterGauges(ClusterView cluster) {
    List<RunReport> reports =
        cluster.runs().stream()
            .filter(header -> !RunStates.isFinished(header))
            .flatMap(header -> findResult(service.getReport(header.getId())).stream())
            .toList();
    List<GaugeSnapshot> gauges =
        new ArrayList<>(new QueueMetrics(reports, System.currentTimeMillis()).createGauges());
    gauges.add(
        createGauge(
            "freezeframe_workers",
            "Workers by state.",
            NodeInfo.State.values(),
            countOccurrences(
                cluster.workers().values().stream()
                    .map(worker -> getMonitoredState(worker, cluster)))));
    gauges.add(
        createGauge(
            "freezeframe_runs",
            "Runs by state.",
            RunState.values(),
            countOccurrences(cluster.runs().stream().map(RunDocuments::getState))));
    gauges.add(
        createGauge(
            "freezeframe_tasks",
            "Tasks of unfinished runs by state.",
            TaskStatus.values(),
            countTasks(reports)));
    List<PauseReport> pausedRuns = findResult(service.listPausedRuns()).orElse(List.of());
    gauges.add(
        createPauseGauge(
            "freezeframe_pause_seconds",
            "The time since the pause of a run began.",
            pausedRuns,
            paused -> Duration.ofMillis(paused.durationMs()).toSeconds()));
    gauges.add(
        createPauseGauge(
            "freezeframe_pause_memory_bytes",
            "Memory that the attempts of a paused run have reserved.",
            pausedRuns,
            PauseReport::memoryBytes));
    return gauges;
  }

  private static GaugeSnapshot createPauseGauge(
      String name, String help, List<PauseReport> pausedRuns, ToLongFunction<PauseReport> value) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    for (PauseReport paused : pausedRuns) {
      gauge.dataPoint(
          createPoint(
              Labels.of("run", paused.run(), "user", paused.user()), value.applyAsLong(paused)));
    }
    return gauge.build();
  }

  /** A drained machine is expected to go down, perhaps permanently, which must raise no alert. */
  private static NodeInfo.State getMonitoredState(WorkerState worker, ClusterView cluster) {
    return cluster.drainedMachines().contains(MachineId.of(worker.getRegistration().getAddress()))
        ? NodeInfo.State.DRAINING
        : NodeDocuments.getWorkerState(worker, cluster);
  }

  private static Map<TaskStatus, Integer> countTasks(List<RunReport> reports) {
    return reports.stream()
        .flatMap(report -> new TaskStatuses(report).countTasks().entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Integer::sum));
  }

  private static <E> Map<E, Integer> countOccurrences(Stream<E> states) {
    return states.collect(Collectors.toMap(state -> state, _ -> 1, Integer::sum));
  }

  private static <E extends Enum<E>> GaugeSnapshot createGauge(
      String name, String help, E[] states, Map<E, Integer> counts) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    for (E state : states) {
      gauge.dataPoint(
          createPoint(Labels.of("state", Json.formatEnum(state)), counts.getOrDefault(state, 0)));
    }
    return gauge.build();
  }

  static GaugeDataPointSnapshot createPoint(Labels labels, long value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value((double) value).build();
  }

  /** Returns empty on a follower, and for a run that has just been deleted. */
  static <T> Optional<T> findResult(CompletableFuture<T> future) {
    try {
      return Optional.of(future.join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof RefusalException) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
