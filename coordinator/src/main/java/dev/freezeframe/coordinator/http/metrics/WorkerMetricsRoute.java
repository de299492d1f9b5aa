package dev.freezeframe.coordinator.http.metrics;

import com.google.protobuf.Empty;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerMetrics;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.MetricsMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcException;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Serves the metrics of every worker. A scrape calls each of them, so it has a route of its own,
 * which can be scraped less often than the replica's metrics.
 */
public record WorkerMetricsRoute(CoordinatorService service, RpcClient rpcClient)
    implements RouteGroup {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_CONCURRENT_CALLS = 32;

  @Override
  public void registerRoutes(Router router) {
    router.addLocalRoute(
        "GET",
        "/metrics/workers",
        User.Role.VIEWER,
        exchange -> ApiMetrics.sendMetrics(exchange, collectMetrics()));
  }

  private MetricSnapshots collectMetrics() throws InterruptedException {
    Optional<ClusterView> cluster = ClusterCollector.findResult(service.getCluster());
    if (cluster.isEmpty()) {
      return MetricSnapshots.of();
    }
    Map<WorkerAddress, WorkerDescriptor> workers =
        cluster.get().workers().values().stream()
            .map(WorkerState::getRegistration)
            .collect(Collectors.toMap(WorkerDescriptor::getAddress, worker -> worker));
    Map<WorkerAddress, WorkerMetrics> replies =
        callWorkers(
            workers.keySet().stream()
                .filter(address -> cluster.get().reachableWorkers().contains(WorkerId.of(address)))
                .toList());
    return MetricSnapshots.of(
        createGauge(
            "up",
            "1 if the worker answered this scrape.",
            workers,
            worker -> replies.containsKey(worker.getAddress()) ? 1 : 0),
        createGauge("slots", "CPUs offered to tasks.", workers, WorkerDescriptor::getSlots),
        createGauge(
            "attempts",
            "Attempts, including frozen and held ones.",
            replies,
            WorkerMetrics::getAttemptCount),
        createGauge(
            "blob_bytes",
            "Size of the pinned and cached blobs.",
            replies,
            WorkerMetrics::getBlobBytes),
        createGauge(
            "blob_quota_bytes",
            "Size above which cached blobs are evicted.",
            replies,
            WorkerMetrics::getBlobQuotaBytes),
        createGauge(
            "disk_free_bytes",
            "Free space for the data directory.",
            replies,
            WorkerMetrics::getDiskFreeBytes),
        createGauge(
            "resident_memory_bytes",
            "Resident memory, excluding tasks.",
            replies,
            WorkerMetrics::getResidentMemoryBytes),
        createCpuCounter(replies));
  }

  private Map<WorkerAddress, WorkerMetrics> callWorkers(List<WorkerAddress> workers)
      throws InterruptedException {
    Map<WorkerAddress, WorkerMetrics> replies = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        workers,
        MAX_CONCURRENT_CALLS,
        worker -> {
          try {
            replies.put(
                worker,
                rpcClient.call(
                    NodeAddress.of(worker),
                    MetricsMethods.READ_METRICS,
                    Empty.getDefaultInstance(),
                    CALL_TIMEOUT));
          } catch (RpcException _) {
            // The gauge "up" reports it.
          }
        });
    return replies;
  }

  private static <T> GaugeSnapshot createGauge(
      String suffix, String help, Map<WorkerAddress, T> workers, ToLongFunction<T> getValue) {
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder().name("freezeframe_worker_" + suffix).help(help);
    workers.forEach(
        (address, worker) ->
            gauge.dataPoint(
                ClusterCollector.createPoint(createLabels(address), getValue.applyAsLong(worker))));
    return gauge.build();
  }

  private static CounterSnapshot createCpuCounter(Map<WorkerAddress, WorkerMetrics> replies) {
    CounterSnapshot.Builder counter =
        CounterSnapshot.builder()
            .name("freezeframe_worker_cpu_seconds")
            .help("CPU time, excluding tasks.");
    replies.forEach(
        (address, metrics) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(createLabels(address))
                    .value(metrics.getCpuTimeMs() / 1e3)
                    .build()));
    return counter.build();
  }

  private static Labels createLabels(WorkerAddress address) {
    return Labels.of("worker", address.getWorker(), "machine", address.getMachine());
  }
}
