package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Asks workers what they have pinned, stores the answers, and has them unpin garbage. */
final class PinAuditor {
  private static final int MAX_CONCURRENT_CALLS = 8;

  /** Bounds how long one pass delays repair, and how many inventories are in memory. */
  private static final int MAX_WORKERS_PER_PASS = 128;

  /** Limits the sweeps that runs cause to 20 workers per second on average. */
  private static final Duration MIN_SWEEP_INTERVAL_PER_WORKER = Duration.ofMillis(50);

  /** Such a sweep only measures the use of the disks, so it can wait longer than a deletion's. */
  private static final Duration MIN_SWEEP_INTERVAL_AFTER_FINISH = Duration.ofSeconds(10);

  private record Answer(PinInventory inventory, long requestNanos) {}

  private final MaintenanceContext context;
  private final MaintenanceSettings settings;
  private final Set<WorkerId> requestedWorkers = new HashSet<>();
  private final Map<WorkerId, PinAudit> audits = new LinkedHashMap<>();
  private final Set<WorkerId> calledWorkers = new HashSet<>();
  private final Set<WorkerId> unresponsiveWorkers = new HashSet<>();

  /** The answers that no pass has recorded yet, with the times of their requests. */
  private final Map<WorkerAddress, Answer> answers = new LinkedHashMap<>();

  private final List<DiskUsage> usages =
      Arrays.stream(DiskUsage.Resource.values()).map(DiskUsage::new).toList();
  private final Set<String> runsSinceSweep = new HashSet<>();
  private Set<String> previousRunIds = Set.of();

  /** The workers that have not been asked for their pins since a run was deleted. */
  private final Set<WorkerId> workersWithGarbage = new HashSet<>();

  private long lastSweepNanos;
  private long finishedRunCountAtSweep;

  PinAuditor(MaintenanceContext context, MaintenanceSettings settings) {
    this.context = context;
    this.settings = settings;
    this.lastSweepNanos = context.thread().getNanoTime();
  }

  Map<WorkerId, PinAudit> getAudits() {
    return Collections.unmodifiableMap(audits);
  }

  /** Returns the workers that have a session, but whose storage failed the last audit. */
  Set<WorkerId> getUnresponsiveWorkers() {
    return Collections.unmodifiableSet(unresponsiveWorkers);
  }

  Map<DiskUsage.Resource, RetentionBudget> createBudgets(ClusterView cluster) {
    Map<DiskUsage.Resource, RetentionBudget> budgets = new EnumMap<>(DiskUsage.Resource.class);
    usages.forEach(usage -> budgets.put(usage.getResource(), usage.createBudget(cluster)));
    return budgets;
  }

  void requestAudit(WorkerId worker) {
    requestedWorkers.add(worker);
  }

  /** Returns whether an audit was an incarnation's first, or found damage. */
  CompletableFuture<Boolean> auditWorkers(ClusterView cluster) {
    audits.keySet().retainAll(cluster.workers().keySet());
    requestedWorkers.retainAll(cluster.workers().keySet());
    usages.forEach(usage -> usage.retainWorkers(cluster.workers().keySet()));
    requestSweepIfDue(cluster);
    requestUrgentCollections(cluster);
    unresponsiveWorkers.retainAll(cluster.reachableWorkers());
    return MaintenanceContext.runAll(
            selectDueWorkers(cluster),
            MAX_CONCURRENT_CALLS,
            worker -> context.limitWait(fetchInventory(worker), false))
        .thenCompose(
            _ -> {
              boolean hasFindings = recordAudits();
              Map<WorkerAddress, PinInventory> inventories = new LinkedHashMap<>();
              answers.forEach((worker, answer) -> inventories.put(worker, answer.inventory()));
              answers.clear();
              return collectGarbage(inventories).thenApply(_ -> hasFindings);
            });
  }

  private List<WorkerAddress> selectDueWorkers(ClusterView cluster) {
    List<WorkerAddress> due =
        RepairPlanner.listReachableWorkers(cluster).stream()
            .filter(
                worker ->
                    !isAudited(worker.getIncarnation())
                        || requestedWorkers.contains(WorkerId.of(worker.getAddress())))
            .map(WorkerDescriptor::getAddress)
            .filter(worker -> !calledWorkers.contains(WorkerId.of(worker)))
            .sorted(
                Comparator.comparing(
                    worker -> !cluster.workersLowOnDiskSpace().contains(WorkerId.of(worker))))
            .toList();
    return context.ports().sortByHealth(due).stream().limit(MAX_WORKERS_PER_PASS).toList();
  }

  private boolean isAudited(Incarnation incarnation) {
    PinAudit audit = audits.get(WorkerId.of(incarnation));
    return audit != null && audit.incarnation().equals(incarnation);
  }

  private void requestSweepIfDue(ClusterView cluster) {
    long finishedRunCount = cluster.runs().stream().filter(RunStates::isFinished).count();
    cluster.runs().forEach(run -> runsSinceSweep.add(run.getId()));
    Duration minInterval = MIN_SWEEP_INTERVAL_PER_WORKER.multipliedBy(cluster.workers().size());
    long nowNanos = context.thread().getNanoTime();
    long elapsedNanos = nowNanos - lastSweepNanos;
    boolean runsRequireSweep =
        runsSinceSweep.size() > cluster.runs().size()
            || (finishedRunCount != finishedRunCountAtSweep
                && elapsedNanos > MIN_SWEEP_INTERVAL_AFTER_FINISH.toNanos());
    if (elapsedNanos > (runsRequireSweep ? minInterval : settings.sweepInterval()).toNanos()) {
      lastSweepNanos = nowNanos;
      finishedRunCountAtSweep = finishedRunCount;
      runsSinceSweep.clear();
      cluster.runs().forEach(run -> runsSinceSweep.add(run.getId()));
      requestedWorkers.addAll(cluster.workers().keySet());
    }
  }

  /**
   * The next sweep of a large cluster can be minutes away. A worker does not wait for it if deleted
   * runs occupy much of its space, or if it is low on space and may have any of their pins.
   */
  private void requestUrgentCollections(ClusterView cluster) {
    Set<String> runIds = cluster.runs().stream().map(RunHeader::getId).collect(Collectors.toSet());
    Set<String> deletedRunIds = Sets.difference(previousRunIds, runIds).immutableCopy();
    previousRunIds = runIds;
    if (!deletedRunIds.isEmpty()) {
      workersWithGarbage.addAll(cluster.workers().keySet());
      usages.forEach(usage -> requestedWorkers.addAll(usage.listWorkersOccupiedBy(deletedRunIds)));
    }
    workersWithGarbage.retainAll(cluster.workers().keySet());
    requestedWorkers.addAll(Sets.intersection(cluster.workersLowOnDiskSpace(), workersWithGarbage));
  }

  private CompletableFuture<Boolean> fetchInventory(WorkerAddress worker) {
    WorkerId id = WorkerId.of(worker);
    long requestNanos = context.thread().getNanoTime();
    requestedWorkers.remove(id);
    workersWithGarbage.remove(id);
    calledWorkers.add(id);
    return callWorker(worker, "list pins", context.ports().listPins(worker))
        .thenApply(
            reply -> {
              calledWorkers.remove(id);
              reply.ifPresent(
                  inventory -> answers.put(worker, new Answer(inventory, requestNanos)));
              return reply.isPresent()
                  ? unresponsiveWorkers.remove(id)
                  : unresponsiveWorkers.add(id);
            });
  }

  private boolean recordAudits() {
    boolean hasFindings = false;
    for (Answer answer : answers.values()) {
      PinAudit audit = PinAudit.fromInventory(answer.inventory());
      hasFindings |= !isAudited(audit.incarnation()) || !audit.damagedBundles().isEmpty();
      audits.put(WorkerId.of(audit.incarnation()), audit);
      usages.forEach(usage -> usage.recordInventory(answer.inventory(), answer.requestNanos()));
    }
    return hasFindings;
  }

  private CompletableFuture<?> collectGarbage(Map<WorkerAddress, PinInventory> inventories) {
    if (inventories.isEmpty()) {
      return completedFuture(true);
    }
    return context
        .readClusterLinearizably()
        .thenCompose(this::createPlanner)
        .thenCompose(
            planner ->
                MaintenanceContext.runAll(
                    inventories.entrySet(),
                    MAX_CONCURRENT_CALLS,
                    entry ->
                        unpinBundles(entry.getKey(), planner.selectGarbage(entry.getValue()))));
  }

  /** The headers list every upload, except in the runs that have been open. */
  private CompletableFuture<GarbagePlanner> createPlanner(ClusterView cluster) {
    return context
        .readRuns(cluster.runs().stream().filter(run -> run.getIdleTimeoutMs() > 0).toList())
        .thenApply(
            runs -> {
              Map<String, String> runsByUpload = new HashMap<>();
              for (RunView run : runs) {
                run.listSourceBundles()
                    .forEach(
                        saved -> runsByUpload.put(saved.getBundle().getId(), run.header().getId()));
              }
              usages.forEach(usage -> usage.setAppendedUploads(runsByUpload));
              return new GarbagePlanner(cluster.runs(), settings.uploadGracePeriod())
                  .retainUploads(runsByUpload.keySet());
            });
  }

  private CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage) {
    return garbage.getPinsCount() == 0
        ? completedFuture(true)
        : context.limitWait(
            callWorker(worker, "unpin bundles", context.ports().unpinBundles(worker, garbage)),
            Optional.empty());
  }

  /** Repeats the audit in the next pass if the call fails. */
  private <T> CompletableFuture<Optional<T>> callWorker(
      WorkerAddress worker, String operation, CompletableFuture<T> call) {
    return context
        .awaitWorker(worker, operation, call)
        .thenApply(
            reply -> {
              if (reply.isEmpty()) {
                requestAudit(WorkerId.of(worker));
              }
              return reply;
            });
  }
}
