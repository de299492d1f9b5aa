package dev.freezeframe.worker.channel;

import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.UnreachablePeers;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds the workers to which this one cannot connect. While there is one, it also connects to its
 * peers, to tell whether it is isolated itself. Confined to {@code thread}.
 */
final class PartitionDetector {
  static final Duration MIN_OUTAGE_DURATION = Duration.ofSeconds(5);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the lease requests of a worker that reads from thousands of others. */
  private static final int MAX_REPORTED_COUNT = 256;

  private final ControlThread thread;
  private final Consumer<WorkerAddress> prober;

  /** When each connection that is not open was created or closed. */
  private final Map<WorkerAddress, Long> outageStartNanos = new LinkedHashMap<>();

  /** When each of those first failed. One that is only slow to open has no entry. */
  private final Map<WorkerAddress, Long> failureNanos = new HashMap<>();

  private List<WorkerAddress> peers = List.of();
  private Consumer<UnreachablePeers> listener = _ -> {};
  private UnreachablePeers reported = UnreachablePeers.getDefaultInstance();
  private boolean isCheckScheduled;

  /** {@code prober} creates a connection to a worker, or keeps the existing one. */
  PartitionDetector(ControlThread thread, Consumer<WorkerAddress> prober) {
    this.thread = thread;
    this.prober = prober;
  }

  void setListener(Consumer<UnreachablePeers> newListener) {
    listener = newListener;
  }

  void setPeers(List<WorkerAddress> newPeers) {
    peers = newPeers;
  }

  void beginOutage(WorkerAddress worker) {
    outageStartNanos.putIfAbsent(worker, thread.getNanoTime());
    scheduleCheck();
  }

  /** The connection has closed, or an attempt to open it has failed. */
  void recordFailure(WorkerAddress worker) {
    failureNanos.putIfAbsent(worker, thread.getNanoTime());
    beginOutage(worker);
  }

  /** The connection has opened, or has been given up. */
  void endOutage(WorkerAddress worker) {
    outageStartNanos.remove(worker);
    failureNanos.remove(worker);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !outageStartNanos.isEmpty()) {
      isCheckScheduled = true;
      thread.schedule(CHECK_INTERVAL, this::checkOutages);
    }
  }

  private void checkOutages() {
    isCheckScheduled = false;
    UnreachablePeers current =
        UnreachablePeers.newBuilder()
            .addAllWorkers(selectOutages(this::isUnreachable))
            .addAllOpeningWorkers(
                selectOutages(
                    worker -> hasLasted(outageStartNanos, worker) && !isUnreachable(worker)))
            // A peer that has just been announced does not end the isolation until it has answered.
            .setIsolated(
                peers.stream().anyMatch(this::isUnreachable)
                    && peers.stream().allMatch(outageStartNanos::containsKey))
            .build();
    if (current.getWorkersCount() > 0) {
      peers.forEach(prober);
    }
    if (!current.equals(reported)) {
      reported = current;
      listener.accept(current);
    }
    scheduleCheck();
  }

  private List<WorkerAddress> selectOutages(Predicate<WorkerAddress> filter) {
    return outageStartNanos.keySet().stream().filter(filter).limit(MAX_REPORTED_COUNT).toList();
  }

  private boolean isUnreachable(WorkerAddress worker) {
    return hasLasted(failureNanos, worker);
  }

  private boolean hasLasted(Map<WorkerAddress, Long> startNanosByWorker, WorkerAddress worker) {
    Long startNanos = startNanosByWorker.get(worker);
    return startNanos != null && thread.getNanoTime() - startNanos >= MIN_OUTAGE_DURATION.toNanos();
  }
}
