package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks workers what they have pinned, remembers the answers, and has them unpin garbage. */
final class PinAuditor {
  private static final Logger LOGGER = LoggerFactory.getLogger(PinAuditor.class);
  private static final int MAX_CONCURRENT_CALLS = 8;

  /** Bounds how long one pass delays repair, and how many inventories are in memory. */
  private static final int MAX_WORKERS_PER_PASS = 128;

  /** Finds abandoned uploads, and damage whose report was lost with a leader. */
  private static final Duration MAX_SWEEP_INTERVAL = Duration.ofMinutes(10);

  /** Limits the sweeps that deletions cause to 20 workers per second on average. */
  private static final Duration MIN_SWEEP_INTERVAL_PER_WORKER = Duration.ofMillis(50);

  private final CoordinatorService coordinator;
  private final StorageClient client;
  private final Set<String> requestedWorkers;
  private final Map<String, PinAudit> audits = new HashMap<>();
  private final Set<String> runsSinceSweep = new HashSet<>();
  private long lastSweepNanos = System.nanoTime();

  /** Any thread adds a worker to {@code requestedWorkers} to have it audited in the next pass. */
  PinAuditor(CoordinatorService coordinator, StorageClient client, Set<String> requestedWorkers) {
    this.coordinator = coordinator;
    this.client = client;
    this.requestedWorkers = requestedWorkers;
  }

  Map<String, PinAudit> getAudits() {
    return Collections.unmodifiableMap(audits);
  }

  /** Returns whether an audit was an incarnation's first, or found damage. */
  boolean auditWorkers(ClusterView cluster) throws InterruptedException {
    requestSweepIfDue(cluster);
    List<WorkerAddress> due =
        RepairPlanner.listReachableWorkers(cluster).stream()
            .filter(
                worker ->
                    !isAudited(worker.getIncarnation())
                        || requestedWorkers.contains(worker.getAddress().getWorker()))
            .map(WorkerDescriptor::getAddress)
            .toList();
    Map<WorkerAddress, PinInventory> inventories =
        fetchInventories(client.sortByHealth(due).stream().limit(MAX_WORKERS_PER_PASS).toList());
    boolean hasFindings = false;
    for (PinInventory inventory : inventories.values()) {
      PinAudit audit = PinAudit.fromInventory(inventory);
      hasFindings |= !isAudited(audit.incarnation()) || !audit.damagedBundles().isEmpty();
      audits.put(audit.incarnation().getWorker(), audit);
    }
    if (!inventories.isEmpty()) {
      collectGarbage(inventories);
    }
    return hasFindings;
  }

  private boolean isAudited(Incarnation incarnation) {
    PinAudit audit = audits.get(incarnation.getWorker());
    return audit != null && audit.incarnation().equals(incarnation);
  }

  private void requestSweepIfDue(ClusterView cluster) {
    List<String> runIds = cluster.runs().stream().map(RunHeader::getId).toList();
    runsSinceSweep.addAll(runIds);
    boolean runDeleted = runsSinceSweep.size() > runIds.size();
    Duration interval =
        runDeleted
            ? MIN_SWEEP_INTERVAL_PER_WORKER.multipliedBy(cluster.workers().size())
            : MAX_SWEEP_INTERVAL;
    if (System.nanoTime() - lastSweepNanos > interval.toNanos()) {
      lastSweepNanos = System.nanoTime();
      runsSinceSweep.retainAll(Set.copyOf(runIds));
      requestedWorkers.addAll(cluster.workers().keySet());
    }
  }

  private Map<WorkerAddress, PinInventory> fetchInventories(List<WorkerAddress> workers)
      throws InterruptedException {
    Map<WorkerAddress, PinInventory> inventories = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        workers,
        MAX_CONCURRENT_CALLS,
        worker -> {
          requestedWorkers.remove(worker.getWorker());
          try {
            inventories.put(worker, client.listPins(worker));
          } catch (IOException e) {
            repeatAudit(worker, e);
          }
        });
    return inventories;
  }

  private void collectGarbage(Map<WorkerAddress, PinInventory> inventories)
      throws InterruptedException {
    Futures.await(coordinator.confirmLeadership());
    GarbagePlanner planner = new GarbagePlanner(Futures.await(coordinator.getCluster()).runs());
    ParallelTasks.runAll(
        inventories.entrySet(),
        MAX_CONCURRENT_CALLS,
        inventory -> {
          PinInventory garbage = planner.selectGarbage(inventory.getValue());
          try {
            if (garbage.getPinsCount() > 0) {
              client.unpinBundles(inventory.getKey(), garbage);
            }
          } catch (IOException e) {
            repeatAudit(inventory.getKey(), e);
          }
        });
  }

  private void repeatAudit(WorkerAddress worker, IOException failure) {
    requestedWorkers.add(worker.getWorker());
    LOGGER
        .atInfo()
        .addKeyValue("worker", worker.getWorker())
        .log("the audit of pins failed: {}", failure.getMessage());
  }
}
