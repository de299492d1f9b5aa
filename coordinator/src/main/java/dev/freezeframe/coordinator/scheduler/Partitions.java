package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The workers that cannot connect to each other although both have a session. A report counts only
 * once it has lasted for the fencing timeout, so that a worker which is dead, stalled or cut off
 * from the leader as well is fenced instead.
 */
final class Partitions {
  /** A worker that cannot connect to another. */
  record Link(WorkerId source, WorkerId target) {}

  private final long timeoutNanos;

  /** When each worker first reported each peer. */
  private final Map<WorkerId, Map<WorkerId, Long>> outageStartNanos = new LinkedHashMap<>();

  private final Map<WorkerId, Long> isolationStartNanos = new LinkedHashMap<>();

  Partitions(Duration fenceTimeout) {
    this.timeoutNanos = fenceTimeout.toNanos();
  }

  /** Replaces the worker's earlier report. Each of {@code peers} has a session. */
  void recordReport(WorkerId worker, List<WorkerId> peers, boolean isIsolated, long nowNanos) {
    Map<WorkerId, Long> previous = outageStartNanos.getOrDefault(worker, Map.of());
    if (peers.isEmpty()) {
      outageStartNanos.remove(worker);
    } else {
      Map<WorkerId, Long> current = new LinkedHashMap<>();
      peers.forEach(peer -> current.put(peer, previous.getOrDefault(peer, nowNanos)));
      outageStartNanos.put(worker, current);
    }
    if (isIsolated && !peers.isEmpty()) {
      isolationStartNanos.putIfAbsent(worker, nowNanos);
    } else {
      isolationStartNanos.remove(worker);
    }
  }

  /** Forgets the reports by and about a worker whose session has ended. */
  void removeWorker(WorkerId worker) {
    outageStartNanos.remove(worker);
    isolationStartNanos.remove(worker);
    outageStartNanos.values().forEach(peers -> peers.remove(worker));
  }

  boolean hasReports() {
    return !outageStartNanos.isEmpty();
  }

  boolean hasReport(WorkerId worker) {
    return !outageStartNanos.getOrDefault(worker, Map.of()).isEmpty();
  }

  Set<Link> findBrokenLinks(long nowNanos) {
    Set<Link> links = new LinkedHashSet<>();
    outageStartNanos.forEach(
        (worker, peers) ->
            findExpired(peers, nowNanos).forEach(peer -> links.add(new Link(worker, peer))));
    return links;
  }

  /** Returns the workers that can connect to none of their peers. */
  Set<WorkerId> findIsolatedWorkers(long nowNanos) {
    return findExpired(isolationStartNanos, nowNanos);
  }

  private Set<WorkerId> findExpired(Map<WorkerId, Long> startNanos, long nowNanos) {
    Set<WorkerId> expired = new LinkedHashSet<>();
    startNanos.forEach(
        (worker, start) -> {
          if (nowNanos - start >= timeoutNanos) {
            expired.add(worker);
          }
        });
    return expired;
  }
}
