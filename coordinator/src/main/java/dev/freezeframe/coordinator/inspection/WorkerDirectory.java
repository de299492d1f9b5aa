package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.membership.PeerRing;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Locates the workers that hold an attempt, its backup or its saved logs. Thread-safe. */
final class WorkerDirectory {
  /** Workers that have joined since a backup was made push its holder back on the ring. */
  private static final int BACKUP_CANDIDATE_COUNT = 2 * CutMethods.BACKUP_PEER_COUNT;

  private static final int MAX_CALLS_PER_WORKER = 3;

  private final ClusterView cluster;
  private @Nullable PeerRing ring;

  WorkerDirectory(ClusterView cluster) {
    this.cluster = cluster;
  }

  Optional<WorkerAddress> findAddress(Incarnation incarnation) {
    return Optional.ofNullable(cluster.workers().get(WorkerId.of(incarnation)))
        .map(WorkerDirectory::getAddress);
  }

  boolean isReachable(WorkerAddress worker) {
    return cluster.reachableWorkers().contains(WorkerId.of(worker));
  }

  /**
   * Returns whether to repeat a read from {@code worker} that has failed {@code failureCount}
   * times. A pooled connection can still break because of a partition that has just healed.
   */
  boolean shouldRetryRead(WorkerAddress worker, RpcException failure, int failureCount) {
    return failure.getCode() == RpcErrorCode.UNAVAILABLE
        && isReachable(worker)
        && failureCount < MAX_CALLS_PER_WORKER;
  }

  /** Returns whether the incarnation has been neither fenced nor replaced. */
  boolean isCurrent(Incarnation incarnation) {
    WorkerState worker = cluster.workers().get(WorkerId.of(incarnation));
    return worker != null
        && !worker.getFenced()
        && worker.getRegistration().getIncarnation().equals(incarnation);
  }

  List<WorkerAddress> listReachableWorkers() {
    return cluster.workers().values().stream()
        .map(WorkerDirectory::getAddress)
        .filter(this::isReachable)
        .toList();
  }

  synchronized List<WorkerAddress> findBackupCandidates(WorkerAddress owner) {
    if (ring == null) {
      ring =
          new PeerRing(
              cluster.workers().values().stream()
                  .filter(worker -> !worker.getFenced())
                  .map(WorkerDirectory::getAddress)
                  .toList());
    }
    return ring.findPeers(owner, BACKUP_CANDIDATE_COUNT);
  }

  private static WorkerAddress getAddress(WorkerState worker) {
    return worker.getRegistration().getAddress();
  }
}
