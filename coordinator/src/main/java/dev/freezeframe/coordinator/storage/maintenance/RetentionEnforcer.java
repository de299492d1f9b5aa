package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunViews;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunDeleted;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.transport.config.RetentionConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the finished runs and removes the fenced workers that {@link RetentionPlanner} selects.
 */
final class RetentionEnforcer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionEnforcer.class);

  /** A finished run grows only if a restart begins another epoch. */
  private record Estimate(long epoch, long heapBytes) {}

  private final CoordinatorService coordinator;
  private final RetentionPlanner planner;
  private final Map<String, Estimate> estimates = new HashMap<>();

  RetentionEnforcer(CoordinatorService coordinator, RetentionConfig config) {
    this.coordinator = coordinator;
    this.planner = new RetentionPlanner(config);
  }

  void enforceRetention(ClusterView cluster) throws InterruptedException {
    for (String run :
        planner.selectExpiredRuns(
            cluster.runs(),
            estimateHeapBytes(cluster),
            System.currentTimeMillis(),
            System.nanoTime())) {
      deleteRun(run);
    }
    List<Incarnation> expiredWorkers =
        planner.selectExpiredWorkers(cluster.workers().values(), System.nanoTime());
    if (!expiredWorkers.isEmpty()) {
      Set<String> holders = listHolders();
      for (Incarnation worker : expiredWorkers) {
        // Repair keeps a fenced holder recorded for as long as its copy may be needed.
        if (!holders.contains(worker.getWorker())) {
          removeWorker(worker);
        }
      }
    }
  }

  private Map<String, Long> estimateHeapBytes(ClusterView cluster) throws InterruptedException {
    Map<String, Long> heapBytes = new HashMap<>();
    for (RunHeader run : cluster.runs().stream().filter(RunStates::isFinished).toList()) {
      Estimate estimate = estimates.get(run.getId());
      if (estimate == null || estimate.epoch() != run.getEpoch()) {
        estimate =
            new Estimate(
                run.getEpoch(),
                RunViews.readRuns(coordinator, List.of(run)).stream()
                    .mapToLong(RunView::estimateHeapBytes)
                    .sum());
        estimates.put(run.getId(), estimate);
      }
      heapBytes.put(run.getId(), estimate.heapBytes());
    }
    estimates.keySet().retainAll(heapBytes.keySet());
    return heapBytes;
  }

  private Set<String> listHolders() throws InterruptedException {
    return RunViews.readRuns(coordinator, Futures.await(coordinator.getCluster()).runs()).stream()
        .flatMap(run -> BundleReference.listBundles(run, _ -> true).stream())
        .flatMap(bundle -> bundle.saved().getHoldersList().stream())
        .map(Incarnation::getWorker)
        .collect(Collectors.toSet());
  }

  private void deleteRun(String run) throws InterruptedException {
    if (CoordinatorCalls.tryCommit(
        coordinator,
        LogRecord.newBuilder()
            .setRun(run)
            .setRunDeleted(RunDeleted.getDefaultInstance())
            .build())) {
      LOGGER.atInfo().addKeyValue("run", run).log("deleted a run that is past its retention");
    }
  }

  private void removeWorker(Incarnation worker) throws InterruptedException {
    if (CoordinatorCalls.tryCommit(
        coordinator, LogRecord.newBuilder().setWorkerRemoved(worker).build())) {

      LOGGER
          .atInfo()
          .addKeyValue("worker", worker.getWorker())
          .log("removed a fenced worker that is past its retention");
    }
  }
}
