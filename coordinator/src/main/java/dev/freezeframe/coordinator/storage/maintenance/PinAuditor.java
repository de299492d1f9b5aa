package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks workers what they have pinned, stores the answers, and has them unpin garbage. */
final class PinAuditor {
  private static final int MAX_CONCURRENT_CALLS = 8;

  /** Bounds how long one pass delays repair, and how many inventories are in memory. */
  private static final int MAX_WORKERS_PER_PASS = 128;

  /** Limits the sweeps that runs cause to 20 workers per second on average. */
  private static final Duration MIN_SWEEP_INTERVAL_PER_WORKER = Duration.ofMillis(50);

  /** Such a sweep only measures the use of the disks, so it can wait longer than a deletion's. */
  private static final Duration MIN_SWEEP_INTERVAL_AFTER_FINISH = Duration.ofSeconds(10);

  private final MaintenanceContext context;
  private final MaintenanceSettings settings;
  private final Set<WorkerId> requestedWorkers = new HashSet<>();
  private final Map<WorkerId, PinAudit> audits = new LinkedHashMap<>();
  private final DiskUsage diskUsage = new DiskUsage();
  private final Set<String> runsSinceSweep = new HashSet<>();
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

  DiskUsage getDiskUsage() {
    return diskUsage;
  }

  void requestAudit(WorkerId worker) {
    requestedWorkers.add(worker);
  }

  /** Returns whether an audit was an incarnation's first, or found damage. */
  CompletableFuture<Boolean> auditWorkers(ClusterView cluster) {
    audits.keySet().retainAll(cluster.workers().keySet());
    requestedWorkers.retainAll(cluster.workers().keySet());
    diskUsage.retainWorkers(cluster.workers().keySet());
    requestSweepIfDue(cluster);
    Map<WorkerAddress, PinInventory> inventories = new LinkedHashMap<>();
    long auditNanos = context.thread().getNanoTime();
    return MaintenanceContext.runAll(
            selectDueWorkers(cluster),
            MAX_CONCURRENT_CALLS,
            worker -> fetchInventory(worker, inventories))
        .thenCompose(
            _ -> {
              boolean hasFindings = recordAudits(inventories.values(), auditNanos);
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

  private CompletableFuture<?> fetchInventory(
      WorkerAddress worker, Map<WorkerAddress, PinInventory> inventories) {
    requestedWorkers.remove(WorkerId.of(worker));
    return callWorker(worker, "list pins", context.ports().listPins(worker))
        .thenAccept(reply -> reply.ifPresent(inventory -> inventories.put(worker, inventory)));
  }

  private boolean recordAudits(Collection<PinInventory> inventories, long auditNanos) {
    boolean hasFindings = false;
    for (PinInventory inventory : inventories) {
      PinAudit audit = PinAudit.fromInventory(inventory);
      hasFindings |= !isAudited(audit.incarnation()) || !audit.damagedBundles().isEmpty();
      audits.put(WorkerId.of(audit.incarnation()), audit);
      diskUsage.recordInventory(inventory, auditNanos);
    }
    return hasFindings;
  }

  private CompletableFuture<?> collectGarbage(Map<WorkerAddress, PinInventory> inventories) {
    if (inventories.isEmpty()) {
      return completedFuture(true);
    }
    return context
        .readClusterLinearizably()
        .thenApply(cluster -> new GarbagePlanner(cluster.runs(), settings.uploadGracePeriod()))
        .thenCompose(
            planner ->
                MaintenanceContext.runAll(
                    inventories.entrySet(),
                    MAX_CONCURRENT_CALLS,
                    entry ->
                        unpinBundles(entry.getKey(), planner.selectGarbage(entry.getValue()))));
  }

  private CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage) {
    return garbage.getPinsCount() == 0
        ? completedFuture(true)
        : callWorker(worker, "unpin bundles", context.ports().unpinBundles(worker, garbage));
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
