package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunViews;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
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

  private final CoordinatorService coordinator;
  private final StorageClient client;
  private final Consumer<String> auditRequester;
  private final GraceTimers<AttemptId> unavailabilityTimers;

  /**
   * Finished runs whose bundles were all healthy. They are scanned again after a change of workers.
   */
  private final Set<RunHeader> healthyRuns = new HashSet<>();

  private ClusterView previousCluster = new ClusterView(Map.of(), Set.of(), Set.of(), List.of());
  private long round;

  BundleRepairer(
      CoordinatorService coordinator,
      StorageClient client,
      Duration lossGracePeriod,
      Consumer<String> auditRequester) {
    this.coordinator = coordinator;
    this.client = client;
    this.auditRequester = auditRequester;
    this.unavailabilityTimers = new GraceTimers<>(lossGracePeriod);
  }

  /** Makes the next pass scan every run. */
  void forgetHealthyRuns() {
    healthyRuns.clear();
  }

  /** Takes one step for each bundle that needs repair, and returns whether any step succeeded. */
  boolean repairBundles(ClusterView cluster, Map<String, PinAudit> audits)
      throws InterruptedException {
    List<RunView> runs = RunViews.readRuns(coordinator, selectRunsToScan(cluster));
    // Read after the runs, so no recorded holder is a newer incarnation than the registered one.
    RepairPlanner planner =
        new RepairPlanner(Futures.await(coordinator.getCluster()), audits, round++);
    List<BundleReference> unhealthy = new ArrayList<>();
    for (RunView run : runs) {
      List<BundleReference> bundles =
          BundleReference.listBundles(run, saved -> !planner.isHealthy(saved));
      unhealthy.addAll(bundles);
      if (bundles.isEmpty() && RunStates.isFinished(run.header())) {
        healthyRuns.add(run.header());
      }
    }
    reportLosses(unhealthy, planner);
    AtomicInteger stepCount = new AtomicInteger();
    long deadlineNanos = System.nanoTime() + MAX_PLAN_AGE.toNanos();
    ParallelTasks.runAll(
        unhealthy,
        MAX_CONCURRENT_REPAIRS,
        bundle -> {
          Optional<RepairAction> action =
              deadlineNanos - System.nanoTime() > 0
                  ? planner.planRepair(bundle.saved())
                  : Optional.empty();
          if (action.isPresent() && executeAction(bundle, action.get())) {
            stepCount.incrementAndGet();
          }
        });
    if (stepCount.get() > 0) {
      LOGGER
          .atInfo()
          .addKeyValue("unhealthy", unhealthy.size())
          .addKeyValue("steps", stepCount.get())
          .log("repaired bundles");
    }
    return stepCount.get() > 0;
  }

  /** Returns unfinished runs first. */
  private List<RunHeader> selectRunsToScan(ClusterView cluster) {
    if (!cluster.workers().equals(previousCluster.workers())
        || !cluster.drainedMachines().equals(previousCluster.drainedMachines())) {
      forgetHealthyRuns();
    }
    previousCluster = cluster;
    healthyRuns.retainAll(new HashSet<>(cluster.runs()));
    return cluster.runs().stream()
        .filter(run -> !healthyRuns.contains(run))
        .sorted(Comparator.comparing(RunStates::isFinished))
        .toList();
  }

  private void reportLosses(List<BundleReference> unhealthy, RepairPlanner planner)
      throws InterruptedException {
    Map<AttemptId, BundleReference> unavailable = new LinkedHashMap<>();
    for (BundleReference bundle : unhealthy) {
      bundle
          .attempt()
          .filter(_ -> !planner.isAvailable(bundle.saved()))
          .ifPresent(attempt -> unavailable.put(attempt, bundle));
    }
    for (AttemptId attempt :
        unavailabilityTimers.selectExpired(unavailable.keySet(), System.nanoTime())) {
      if (requireNonNull(unavailable.get(attempt)).needsRebuild()
          && CoordinatorCalls.tryCommit(
              coordinator,
              LogRecord.newBuilder().setRun(attempt.getRun()).setArtifactsLost(attempt).build())) {
        LOGGER
            .atWarn()
            .addKeyValue("run", attempt.getRun())
            .addKeyValue("task", attempt.getTask())
            .addKeyValue("attempt", attempt.getNumber())
            .log("every copy of the outputs is lost, so the task runs again");
      }
    }
  }

  private boolean executeAction(BundleReference bundle, RepairAction action)
      throws InterruptedException {
    return switch (action) {
      case RepairAction.UpdateHolders update ->
          CoordinatorCalls.tryCommit(
              coordinator, bundle.createHoldersRecord(update.added(), update.removed()));
      case RepairAction.Replicate replicate -> replicateBundle(bundle, replicate);
    };
  }

  private boolean replicateBundle(BundleReference bundle, RepairAction.Replicate action)
      throws InterruptedException {
    try {
      Incarnation receipt =
          client.replicateBundle(action.target(), bundle.saved().getBundle(), action.sources());
      // Its last audit may list the bundle as damaged.
      auditRequester.accept(receipt.getWorker());
      return CoordinatorCalls.tryCommit(
          coordinator, bundle.createHoldersRecord(List.of(receipt), List.of()));
    } catch (IOException e) {
      LOGGER
          .atInfo()
          .addKeyValue("bundle", bundle.getBundleId())
          .addKeyValue("worker", action.target().getWorker())
          .log("replication failed: {}", e.getMessage());
      return false;
    }
  }
}
