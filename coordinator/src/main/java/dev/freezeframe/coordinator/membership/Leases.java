package dev.freezeframe.coordinator.membership;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Renews workers' leases and fences those that stop renewing.
 *
 * <p>A worker counts its lease from when it sent the request. The leader counts from when it
 * received it, and grants it only after confirming its quorum, so any later leader, which counts
 * from its own start, also began after the request was sent.
 */
public final class Leases implements SessionListener, StateListener {
  private static final Duration CONFIRMATION_BATCH_DELAY = Duration.ofMillis(20);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final ClusterState cluster;
  private final Proposals proposals;
  private final Sessions sessions;
  private final ControlThread thread;
  private final Consumer<Consumer<Boolean>> quorum;
  private final BiConsumer<WorkerSession, LeaseRequest> grants;
  private final long fenceTimeoutNanos;
  private final long silenceTimeoutNanos;
  private final long startNanos;
  private final CoalescedAction confirmation;

  /** When each live worker's lease was last extended, oldest first. */
  private final SequencedMap<WorkerId, Long> renewalNanos = new LinkedHashMap<>();

  /** The same as {@link #renewalNanos}, except that isolation does not restart it. */
  private final Map<WorkerId, Long> contactNanos = new HashMap<>();

  /** When each worker that has a session last asked, oldest first. */
  private final SequencedMap<WorkerId, Long> requestNanos = new LinkedHashMap<>();

  /**
   * The workers that have lost a session with this leader while others could still be finding it.
   */
  private final Set<WorkerId> earlyDisconnections = new LinkedHashSet<>();

  /** An immutable copy of the keys of {@link #requestNanos}, until they change. */
  private @Nullable Set<WorkerId> cachedRequesters;

  private Map<WorkerSession, LeaseRequest> unconfirmedRequests = new LinkedHashMap<>();

  /**
   * Starts counting every live worker's lease from now.
   *
   * @param fenceTimeout the lease duration plus the watchdog's grace period and the drift margin
   */
  public Leases(
      ClusterState cluster,
      Proposals proposals,
      Sessions sessions,
      ControlThread thread,
      Duration fenceTimeout,
      Consumer<Consumer<Boolean>> quorum,
      BiConsumer<WorkerSession, LeaseRequest> grants) {
    this.cluster = cluster;
    this.proposals = proposals;
    this.sessions = sessions;
    this.thread = thread;
    this.quorum = quorum;
    this.grants = grants;
    this.fenceTimeoutNanos = fenceTimeout.toNanos();
    this.silenceTimeoutNanos = fenceTimeoutNanos / 3;
    this.startNanos = thread.getNanoTime();
    this.confirmation =
        new CoalescedAction(thread, CONFIRMATION_BATCH_DELAY, this::confirmRequests);
    cluster.getWorkers().keySet().forEach(this::onWorkerChanged);
    thread.schedule(CHECK_INTERVAL, this::fenceExpiredWorkers);
  }

  @Override
  public void onWorkerChanged(WorkerId worker) {
    if (cluster.isLive(cluster.getRegistration(worker).getIncarnation())) {
      recordContact(worker);
    } else {
      renewalNanos.remove(worker);
      contactNanos.remove(worker);
    }
  }

  @Override
  public void onJoinDeferred(WorkerId worker) {
    var _ = fenceIfExpired(worker);
  }

  /**
   * Fences {@code worker} if its lease has run out, even if no other worker is reachable, because a
   * successor waits for its ID. The result completes when that is committed.
   */
  public CompletableFuture<Boolean> fenceIfExpired(WorkerId worker) {
    Long lastContactNanos = contactNanos.get(worker);
    return lastContactNanos != null && thread.getNanoTime() - lastContactNanos > fenceTimeoutNanos
        ? fenceWorker(worker).thenApply(_ -> true)
        : CompletableFuture.completedFuture(false);
  }

  @Override
  public void onLeaseRequested(WorkerSession session, LeaseRequest request) {
    restartCountdownsIfIsolated();
    recordContact(session.getWorker());
    if (requestNanos.putLast(session.getWorker(), thread.getNanoTime()) == null) {
      cachedRequesters = null;
    }
    unconfirmedRequests.put(session, request);
    confirmation.request();
  }

  @Override
  public void onSessionEnded(WorkerSession session) {
    requestNanos.remove(session.getWorker());
    cachedRequesters = null;
    if (mayBeReconnecting(session.getWorker())) {
      earlyDisconnections.add(session.getWorker());
    }
  }

  /** Returns whether the worker has a session and has asked for a renewal recently. */
  public boolean isReachable(WorkerId worker) {
    Long lastRequestNanos = requestNanos.get(worker);
    return lastRequestNanos != null
        && thread.getNanoTime() - lastRequestNanos < silenceTimeoutNanos;
  }

  /** A worker that has yet to find this leader counts, since it may have failed earlier. */
  public boolean isSilent(WorkerId worker) {
    return !isReachable(worker);
  }

  /** Returns whether the worker is silent, but has not had time to find this leader. */
  public boolean mayBeReconnecting(WorkerId worker) {
    return isSilent(worker) && thread.getNanoTime() - startNanos < silenceTimeoutNanos;
  }

  /** Returns whether the worker is silent for another reason than that this leader is new. */
  public boolean hasStoppedAnswering(WorkerId worker) {
    return isSilent(worker) && (!mayBeReconnecting(worker) || earlyDisconnections.contains(worker));
  }

  /** Returns whether every worker that has not been fenced has asked for a renewal since then. */
  public boolean haveAllRenewedSince(long nanos) {
    return renewalNanos.isEmpty() || renewalNanos.firstEntry().getValue() - nanos >= 0;
  }

  public Set<WorkerId> getReachableWorkers() {
    if (!requestNanos.isEmpty() && isSilent(requestNanos.firstEntry().getKey())) {
      return requestNanos.keySet().stream()
          .filter(this::isReachable)
          .collect(Collectors.toCollection(LinkedHashSet::new));
    }
    if (cachedRequesters == null) {
      cachedRequesters = Collections.unmodifiableSet(new LinkedHashSet<>(requestNanos.keySet()));
    }
    return cachedRequesters;
  }

  private void confirmRequests() {
    Map<WorkerSession, LeaseRequest> requests = unconfirmedRequests;
    unconfirmedRequests = new LinkedHashMap<>();
    quorum.accept(
        confirmed -> {
          if (confirmed) {
            thread.execute(() -> requests.forEach(grants));
          }
        });
  }

  private void fenceExpiredWorkers() {
    restartCountdownsIfIsolated();
    while (!renewalNanos.isEmpty()
        && thread.getNanoTime() - renewalNanos.firstEntry().getValue() > fenceTimeoutNanos) {
      var _ = fenceWorker(renewalNanos.firstEntry().getKey());
    }
    thread.schedule(CHECK_INTERVAL, this::fenceExpiredWorkers);
  }

  private CompletableFuture<Long> fenceWorker(WorkerId worker) {
    renewalNanos.remove(worker);
    contactNanos.remove(worker);
    // Ending the session first withdraws any grant that is still being confirmed.
    sessions.offerSession(worker);
    return proposals.commitRecord(
        LogRecord.newBuilder()
            .setWorkerFenced(cluster.getRegistration(worker).getIncarnation())
            .build());
  }

  private void recordContact(WorkerId worker) {
    renewalNanos.putLast(worker, thread.getNanoTime());
    contactNanos.put(worker, thread.getNanoTime());
  }

  /**
   * If no worker has sent a frame, the leader itself was stalled or is partitioned. Fencing would
   * discard all running work with nowhere to rerun it.
   */
  private void restartCountdownsIfIsolated() {
    if (requestNanos.isEmpty() || !isReachable(requestNanos.lastEntry().getKey())) {
      long nowNanos = thread.getNanoTime();
      renewalNanos.replaceAll((_, _) -> nowNanos);
    }
  }
}
