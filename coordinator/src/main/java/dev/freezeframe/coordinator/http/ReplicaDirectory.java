package dev.freezeframe.coordinator.http;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the HTTP API needs to know about the coordinator replicas. Thread-safe. */
public interface ReplicaDirectory {
  /**
   * Returns whether this replica believes that it leads, and has applied all earlier terms. Does
   * not block.
   */
  boolean isLeader();

  /** Returns whether this process has applied any committed entry. Does not block. */
  boolean hasAppliedLog();

  /**
   * Returns the user that the token belongs to in the state of a leader that a quorum has
   * confirmed.
   *
   * @throws IOException if no such leader answers promptly
   */
  Optional<User> fetchConfirmedUser(String tokenHash) throws IOException, InterruptedException;

  /**
   * Returns the users by name, from the most advanced log among the replicas that answer. Returns
   * nothing if none of them has a log, because even the initial token may then have been revoked.
   */
  Optional<Map<String, User>> fetchStoredUsers() throws IOException;

  /** Returns when this replica may have become the leader, and after {@code timeout} at most. */
  void waitForLeadership(Duration timeout) throws InterruptedException;

  /** Returns the base URL of the replica that this one believes to lead. Does not block. */
  Optional<URI> findLeaderUri();

  default boolean isFollowingLeader() {
    return !isLeader() && findLeaderUri().isPresent();
  }

  /** Returns what this replica is waiting for, while it does not take part in Raft. */
  Optional<String> describeStartupWait();

  /** Asks every replica for its state, waiting only briefly for each. */
  List<NodeInfo> listReplicas() throws IOException, InterruptedException;

  void transferLeadership(String replicaId) throws IOException;
}
