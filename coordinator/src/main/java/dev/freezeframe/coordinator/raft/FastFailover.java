package dev.freezeframe.coordinator.raft;

import dev.freezeframe.protocol.ReplicaStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides, free of I/O, whether a follower starts an election before its election timeout.
 *
 * <p>When a leader's process ends, the kernel closes its connections at once. {@link
 * HeartbeatMonitor} notices one that is stalled or cut off. Like a pre-vote, the decision needs a
 * quorum that has lost the leader, so one broken connection deposes nobody. Only the most advanced
 * member of that quorum campaigns, so the vote is not split.
 */
final class FastFailover {
  private FastFailover() {}

  /** Decides from the follower's own status and the other replicas' {@code answers}. */
  static boolean shouldCampaign(
      String ownId, ReplicaStatus ownStatus, String leaderId, Map<String, ReplicaStatus> answers) {
    List<String> memberIds = PeerIds.decodeNodeIds(ownStatus.getMembersList());
    if (answers.values().stream().anyMatch(status -> status.getTerm() > ownStatus.getTerm())) {
      return false;
    }
    Map<String, ReplicaStatus> voters = new HashMap<>(answers);
    voters.put(ownId, ownStatus);
    voters.keySet().retainAll(memberIds);
    voters.remove(leaderId);
    voters.values().removeIf(status -> status.getConnectedReplicasList().contains(leaderId));
    Comparator<Map.Entry<String, ReplicaStatus>> byPosition =
        Comparator.comparing(voter -> LogPosition.of(voter.getValue()));
    return voters.size() > memberIds.size() / 2
        && Collections.max(voters.entrySet(), byPosition.thenComparing(Map.Entry::getKey))
            .getKey()
            .equals(ownId);
  }
}
