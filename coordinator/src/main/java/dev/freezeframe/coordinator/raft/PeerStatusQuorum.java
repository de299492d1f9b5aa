package dev.freezeframe.coordinator.raft;

import dev.freezeframe.protocol.ReplicaStatus;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides, free of I/O, whether a starting replica has enough status replies to participate in
 * Raft.
 *
 * <p>A restored disk is indistinguishable from an ordinary restart, so the replica's own status
 * never counts as evidence of what it has voted for or acknowledged. Another member of each quorum
 * that it may have been in has to answer instead.
 *
 * @param answers the statuses of the other replicas that answered, by node ID
 */
record PeerStatusQuorum(String ownId, ReplicaStatus ownStatus, Map<String, ReplicaStatus> answers) {
  /** Returns the status with the highest log position, whose configuration is the newest known. */
  ReplicaStatus getMostAdvancedStatus() {
    return streamStatuses().max(Comparator.comparing(LogPosition::of)).orElseThrow();
  }

  long getHighestTerm() {
    return streamStatuses()
        .mapToLong(status -> Math.max(status.getTerm(), status.getLastLogTerm()))
        .max()
        .orElseThrow();
  }

  List<CoordinatorEndpoint> getMembers() {
    return PeerIds.decodeAllMembers(getMostAdvancedStatus());
  }

  /** Returns whether any replica has a log. Replicas that are all empty never form a cluster. */
  boolean isClusterInitialized() {
    return !getMembers().isEmpty();
  }

  List<String> getUnansweredMembers() {
    return getMembers().stream()
        .map(CoordinatorEndpoint::id)
        .filter(id -> !id.equals(ownId) && !answers.containsKey(id))
        .toList();
  }

  boolean intersectsEveryQuorum() {
    ReplicaStatus newest = getMostAdvancedStatus();
    return isClusterInitialized()
        && intersectsEveryQuorumOf(PeerIds.decodeNodeIds(newest.getMembersList()))
        && intersectsEveryQuorumOf(PeerIds.decodeNodeIds(newest.getOldMembersList()));
  }

  private boolean intersectsEveryQuorumOf(List<String> memberIds) {
    int quorumSize = memberIds.size() / 2 + 1;
    long unansweredCount = memberIds.stream().filter(id -> !answers.containsKey(id)).count();
    // A single replica has nobody to ask, and has to trust its disk.
    return unansweredCount < quorumSize || memberIds.equals(List.of(ownId));
  }

  private Stream<ReplicaStatus> streamStatuses() {
    return Stream.concat(Stream.of(ownStatus), answers.values().stream());
  }
}
