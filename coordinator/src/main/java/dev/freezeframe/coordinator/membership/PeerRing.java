package dev.freezeframe.coordinator.membership;

import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Orders workers on a hash ring. A worker's peers are its successors on other machines, so replica
 * traffic is spread evenly over few connections, and anyone can tell where a lost worker's cut
 * backup is.
 */
public final class PeerRing {
  private record Member(long position, WorkerAddress address) {
    Member(WorkerAddress address) {
      this(computePosition(WorkerId.of(address)), address);
    }
  }

  private static final Comparator<Member> RING_ORDER =
      Comparator.comparingLong(Member::position)
          .thenComparing(member -> member.address().getWorker());

  private final List<Member> ring;

  public PeerRing(Collection<WorkerAddress> workers) {
    ring = workers.stream().map(Member::new).sorted(RING_ORDER).toList();
  }

  /**
   * Returns up to {@code maxCount} peers of {@code worker}, which need not be on the ring. Distinct
   * machines come first, so that the loss of one does not isolate the worker.
   */
  public List<WorkerAddress> findPeers(WorkerAddress worker, int maxCount) {
    // The index after the worker's own, or else its insertion point.
    int firstIndex = Math.abs(Collections.binarySearch(ring, new Member(worker), RING_ORDER) + 1);
    List<WorkerAddress> peers = new ArrayList<>();
    List<WorkerAddress> furtherPeers = new ArrayList<>();
    Set<String> machines = new HashSet<>();
    for (int offset = 0; offset < ring.size() && peers.size() < maxCount; offset++) {
      WorkerAddress candidate = ring.get((firstIndex + offset) % ring.size()).address();
      if (!candidate.getMachine().equals(worker.getMachine())
          && !candidate.getWorker().equals(worker.getWorker())) {
        (machines.add(candidate.getMachine()) ? peers : furtherPeers).add(candidate);
      }
    }
    furtherPeers.stream().limit(maxCount - peers.size()).forEach(peers::add);
    return peers;
  }

  /** Fibonacci hashing, which scatters the consecutive hash codes of numbered worker IDs. */
  private static long computePosition(WorkerId worker) {
    return worker.value().hashCode() * 0x9E3779B97F4A7C15L;
  }
}
