package dev.freezeframe.coordinator.membership;

import dev.freezeframe.protocol.WorkerAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Orders workers on a hash ring. A worker's peers are its successors on other machines, so replica
 * traffic is spread evenly over few connections, and anyone can tell where a lost worker's cut
 * backup is.
 */
public final class PeerRing {
  private static final Comparator<String> RING_ORDER =
      Comparator.comparingLong(PeerRing::computePosition).thenComparing(Comparator.naturalOrder());

  private final NavigableMap<String, WorkerAddress> ring = new TreeMap<>(RING_ORDER);

  public PeerRing(Collection<WorkerAddress> workers) {
    workers.forEach(address -> ring.put(address.getWorker(), address));
  }

  /** Returns up to {@code maxCount} peers of {@code worker}, which need not be on the ring. */
  public List<WorkerAddress> findPeers(WorkerAddress worker, int maxCount) {
    List<WorkerAddress> peers = new ArrayList<>();
    for (var arc :
        List.of(ring.tailMap(worker.getWorker(), false), ring.headMap(worker.getWorker(), false))) {
      for (WorkerAddress candidate : arc.values()) {
        if (peers.size() == maxCount) {
          return peers;
        }
        if (!candidate.getMachine().equals(worker.getMachine())) {
          peers.add(candidate);
        }
      }
    }
    return peers;
  }

  /** Fibonacci hashing, which scatters the consecutive hash codes of numbered worker IDs. */
  private static long computePosition(String worker) {
    return worker.hashCode() * 0x9E3779B97F4A7C15L;
  }
}
