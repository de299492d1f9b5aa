package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.epoch.FreezeTracker;
import dev.freezeframe.coordinator.membership.Sessions;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Lets a leaving worker exit once its parts of cuts have a copy on a machine that stays. */
final class Departures {
  /** Within this time a worker finds out that the peer with its copy is leaving too. */
  private static final Duration TOPOLOGY_DELAY = Duration.ofSeconds(1);

  private final ClusterState cluster;
  private final Sessions sessions;
  private final FreezeTracker freezes;
  private final ControlThread thread;
  private final Map<WorkerId, Long> firstRequestNanosByWorker = new HashMap<>();

  Departures(ClusterState cluster, Sessions sessions, FreezeTracker freezes, ControlThread thread) {
    this.cluster = cluster;
    this.sessions = sessions;
    this.freezes = freezes;
    this.thread = thread;
  }

  /** Each pass of repair calls this with the leaving workers that hold no last copy of a bundle. */
  void releaseWorkers(List<Incarnation> workers) {
    firstRequestNanosByWorker.keySet().retainAll(workers.stream().map(WorkerId::of).toList());
    for (Incarnation incarnation : workers) {
      WorkerId worker = WorkerId.of(incarnation);
      if (!awaitsCopy(worker) || !hasRemainingPeer(worker)) {
        sessions.releaseWorker(incarnation);
      }
    }
  }

  private boolean awaitsCopy(WorkerId worker) {
    long nowNanos = thread.getNanoTime();
    long firstNanos = firstRequestNanosByWorker.computeIfAbsent(worker, _ -> nowNanos);
    return freezes.hasPendingCopy(worker)
        || (freezes.hasFrozenChannels(worker) && nowNanos - firstNanos < TOPOLOGY_DELAY.toNanos());
  }

  private boolean hasRemainingPeer(WorkerId worker) {
    MachineId machine = getMachine(worker);
    return cluster.getWorkers().keySet().stream()
        .filter(peer -> !cluster.isDrained(peer) && !getMachine(peer).equals(machine))
        .anyMatch(
            peer ->
                sessions.findEstablished(peer).filter(session -> !session.isLeaving()).isPresent());
  }

  private MachineId getMachine(WorkerId worker) {
    return MachineId.of(cluster.getRegistration(worker).getAddress());
  }
}
