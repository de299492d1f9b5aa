package dev.freezeframe.coordinator.raft;

import static dev.freezeframe.coordinator.raft.ReplicaGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.freezeframe.coordinator.raft.ReplicaGroup.Member;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class StartupGuardTest {
  /** Long enough for an unguarded replica to reach its election timeout and win. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofMillis(1300);

  @TempDir Path directory;

  enum DiskFault {
    WIPED,
    RESTORED
  }

  /** Only {@code holder} still has 100 entries that it committed together with {@code faulty}. */
  private record Roles(Member holder, Member faulty, Member lagging) {}

  @ParameterizedTest
  @EnumSource
  void keepsCommittedEntriesByWaitingForOnlyHolder(DiskFault fault) throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Roles roles = loseAcknowledgedEntries(group, fault);
      await().during(OBSERVATION_PERIOD).until(() -> group.findLeader().isEmpty());
      waitUntil(
          () ->
              roles
                  .faulty()
                  .replica
                  .describeStartupWait()
                  .orElseThrow()
                  .contains("waits for " + roles.holder().id + " to"));

      roles.holder().start();
      group.awaitConvergence();
      assertThat(roles.faulty().state.getEntries()).hasSize(110);
      waitUntil(() -> roles.faulty().replica.describeStartupWait().isEmpty());
    }
  }

  @ParameterizedTest
  @EnumSource
  void losesCommittedEntriesWithoutGuard(DiskFault fault) throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      loseAcknowledgedEntries(group, fault).faulty().replica.overrideStartupWait();
      assertThat(group.awaitLeader().state.getEntries()).hasSize(10);
    }
  }

  @Test
  void refusesLaggingCandidateAfterHolderHasAnswered() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Roles roles = loseAcknowledgedEntries(group, DiskFault.RESTORED);
      roles.holder().start();
      roles.holder().transport.requestFilter = (_, _) -> false;
      waitUntil(
          () ->
              roles.faulty().replica.describeStartupWait().orElseThrow().contains("not caught up"));
      await().during(OBSERVATION_PERIOD).until(() -> group.findLeader().isEmpty());

      roles.holder().transport.requestFilter = (_, _) -> true;
      assertThat(group.awaitLeader().state.getEntries()).hasSize(110);
    }
  }

  @Test
  void emptyReplicaNeverCreatesCluster() throws IOException {
    try (var group = new ReplicaGroup(directory, 1)) {
      Member member = group.getMembers().getFirst();
      member.start();
      member.replica.overrideStartupWait();
      await().during(OBSERVATION_PERIOD).until(() -> group.findLeader().isEmpty());
      assertThat(member.replica.describeStartupWait().orElseThrow()).contains("has no log");
    }
  }

  /** SOFAJRaft holds the lock while it waits for a stalled disk. */
  @Test
  void admitsFollowerWhileLeaderHoldsItsNodeLock() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      Member follower = group.getOthers(leader).getFirst();
      follower.crash();
      Field lockField = NodeImpl.class.getDeclaredField("writeLock");
      lockField.setAccessible(true);
      var nodeLock = (Lock) lockField.get(getNode(leader));
      nodeLock.lock();
      try {
        follower.start();

        waitUntil(() -> follower.replica.describeStartupWait().isEmpty());
      } finally {
        nodeLock.unlock();
      }
    }
  }

  @Test
  void leaderReportsSentEntriesThatItsDiskLacks() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      Member follower = group.getOthers(leader).getFirst();
      LogPosition stored = leader.replica.readLastPosition();
      AppendEntriesRequest append =
          AppendEntriesRequest.newBuilder()
              .setGroupId(getNode(leader).getGroupId())
              .setServerId(getNode(leader).getServerId().toString())
              .setPeerId(getNode(follower).getServerId().toString())
              .setTerm(stored.term())
              .setPrevLogTerm(stored.term())
              .setPrevLogIndex(stored.index())
              .setCommittedIndex(stored.index())
              .addEntries(
                  EntryMeta.newBuilder().setTerm(stored.term()).setType(EntryType.ENTRY_TYPE_NO_OP))
              .build();
      leader.transport.requestFilter = (_, request) -> !request.equals(append);

      var _ = getClient(leader).sendRequest(follower.endpoint, append, 1000);

      assertThat(getClient(follower).queryStatuses(List.of(leader.endpoint), 30_000).values())
          .map(LogPosition::of)
          .containsExactly(new LogPosition(stored.term(), stored.index() + 1));
    }
  }

  @Test
  void leaderWhoseLogReadIsBlockedLosesItsFollowers() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      List<Member> followers = group.getOthers(leader);
      var storage = (ReplicaStorage) getNode(leader).getOptions().getServiceFactory();
      LogStorage logStorage = storage.createLogStorage("", RaftNodeOptions.createRaftOptions());
      Field logField = ReplicaStorage.class.getDeclaredField("log");
      logField.setAccessible(true);
      var leaderState = leader.state;
      // An entry that is not applied stays in memory, so the heartbeats after it read no log.
      synchronized (leaderState) {
        leader.replica.proposeEntry(leaderState.leadingTerm.orElseThrow(), new byte[] {'x'});
        waitUntil(
            () -> followers.stream().allMatch(member -> member.state.getEntries().contains("x")));
        synchronized (logField.get(storage)) {
          Thread.ofPlatform().daemon().start(() -> logStorage.getEntry(1));

          waitUntil(() -> followers.stream().anyMatch(Member::isConfirmedLeader));
        }
      }
    }
  }

  private static NodeImpl getNode(Member member) {
    return (NodeImpl)
        NodeManager.getInstance().get("freezeframe", PeerIds.encodeEndpoint(member.endpoint));
  }

  private static ReplicaRpcClient getClient(Member member) {
    return ((RaftNodeOptions) getNode(member).getOptions()).getClient();
  }

  private static Roles loseAcknowledgedEntries(ReplicaGroup group, DiskFault fault)
      throws IOException {
    Member holder = group.awaitLeader();
    Member faulty = group.getOthers(holder).getFirst();
    Member lagging = group.getOthers(holder).getLast();
    faulty.backUpDisk();
    holder.transport.requestFilter = (receiver, _) -> !receiver.equals(lagging.id);
    faulty.transport.requestFilter = holder.transport.requestFilter;
    group.commitEntries(100);
    faulty.crash();
    holder.crash();
    switch (fault) {
      case WIPED -> faulty.wipeDisk();
      case RESTORED -> faulty.restoreDisk();
    }
    faulty.start();
    return new Roles(holder, faulty, lagging);
  }
}
