package dev.freezeframe.coordinator.raft;

import static dev.freezeframe.coordinator.raft.ReplicaGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import dev.freezeframe.coordinator.raft.ReplicaGroup.Member;
import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.ClusterTimeouts;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RaftReplicaTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void keepsEntriesAndSnapshotsAcrossRestartOfAllReplicas(int size) throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, size)) {
      group.commitEntries(1000);
      group.commitEntries(10);
      for (Member member : group.getMembers()) {
        member.crash();
      }
      for (Member member : group.getMembers()) {
        member.start();
      }
      group.commitEntries(1);
      group.awaitConvergence();
      assertThat(group.awaitLeader().state.getEntries()).hasSize(1021);
    }
  }

  @Test
  void replacementThatKnowsNoRunningMemberJoins() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member stopped = group.getOthers(group.awaitLeader()).getFirst();
      stopped.crash();
      Member replacement = group.addMember();
      replacement.start(
          new ReplicaOptions(
              replacement.id,
              new ClusterConfig(
                  "test", List.of(stopped.endpoint, replacement.endpoint), ClusterTimeouts.DEFAULT),
              replacement.getOptions().directory()),
          (_, _) -> true);

      group.awaitLeader().replica.replaceMember(stopped.id, replacement.endpoint);

      group.awaitConvergence();
    }
  }

  @Test
  void snapshotOfAJointConfigurationAnnouncesTheNewMembers() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member removed = group.getOthers(group.awaitLeader()).getFirst();
      Member replacement = group.addMember();
      List<Member> oldMembers = group.getOthers(replacement);
      for (Member member : oldMembers) {
        member.crash();
        member.wipeDisk();
        writeJointSnapshot(member, group.getOthers(removed), oldMembers);
      }
      replacement.start();
      for (Member member : oldMembers) {
        member.start();
      }

      waitUntil(() -> replacement.state.restoreCount.get() > 0);

      waitUntil(() -> replacement.state.getMemberIds().contains(replacement.id));
    }
  }

  /** Writes a snapshot from the joint stage of a change, and the entry that ends that stage. */
  private static void writeJointSnapshot(
      Member owner, List<Member> members, List<Member> oldMembers) throws IOException {
    SnapshotMeta.Builder metadata =
        SnapshotMeta.newBuilder().setLastIncludedIndex(100).setLastIncludedTerm(1);
    members.forEach(
        member -> metadata.addPeers(PeerIds.encodeEndpoint(member.endpoint).toString()));
    oldMembers.forEach(
        member -> metadata.addOldPeers(PeerIds.encodeEndpoint(member.endpoint).toString()));
    try (var storage = new ReplicaStorage(owner.getOptions(), _ -> {});
        SnapshotWriter writer = storage.getSnapshots().create()) {
      Files.createFile(Path.of(writer.getPath(), "state"));
      writer.addFile("state", LocalFileMeta.newBuilder().setChecksum("0").build());
      writer.saveMeta(metadata.build());
    }
    var entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(101, 1));
    entry.setPeers(
        members.stream().map(member -> PeerIds.encodeEndpoint(member.endpoint)).toList());
    entry.setChecksum(entry.checksum());
    try (var log = new SegmentedLog(owner.getOptions().directory().resolve("log"), 1 << 20)) {
      log.resetTo(101);
      log.appendEntries(List.of(entry));
    }
  }

  @Test
  void electsNewLeaderAfterCrash() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member oldLeader = group.awaitLeader();
      oldLeader.crash();
      group.commitEntries(1);
      oldLeader.start();
      group.awaitConvergence();
      waitUntil(
          () -> oldLeader.replica.getLeader().equals(Optional.of(group.awaitLeader().endpoint)));
    }
  }

  @Test
  void isolatedLeaderConfirmsAndCommitsNothing() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member oldLeader = group.awaitLeader();
      long oldTerm = oldLeader.state.leadingTerm.orElseThrow();
      oldLeader.transport.requestFilter = (_, _) -> false;
      oldLeader.replica.proposeEntry(oldTerm, "uncommitted".getBytes(UTF_8));
      assertThat(oldLeader.replica.confirmLeadership(oldTerm).join()).isFalse();

      group.commitEntries(1);
      oldLeader.transport.requestFilter = (_, _) -> true;
      for (Member member : group.getMembers()) {
        member.replica.proposeEntry(oldTerm, "stale".getBytes(UTF_8));
        assertThat(member.replica.confirmLeadership(oldTerm).join()).isFalse();
      }
      group.commitEntries(1);
      group.awaitConvergence();
    }
  }

  @Test
  void overloadedLeaderCommitsPrefixAndEndsTerm() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 1)) {
      Member leader = group.awaitLeader();
      long term = leader.state.leadingTerm.orElseThrow();
      List<String> proposed = IntStream.range(0, 20_000).mapToObj(i -> "entry-" + i).toList();
      // Holding the state machine's monitor stalls the apply thread.
      RecordingStateMachine stateMachine = leader.state;
      synchronized (stateMachine) {
        proposed.stream()
            .skip(10)
            .forEach(entry -> leader.replica.proposeEntry(term, entry.getBytes(UTF_8)));
      }
      waitUntil(() -> leader.state.leadingTerm.orElse(0) > term);
      List<String> applied = leader.state.getEntries();
      assertThat(applied).isEqualTo(proposed.subList(0, applied.size()));
    }
  }

  @Test
  void transfersLeadership() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      Member successor = group.getOthers(leader).getFirst();
      leader.replica.transferLeadership(successor.id);
      waitUntil(successor::isConfirmedLeader);
      assertThat(leader.isConfirmedLeader()).isFalse();
    }
  }

  @Test
  void failedTransferNeverStartsSameTermTwice() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      Member successor = group.getOthers(leader).getFirst();
      successor.crash();
      leader.replica.transferLeadership(successor.id);
      group.commitEntries(1);
      assertThat(leader.state.startedTerms).doesNotHaveDuplicates();
    }
  }

  @Test
  void replacesDeadReplicaFromSnapshot() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member dead = group.awaitLeader();
      dead.crash();
      // A leader sends a snapshot only once it has deleted the start of its log.
      waitUntil(
          () -> {
            group.commitEntries(600);
            return group.getOthers(dead).stream()
                .noneMatch(
                    member ->
                        Files.exists(
                            member
                                .getOptions()
                                .directory()
                                .resolve("log/00000000000000000001.log")));
          });
      Member replacement = group.addMember();
      replacement.start();
      Member leader = group.awaitLeader();
      leader.replica.replaceMember(dead.id, replacement.endpoint);
      leader.replica.replaceMember(dead.id, replacement.endpoint);
      group.awaitConvergence();
      assertThat(leader.state.getMemberIds()).contains(replacement.id).doesNotContain(dead.id);

      leader.crash();
      group.commitEntries(1);
      leader.start();
      group.awaitConvergence();
      assertThat(leader.state.getMemberIds()).contains(replacement.id).doesNotContain(dead.id);
      assertThat(replacement.state.restoreCount).hasPositiveValue();
      assertThat(leader.replica.getMembers())
          .hasSize(3)
          .contains(replacement.endpoint)
          .doesNotContain(dead.endpoint);
    }
  }

  @Test
  void replacementFailsIfTheNewReplicaStopsBeforeItHasTheLog() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      Member removed = group.getOthers(leader).getFirst();
      // The entries take several requests, but are too few for a snapshot to replace them.
      leader.replica.proposeEntry(leader.state.leadingTerm.orElseThrow(), new byte[600_000]);
      leader.replica.proposeEntry(leader.state.leadingTerm.orElseThrow(), new byte[1]);
      waitUntil(() -> leader.state.getEntries().size() == 12);
      Member replacement = group.addMember();
      replacement.start();
      var entriesWereSent = new AtomicBoolean();
      leader.transport.requestFilter =
          (receiver, request) ->
              !receiver.equals(replacement.id)
                  || !(request instanceof AppendEntriesRequest append)
                  || !(append.getEntriesCount() > 0
                      ? entriesWereSent.getAndSet(true)
                      : entriesWereSent.get());

      assertThatThrownBy(() -> leader.replica.replaceMember(removed.id, replacement.endpoint))
          .hasMessageContaining("did not complete");
      assertThat(leader.replica.getMembers()).contains(removed.endpoint);
    }
  }

  @Test
  void leaderThatCompletesItsOwnRemovalDoesNotCountItselfForReads() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 1)) {
      Member removed = group.awaitLeader();
      Member replacement = group.addMember();
      replacement.start();
      removed.transport.requestFilter = (_, request) -> !hasConfiguration(request, true);
      var change =
          new FutureTask<>(
              () -> {
                removed.replica.replaceMember(removed.id, replacement.endpoint);
                return true;
              });
      Thread.startVirtualThread(change);
      waitUntil(() -> removed.replica.getMembers().equals(List.of(replacement.endpoint)));
      removed.crash();
      waitUntil(change::isDone);

      removed.start(removed.getOptions(), (_, request) -> !hasConfiguration(request, false));
      waitUntil(() -> !removed.state.startedTerms.isEmpty());
      removed.transport.requestFilter = (_, _) -> false;

      assertThat(removed.replica.confirmLeadership(removed.state.startedTerms.element()).join())
          .isFalse();
    }
  }

  private static boolean hasConfiguration(Message request, boolean isJoint) {
    return request instanceof AppendEntriesRequest append
        && append.getEntriesList().stream()
            .anyMatch(
                entry ->
                    entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION
                        && (entry.getOldPeersCount() > 0) == isJoint);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaRejoinsAfterAllItsKnownPeersWereReplaced(boolean isDiskEmpty) throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member survivor = group.getMembers().getFirst();
      ReplicaOptions originalOptions = survivor.getOptions();
      survivor.backUpDisk();
      for (Member removed : group.getOthers(survivor)) {
        removed.crash();
        Member replacement = group.addMember();
        replacement.start();
        await()
            .atMost(Duration.ofSeconds(60))
            .ignoreException(IOException.class)
            .untilAsserted(
                () -> group.awaitLeader().replica.replaceMember(removed.id, replacement.endpoint));
        group.commitEntries(1);
        group.awaitConvergence();
      }
      survivor.crash();
      if (isDiskEmpty) {
        survivor.wipeDisk();
      } else {
        survivor.restoreDisk();
      }

      survivor.start(originalOptions, (_, _) -> true);

      group.awaitConvergence();
    }
  }

  @Test
  void overlappingReplacementsBothTakeEffect() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      List<Member> removed = group.getOthers(leader);
      Member first = group.addMember();
      Member second = group.addMember();
      var firstChange = startReplacement(leader, removed.getFirst(), first);
      var secondChange = startReplacement(leader, removed.getLast(), second);

      first.start();
      second.start();
      firstChange.get();
      secondChange.get();

      assertThat(leader.replica.getMembers())
          .containsExactlyInAnyOrder(leader.endpoint, first.endpoint, second.endpoint);
    }
  }

  @Test
  void replacementFollowsAChangeThatTheLeadersDiskLacks() throws Exception {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member leader = group.awaitLeader();
      List<Member> removed = group.getOthers(leader);
      Member first = group.addMember();
      Member second = group.addMember();
      first.start();
      second.start();
      leader.replica.replaceMember(removed.getFirst().id, first.endpoint);
      // The log reports only its first configuration, as it does while later ones await an fsync.
      assertThat(leader.replica)
          .extracting("context.storage.log.configurations", InstanceOfAssertFactories.MAP)
          .actual()
          .keySet()
          .removeIf(index -> !index.equals(1L));

      assertThat(leader.replica.replaceMember(removed.getLast().id, second.endpoint))
          .containsExactlyInAnyOrder(leader.endpoint, first.endpoint, second.endpoint);
    }
  }

  /** Returns once the call waits, for the replacement to start or for an earlier call. */
  private static FutureTask<?> startReplacement(Member leader, Member removed, Member replacement) {
    var change =
        new FutureTask<>(() -> leader.replica.replaceMember(removed.id, replacement.endpoint));
    Thread thread = Thread.ofPlatform().start(change);
    waitUntil(
        () ->
            thread.getState() == Thread.State.WAITING
                || thread.getState() == Thread.State.TIMED_WAITING);
    return change;
  }

  @Test
  void refusesAnAddressOtherThanTheReplacementsOwn() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 1)) {
      Member leader = group.awaitLeader();
      Member replacement = group.addMember();
      replacement.start();
      var alias =
          new CoordinatorEndpoint(
              replacement.id,
              "localhost",
              replacement.endpoint.nodePort(),
              replacement.endpoint.httpsPort());

      assertThatThrownBy(() -> leader.replica.replaceMember(leader.id, alias))
          .hasMessageContaining("was prepared with host " + replacement.endpoint.host());
      assertThat(leader.replica.getMembers()).containsExactly(leader.endpoint);
    }
  }

  @Test
  void newLeaderReportsTheMembersAlthoughNoChangeWasCommitted() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      assertThat(group.awaitLeader().state.getMemberIds())
          .containsExactlyInAnyOrder("coordinator-1", "coordinator-2", "coordinator-3");
    }
  }

  @Test
  void refusesInvalidReplacement() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 1)) {
      Member leader = group.awaitLeader();
      CoordinatorEndpoint other = group.addMember().endpoint;
      assertThatThrownBy(() -> leader.replica.replaceMember("unknown", other))
          .hasMessageContaining("'unknown' is not a member");
      assertThatThrownBy(() -> leader.replica.replaceMember(leader.id, leader.endpoint))
          .hasMessageContaining("already a member");
    }
  }
}
