package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the endpoints of one worker share. Its monitor is the lock of this package. */
final class WorkerContext {
  final PeerNetwork network;
  final LogStorage storage;
  final PagePool pagePool = new PagePool();
  final PrefetchBudget prefetchBudget = new PrefetchBudget(this);

  final PeerProbes probes = new PeerProbes(this);
  final HistoryUploads historyUploads = new HistoryUploads(this);

  /** The workers that usually take the second copy of a result. */
  List<WorkerAddress> peers = List.of();

  private final ControlThread timers;
  private final Map<WorkerAddress, Set<LogPuller>> pullersByWorker = new HashMap<>();
  private long leaseExpiryNanos;

  WorkerContext(ControlThread timers, PeerNetwork network, LogStorage storage) {
    this.timers = timers;
    this.network = network;
    this.storage = storage;
    this.leaseExpiryNanos = timers.getNanoTime();
  }

  long getNanoTime() {
    return timers.getNanoTime();
  }

  boolean hasLease() {
    return getNanoTime() - leaseExpiryNanos < 0;
  }

  void setLeaseExpiry(long expiryNanos) {
    leaseExpiryNanos = expiryNanos;
  }

  synchronized void runLocked(Runnable action) {
    action.run();
  }

  void scheduleLocked(Duration delay, Runnable action) {
    timers.schedule(delay, () -> runLocked(action));
  }

  void addPuller(WorkerAddress worker, LogPuller puller) {
    pullersByWorker.computeIfAbsent(worker, _ -> new LinkedHashSet<>()).add(puller);
  }

  void removePuller(WorkerAddress worker, LogPuller puller) {
    Set<LogPuller> pullers = pullersByWorker.get(worker);
    if (pullers != null && pullers.remove(puller) && pullers.isEmpty()) {
      pullersByWorker.remove(worker);
      releaseIfUnused(worker);
    }
  }

  void releaseIfUnused(WorkerAddress worker) {
    if (!pullersByWorker.containsKey(worker) && !historyUploads.isHolder(worker)) {
      network.releaseWorker(worker);
    }
  }

  List<LogPuller> getPullers(WorkerAddress worker) {
    return List.copyOf(pullersByWorker.getOrDefault(worker, Set.of()));
  }
}
