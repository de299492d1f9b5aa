package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds bundles that lack a copy, carries out their {@link RepairAction}s, and reports lost ones.
 */
final class BundleRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(BundleRepairer.class);
  private static final int MAX_CONCURRENT_REPAIRS = 128;

  /** No repair starts later than this in a pass, so that its plan is recent. */
  private static final Duration MAX_PLAN_AGE = Duration.ofSeconds(5);

  private final MaintenanceContext context;
  private final PinAuditor auditor;
  private final RepairTransfers transfers;
  private final LossDetector losses;

  /** By run ID. They are replaced when {@link #healthyRuns} is cleared. */
  private final Map<String, RunScanner> scanners = new HashMap<>();

  /**
   * Finished runs whose bundles were all healthy. They are scanned again after a change of workers.
   */
  private final Set<RunHeader> healthyRuns = new HashSet<>();

  private ClusterView previousCluster = new ClusterView(Map.of(), Set.of(), Set.of(), List.of());
  private CompletableFuture<?> logRecording = completedFuture(true);
  private Set<WorkerId> previousUnresponsiveWorkers = Set.of();
  private long round;

  BundleRepairer(MaintenanceContext context, PinAuditor auditor, Duration lossGracePeriod) {
    this.context = context;
    this.auditor = auditor;
    this.transfers = new RepairTransfers(context.thread()::getNanoTime);
    this.losses = new LossDetector(lossGracePeriod);
  }

  /** Takes one step for each bundle that needs repair, and returns whether any step succeeded. */
  CompletableFuture<Boolean> repairBundles(ClusterView cluster, boolean auditsHaveFindings) {
    // Workers are read after the runs, so no recorded holder is newer than its registration.
    return context
        .readRuns(selectRunsToScan(cluster, auditsHaveFindings))
        .thenCompose(runs -> context.readCluster().thenCompose(latest -> repairRuns(runs, latest)));
  }

  private CompletableFuture<Boolean> repairRuns(List<RunView> runs, ClusterView cluster) {
    // A worker that has begun to leave since the runs were selected waits for the next pass.
    boolean coversLeavingWorkers =
        previousCluster.leavingWorkers().containsAll(cluster.leavingWorkers());
    recordCluster(cluster);
    Set<WorkerId> unresponsiveWorkers = listUnresponsiveWorkers(cluster);
    if (!unresponsiveWorkers.equals(previousUnresponsiveWorkers)) {
      previousUnresponsiveWorkers = Set.copyOf(unresponsiveWorkers);
      scanners.clear();
    }
    Set<WorkerId> readableWorkers = new LinkedHashSet<>(cluster.reachableWorkers());
    readableWorkers.removeAll(unresponsiveWorkers);
    RepairPlanner planner =
        new RepairPlanner(
            cluster.withReachableWorkers(readableWorkers),
            auditor.getAudits(),
            Set.copyOf(unresponsiveWorkers),
            transfers,
            round++);
    List<BundleReference> unhealthy = new ArrayList<>();
    List<UnrecordedLog> unrecordedLogs = new ArrayList<>();
    for (RunView run : runs) {
      RunScanner.Findings findings =
          scanners
              .computeIfAbsent(run.header().getId(), _ -> new RunScanner())
              .scanRun(
                  run,
                  cluster,
                  saved ->
                      !planner.isHealthy(saved)
                          || saved.getHoldersList().stream()
                              .map(WorkerId::of)
                              .allMatch(unresponsiveWorkers::contains));
      unhealthy.addAll(findings.bundles());
      unrecordedLogs.addAll(findings.logs());
      if (findings.isEmpty() && RunStates.isFinished(run.header())) {
        healthyRuns.add(run.header());
      }
    }
    unrecordedLogs.removeIf(
        log -> !log.isComplete() || !readableWorkers.contains(WorkerId.of(log.writer())));
    recordLogs(unrecordedLogs, cluster);
    if (coversLeavingWorkers && !cluster.leavingWorkers().isEmpty()) {
      releaseLeavingWorkers(cluster, unhealthy, unrecordedLogs, planner);
    }
    losses.recordOutages(cluster, context.thread().getNanoTime());
    List<AttemptId> lostAttempts =
        losses.selectLosses(
            unhealthy, planner, context.thread().getNanoTime(), context.ports().getWallTimeMs());
    return MaintenanceContext.runAll(lostAttempts, MAX_CONCURRENT_REPAIRS, this::reportLoss)
        .thenCompose(_ -> executePlans(sortByUrgency(unhealthy, planner), planner));
  }

  private void releaseLeavingWorkers(
      ClusterView cluster,
      List<BundleReference> unhealthy,
      List<UnrecordedLog> unrecordedLogs,
      RepairPlanner planner) {
    Set<WorkerId> released = new HashSet<>(cluster.leavingWorkers());
    unhealthy.stream()
        .map(BundleReference::saved)
        .filter(planner::needsHandover)
        .flatMap(saved -> saved.getHoldersList().stream())
        .forEach(holder -> released.remove(WorkerId.of(holder)));
    unrecordedLogs.forEach(log -> released.remove(WorkerId.of(log.writer())));
    context.detachStep(
        context.releaseWorkers(
            cluster.workers().entrySet().stream()
                .filter(entry -> released.contains(entry.getKey()))
                .map(entry -> entry.getValue().getRegistration().getIncarnation())
                .toList()));
  }

  /** Computes each key once, since that can visit a task's dependents. */
  private static List<BundleReference> sortByUrgency(
      List<BundleReference> bundles, RepairPlanner planner) {
    record Entry(BundleReference bundle, BundleReference.Importance importance, boolean canWait) {}
    return bundles.stream()
        .map(
            bundle ->
                new Entry(bundle, bundle.getImportance(), !planner.needsHandover(bundle.saved())))
        .sorted(Comparator.comparing(Entry::canWait).thenComparing(Entry::importance))
        .map(Entry::bundle)
        .toList();
  }

  /** No pass waits for this, and the next one that finds it running leaves its logs to it. */
  private void recordLogs(List<UnrecordedLog> logs, ClusterView cluster) {
    if (logRecording.isDone()) {
      logRecording =
          MaintenanceContext.runAll(
              logs,
              MAX_CONCURRENT_REPAIRS,
              log -> context.limitWait(recordLog(log, cluster), false));
      context.detachStep(logRecording);
    }
  }

  private CompletableFuture<Boolean> recordLog(UnrecordedLog log, ClusterView cluster) {
    WorkerAddress worker =
        requireNonNull(cluster.workers().get(WorkerId.of(log.writer())))
            .getRegistration()
            .getAddress();
    return context
        .awaitWorker(worker, "describe a log", context.ports().describeLog(worker, log.attempt()))
        .thenCompose(
            reply ->
                reply
                    .map(archive -> context.tryCommit(log.createRecord(archive)))
                    .orElseGet(() -> completedFuture(false)));
  }

  /** If no worker answers, this leader may be the one that is cut off, and nothing is known. */
  private Set<WorkerId> listUnresponsiveWorkers(ClusterView cluster) {
    return auditor.getUnresponsiveWorkers().containsAll(cluster.reachableWorkers())
        ? Set.of()
        : auditor.getUnresponsiveWorkers();
  }

  private CompletableFuture<Boolean> executePlans(
      List<BundleReference> unhealthy, RepairPlanner planner) {
    List<Boolean> results = new ArrayList<>();
    long deadlineNanos = context.thread().getNanoTime() + MAX_PLAN_AGE.toNanos();
    return MaintenanceContext.runAll(
            unhealthy,
            MAX_CONCURRENT_REPAIRS,
            bundle ->
                Optional.of(bundle.saved())
                    .filter(_ -> deadlineNanos - context.thread().getNanoTime() > 0)
                    .flatMap(planner::planRepair)
                    .map(action -> executeAction(bundle, action))
                    .orElseGet(() -> completedFuture(false))
                    .thenApply(results::add))
        .thenApply(
            _ -> {
              int stepCount = Collections.frequency(results, true);
              if (stepCount > 0) {
                LOGGER
                    .atInfo()
                    .addKeyValue("unhealthy", unhealthy.size())
                    .addKeyValue("steps", stepCount)
                    .log("repaired bundles");
              }
              return stepCount > 0;
            });
  }

  /** Returns unfinished runs first. */
  private List<RunHeader> selectRunsToScan(ClusterView cluster, boolean auditsHaveFindings) {
    if (auditsHaveFindings) {
      forgetScans();
    }
    recordCluster(cluster);
    healthyRuns.retainAll(new HashSet<>(cluster.runs()));
    List<RunHeader> runs =
        cluster.runs().stream()
            .filter(run -> !healthyRuns.contains(run))
            .sorted(Comparator.comparing(RunStates::isFinished))
            .toList();
    scanners.keySet().retainAll(runs.stream().map(RunHeader::getId).collect(Collectors.toSet()));
    return runs;
  }

  private void forgetScans() {
    healthyRuns.clear();
    scanners.clear();
  }

  /** A run is healthy only for the workers and drains with which it was scanned. */
  private void recordCluster(ClusterView cluster) {
    if (!cluster.workers().equals(previousCluster.workers())
        || !cluster.leavingWorkers().equals(previousCluster.leavingWorkers())
        || !cluster.drainedMachines().equals(previousCluster.drainedMachines())) {
      forgetScans();
    }
    previousCluster = cluster;
  }

  private CompletableFuture<?> reportLoss(AttemptId attempt) {
    return context
        .tryCommit(LogRecord.newBuilder().setRun(attempt.getRun()).setArtifactsLost(attempt))
        .thenAccept(
            committed -> {
              if (committed) {
                LOGGER
                    .atWarn()
                    .addKeyValue("run", attempt.getRun())
                    .addKeyValue("task", attempt.getTask())
                    .addKeyValue("attempt", attempt.getNumber())
                    .log("every copy of the outputs is lost, so the task runs again");
              }
            });
  }

  private CompletableFuture<Boolean> executeAction(BundleReference bundle, RepairAction action) {
    return switch (action) {
      case RepairAction.UpdateHolders update -> {
        // The pin of a removed holder may be newer than its audit, and a later repair reuses it.
        update.removed().stream().map(WorkerId::of).forEach(auditor::requestAudit);
        yield context.tryCommit(bundle.createHoldersRecord(update.added(), update.removed()));
      }
      case RepairAction.ConfirmCopy(Incarnation holder, WorkerAddress worker) ->
          context.limitWait(confirmCopy(bundle, holder, worker), false);
      case RepairAction.Replicate(WorkerAddress target, List<WorkerAddress> sources) ->
          context.limitWait(replicateBundle(bundle, target, sources), false);
    };
  }

  private CompletableFuture<Boolean> confirmCopy(
      BundleReference bundle, Incarnation holder, WorkerAddress worker) {
    return context
        .awaitWorker(
            worker,
            "check bundle " + bundle.getBundleId(),
            context.ports().checkPins(worker, List.of(bundle.saved().getBundle())))
        .thenCompose(
            reply -> {
              Optional<PinAudit> audit =
                  reply
                      .map(PinAudit::fromInventory)
                      .filter(found -> !found.damagedBundles().contains(bundle.getBundleId()));
              if (audit.isEmpty()) {
                auditor.requestAudit(WorkerId.of(worker));
                return completedFuture(false);
              }
              return executeAction(
                  bundle,
                  audit.get().intactBundles().contains(bundle.getBundleId())
                      ? new RepairAction.UpdateHolders(
                          List.of(audit.get().incarnation()), List.of())
                      : new RepairAction.UpdateHolders(List.of(), List.of(holder)));
            });
  }

  private CompletableFuture<Boolean> replicateBundle(
      BundleReference bundle, WorkerAddress target, List<WorkerAddress> sources) {
    RepairTransfers.Transfer transfer =
        transfers.addTransfer(bundle.getBundleId(), WorkerId.of(target));
    return context
        .awaitWorker(
            target,
            "replicate bundle " + bundle.getBundleId(),
            context.ports().replicateBundle(target, bundle.saved().getBundle(), sources))
        .thenCompose(
            reply -> {
              transfers.recordResult(WorkerId.of(target), reply.isPresent());
              if (reply.isPresent()) {
                return recordReceipt(bundle, reply.get());
              }
              // A source may be at fault, although it has a session.
              sources.stream().map(WorkerId::of).forEach(auditor::requestAudit);
              return completedFuture(false);
            })
        .whenComplete((_, _) -> transfers.removeTransfer(transfer));
  }

  private CompletableFuture<Boolean> recordReceipt(BundleReference bundle, Incarnation receipt) {
    // Its last audit may list the bundle as damaged.
    auditor.requestAudit(WorkerId.of(receipt));
    return context.tryCommit(bundle.createHoldersRecord(List.of(receipt), List.of()));
  }
}
