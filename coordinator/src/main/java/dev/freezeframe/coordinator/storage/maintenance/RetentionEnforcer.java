package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.SubmissionRefusals;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunDeleted;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.transport.config.RetentionConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the finished runs, and carries out what {@link RetentionPlanner} decides. */
final class RetentionEnforcer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionEnforcer.class);

  /** Makes the limit on memory also bound the number of runs, which every cluster view lists. */
  private static final long MIN_RUN_BYTES = 32 << 10;

  /** A finished run grows only if a restart begins another epoch. */
  private record Measurement(Epoch epoch, long heapBytes, boolean holdsSandbox) {
    Measurement(RunView run) {
      this(
          run.getEpoch(),
          Math.max(MIN_RUN_BYTES, run.estimateHeapBytes()),
          run.tasks().stream().anyMatch(task -> task.getCurrent().getSandboxRetained()));
    }
  }

  private final MaintenanceContext context;
  private final PinAuditor auditor;
  private final RetentionConfig config;
  private final RetentionPlanner planner;
  private Map<String, Measurement> measurements = new HashMap<>();

  RetentionEnforcer(MaintenanceContext context, PinAuditor auditor, RetentionConfig config) {
    this.context = context;
    this.auditor = auditor;
    this.config = config;
    this.planner = new RetentionPlanner(config);
  }

  CompletableFuture<?> enforceRetention(ClusterView cluster) {
    return measureRuns(cluster.runs())
        .thenApply(_ -> planRetention(cluster))
        .thenCompose(
            plan ->
                context
                    .restrictSubmissions(plan.refusals())
                    .thenCompose(
                        _ -> MaintenanceContext.runAll(plan.expiredRuns(), 1, this::deleteRun)))
        .thenCompose(_ -> removeExpiredWorkers(cluster));
  }

  private CompletableFuture<?> measureRuns(List<RunHeader> runs) {
    Map<String, Measurement> previous = measurements;
    measurements = new HashMap<>();
    List<RunHeader> unmeasured = new ArrayList<>();
    for (RunHeader run : runs.stream().filter(RunStates::isFinished).toList()) {
      Measurement measurement = previous.get(run.getId());
      if (measurement != null && measurement.epoch().equals(new Epoch(run.getEpoch()))) {
        measurements.put(run.getId(), measurement);
      } else {
        unmeasured.add(run);
      }
    }
    return context
        .readRuns(unmeasured)
        .thenAccept(
            views ->
                views.stream()
                    .filter(run -> RunStates.isFinished(run.header()))
                    .forEach(run -> measurements.put(run.header().getId(), new Measurement(run))));
  }

  private RetentionPlanner.Plan planRetention(ClusterView cluster) {
    Map<String, Long> heapBytesByRun = new HashMap<>();
    Set<String> heldRuns = new HashSet<>();
    measurements.forEach(
        (run, measurement) -> {
          heapBytesByRun.put(run, measurement.heapBytes());
          if (measurement.holdsSandbox()) {
            heldRuns.add(run);
          }
        });
    long nowNanos = context.thread().getNanoTime();
    List<RetentionBudget> budgets = new ArrayList<>();
    budgets.add(
        new RetentionBudget(
            "coordinator memory",
            config.targetMemoryBytes(),
            config.maxMemoryBytes(),
            heapBytesByRun,
            heapBytesByRun,
            OptionalLong.of(nowNanos)));
    Map<DiskUsage.Resource, RetentionBudget> workerBudgets = auditor.createBudgets(cluster);
    budgets.addAll(workerBudgets.values());
    RetentionPlanner.Plan plan =
        planner.planRetention(
            cluster.runs(), heldRuns, budgets, context.ports().getWallTimeMs(), nowNanos);
    List<RunHeader> retainedRuns =
        new ArrayList<>(cluster.runs().stream().filter(RunStates::isFinished).toList());
    retainedRuns.removeAll(Set.copyOf(plan.expiredRuns()));
    SubmissionRefusals quotaRefusals =
        requireNonNull(workerBudgets.get(DiskUsage.Resource.DISKS))
            .planQuotaRefusals(retainedRuns, context.coordinator().getUsers());
    return new RetentionPlanner.Plan(
        plan.expiredRuns(), plan.refusals().combineRefusals(quotaRefusals));
  }

  private CompletableFuture<?> deleteRun(RunHeader run) {
    RunDeleted.Builder deletion = RunDeleted.newBuilder().setExpectedEpoch(run.getEpoch());
    if (context.ports().getWallTimeMs() - RunStates.getRetentionStartTimeMs(run)
        > config.maxAge().toMillis()) {
      // An idle leader records a step of its clock only with this record.
      deletion.setExpectedTransitionTimeMs(RunStates.getRetentionStartTimeMs(run));
    }
    return commitAndLog(
        LogRecord.newBuilder().setRun(run.getId()).setRunDeleted(deletion), "run", run.getId());
  }

  private CompletableFuture<?> removeExpiredWorkers(ClusterView cluster) {
    List<Incarnation> expired =
        planner.selectExpiredWorkers(cluster.workers().values(), context.thread().getNanoTime());
    if (expired.isEmpty()) {
      return completedFuture(true);
    }
    // Repair keeps a fenced holder recorded for as long as its copy may be needed.
    return listHolders()
        .thenCompose(
            holders ->
                MaintenanceContext.runAll(
                    expired.stream()
                        .filter(worker -> !holders.contains(worker.getWorker()))
                        .toList(),
                    1,
                    worker ->
                        commitAndLog(
                            LogRecord.newBuilder().setWorkerRemoved(worker),
                            "worker",
                            worker.getWorker())));
  }

  private CompletableFuture<Set<String>> listHolders() {
    return context
        .readCluster()
        .thenCompose(cluster -> context.readRuns(cluster.runs()))
        .thenApply(
            runs ->
                runs.stream()
                    .flatMap(run -> BundleReference.listBundles(run, _ -> true).stream())
                    .flatMap(bundle -> bundle.saved().getHoldersList().stream())
                    .map(Incarnation::getWorker)
                    .collect(Collectors.toSet()));
  }

  private CompletableFuture<?> commitAndLog(LogRecord.Builder record, String kind, String id) {
    return context
        .tryCommit(record)
        .thenAccept(
            committed -> {
              if (committed) {
                LOGGER
                    .atInfo()
                    .addKeyValue(kind, id)
                    .log("deleted a {} that is past its retention", kind);
              }
            });
  }
}
