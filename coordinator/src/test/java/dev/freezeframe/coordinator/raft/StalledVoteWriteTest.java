package dev.freezeframe.coordinator.raft;

import static dev.freezeframe.coordinator.raft.ReplicaGroup.waitUntil;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.entity.PeerId;
import dev.freezeframe.coordinator.raft.ReplicaGroup.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StalledVoteWriteTest {
  @TempDir Path directory;

  /** SOFAJRaft writes the new term before it stops the heartbeats of a leader that steps down. */
  @Test
  void leaderWhoseVoteWriteIsBlockedLosesItsFollowers() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      List<Member> followers = group.getOthers(leader);
      Node node =
          NodeManager.getInstance().get("freezeframe", PeerIds.encodeEndpoint(leader.endpoint));
      var storage = (ReplicaStorage) node.getOptions().getServiceFactory();
      var writeGate = new CompletableFuture<String>();
      // The write blocks while it formats this candidate.
      var candidate =
          new PeerId() {
            @Override
            public String toString() {
              return writeGate.join();
            }
          };
      Thread writer = Thread.ofPlatform().start(() -> storage.getVotes().setVotedFor(candidate));
      try {
        waitUntil(() -> followers.stream().anyMatch(Member::isConfirmedLeader));
      } finally {
        writeGate.complete(PeerId.emptyPeer().toString());
        writer.join();
      }
    }
  }
}
