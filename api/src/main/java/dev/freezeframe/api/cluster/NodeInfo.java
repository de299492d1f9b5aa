package dev.freezeframe.api.cluster;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator replica or a worker.
 *
 * @param pid null for a replica that did not answer
 * @param version null for a replica that did not answer
 * @param slots null for a replica
 * @param detail explains the state, such as what a starting replica is waiting for
 */
public record NodeInfo(
    String id,
    Role role,
    State state,
    boolean leader,
    String machine,
    @Nullable Long pid,
    @Nullable String version,
    String address,
    @Nullable Integer slots,
    Map<String, String> labels,
    @Nullable String detail) {
  public NodeInfo withDetail(String detail) {
    return new NodeInfo(
        id, role, state, leader, machine, pid, version, address, slots, labels, detail);
  }

  /** The kind of a node. */
  public enum Role {
    COORDINATOR,
    WORKER
  }

  /** The state of a node, as the leader sees it. */
  public enum State {
    READY,
    /** A replica that does not take part in Raft yet. */
    STARTING,
    /** A reachable worker that gets no new tasks or replicas. */
    DRAINING,
    UNREACHABLE,
    /** A worker whose lease has run out, so none of its tasks executes. */
    FENCED
  }
}
