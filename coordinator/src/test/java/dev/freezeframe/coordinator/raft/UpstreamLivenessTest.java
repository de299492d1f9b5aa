package dev.freezeframe.coordinator.raft;

import static dev.freezeframe.coordinator.raft.ReplicaGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.freezeframe.coordinator.raft.ReplicaGroup.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The situations of three liveness fixes that SOFAJRaft 1.4.1 lacks. */
final class UpstreamLivenessTest {
  @TempDir Path directory;

  /** Pull request 1279: a response from before a reconnect blocked all later responses. */
  @Test
  void commitsPipelinedEntriesAfterReconnects() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      var appendCount = new AtomicInteger();
      for (Member member : group.getMembers()) {
        member.transport.requestFilter =
            (_, request) -> {
              if (request instanceof AppendEntriesRequest append
                  && append.getEntriesCount() > 0
                  && appendCount.incrementAndGet() % 10 == 0) {
                member.transport.closeOutboundConnections();
              }
              return true;
            };
      }
      while (appendCount.get() < 40) {
        group.commitEntries(300);
      }
      group.awaitConvergence();
    }
  }

  /**
   * Pull request 1281: an exception while stepping down at a vote timeout leaked the node's lock.
   */
  @Test
  void candidateRetriesAtVoteTimeoutWithoutSteppingDown() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      Member candidate = group.getOthers(leader).getFirst();
      Set<Long> requestedTerms = ConcurrentHashMap.newKeySet();
      // A candidate that stepped down would need a pre-vote, which is dropped, for a second term.
      candidate.transport.requestFilter =
          (_, request) -> {
            if (request instanceof RequestVoteRequest vote && !vote.getPreVote()) {
              requestedTerms.add(vote.getTerm());
            }
            return requestedTerms.isEmpty();
          };
      group
          .getOthers(candidate)
          .forEach(member -> member.transport.requestFilter = (_, _) -> false);
      waitUntil(() -> requestedTerms.size() >= 2);

      candidate.transport.requestFilter = (_, _) -> true;
      group.commitEntries(1);
      assertThat(group.awaitLeader()).isSameAs(candidate);
    }
  }

  /** Pull request 1283: an idle leader missed a catch-up that preceded its wait for it. */
  @Test
  void idleLeaderAppendsEntriesUntilNewMemberIsAdded() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      Member removed = group.getOthers(leader).getFirst();
      removed.crash();
      Member replacement = group.addMember();
      replacement.start();
      // The replacement gets entries only after the leader has appended one by itself.
      var appended = new AtomicBoolean();
      leader.transport.requestFilter =
          (receiver, request) -> {
            boolean hasEntries =
                request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0;
            if (hasEntries && !receiver.equals(replacement.id)) {
              appended.set(true);
            }
            return !hasEntries || appended.get();
          };
      leader.replica.replaceMember(removed.id, replacement.endpoint);
      assertThat(leader.replica.getMembers()).contains(replacement.endpoint);
    }
  }
}
