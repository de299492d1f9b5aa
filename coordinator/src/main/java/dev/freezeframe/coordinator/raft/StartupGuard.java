package dev.freezeframe.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.freezeframe.protocol.ReplicaStatus;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a {@link PeerStatusQuorum} until it admits the replica, or an operator overrides it. */
final class StartupGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartupGuard.class);
  private static final long QUERY_TIMEOUT_MS = 1000;
  private static final long RETRY_INTERVAL_MS = 50;
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

  /**
   * How long every member's answer is required. A member that does not answer may be a leader or a
   * candidate that has counted this replica toward a quorum which is still incomplete. By the end
   * of this period it has completed that quorum, which the answers then intersect, or given up.
   */
  private static final Duration UNANIMITY_PERIOD = Duration.ofSeconds(2);

  private final ReplicaOptions options;
  private final ReplicaRpcClient client;
  private final CountDownLatch cancellation = new CountDownLatch(1);

  /** The replicas that have contacted this one, which may have joined since it was configured. */
  private final Map<String, CoordinatorEndpoint> senders = new ConcurrentHashMap<>();

  private volatile boolean overridden;
  private volatile PeerStatusQuorum statusQuorum;

  StartupGuard(ReplicaOptions options, ReplicaRpcClient client, ReplicaStatus ownStatus) {
    this.options = options;
    this.client = client;
    statusQuorum = new PeerStatusQuorum(options.id(), ownStatus, Map.of());
  }

  /** Returns the status quorum that admits the replica, or nothing after {@link #cancelWait}. */
  Optional<PeerStatusQuorum> awaitAdmission() throws InterruptedException {
    long startNanos = System.nanoTime();
    Duration nextLogTime = UNANIMITY_PERIOD;
    do {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      queryPeerStatuses();
      if (isAdmitted(elapsed)) {
        return Optional.of(statusQuorum);
      }
      if (elapsed.compareTo(nextLogTime) >= 0) {
        LOGGER.atWarn().addKeyValue("reason", describeWait()).log("not taking part in Raft yet");
        nextLogTime = elapsed.plus(LOG_INTERVAL);
      }
    } while (!cancellation.await(RETRY_INTERVAL_MS, MILLISECONDS));
    return Optional.empty();
  }

  /** Returns the members according to the most advanced replica that has answered. */
  List<CoordinatorEndpoint> getMembers() {
    return statusQuorum.getMembers();
  }

  String describeWait() {
    PeerStatusQuorum current = statusQuorum;
    if (!current.isClusterInitialized()) {
      return "%s has no log, and neither has any replica that answers; only `freezeframe init` creates a cluster"
          .formatted(options.id());
    }
    if (current.intersectsEveryQuorum()) {
      return options.id() + " is starting";
    }
    return ("%s waits for %s to confirm that its disk is current; if it certainly is, run"
            + " `freezeframe replica force-start %s`")
        .formatted(options.id(), String.join(", ", current.getUnansweredMembers()), options.id());
  }

  /** Includes the sender of a Raft request in later queries. */
  void recordSender(String peerId) {
    CoordinatorEndpoint sender = PeerIds.decodeEndpoint(peerId);
    senders.put(sender.id(), sender);
  }

  /** Admits the replica on the answers that it can get. */
  void overrideWait() {
    overridden = true;
  }

  void cancelWait() {
    cancellation.countDown();
  }

  private void queryPeerStatuses() {
    List<CoordinatorEndpoint> replicas = new ArrayList<>(options.cluster().coordinators());
    replicas.addAll(statusQuorum.getMembers());
    replicas.addAll(senders.values());
    statusQuorum =
        new PeerStatusQuorum(
            options.id(),
            statusQuorum.ownStatus(),
            client.queryStatuses(replicas, QUERY_TIMEOUT_MS));
  }

  private boolean isAdmitted(Duration elapsed) {
    if (overridden) {
      return statusQuorum.isClusterInitialized();
    }
    return statusQuorum.intersectsEveryQuorum()
        && (statusQuorum.getUnansweredMembers().isEmpty()
            || elapsed.compareTo(UNANIMITY_PERIOD) >= 0);
  }
}
