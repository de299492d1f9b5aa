package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;

/**
 * Restricts a started replica to candidates, itself included, whose log reaches the highest
 * position that its {@link PeerStatusQuorum} found. Its disk may have lost entries that it once
 * acknowledged, and such a candidate has all of those that were committed. Thread-safe and free of
 * I/O.
 */
final class VoteFilter {
  private volatile LogPosition requiredPosition;

  VoteFilter(LogPosition requiredPosition) {
    this.requiredPosition = requiredPosition;
  }

  boolean allowsCandidate(RequestVoteRequest request) {
    return new LogPosition(request.getLastLogTerm(), request.getLastLogIndex())
        .isAtLeast(requiredPosition);
  }

  boolean isRestricting() {
    return !requiredPosition.equals(LogPosition.EMPTY);
  }

  /** Ends the restriction once the replica has caught up, since Raft's own rule then suffices. */
  void recordOwnPosition(LogPosition position) {
    if (position.isAtLeast(requiredPosition)) {
      removeRestriction();
    }
  }

  void removeRestriction() {
    requiredPosition = LogPosition.EMPTY;
  }
}
