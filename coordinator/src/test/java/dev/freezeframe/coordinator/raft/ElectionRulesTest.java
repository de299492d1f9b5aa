package dev.freezeframe.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.freezeframe.protocol.ReplicaStatus;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The decisions of {@link PeerStatusQuorum}, {@link VoteFilter} and {@link FastFailover}. */
final class ElectionRulesTest {
  private static final ReplicaStatus EMPTY = ReplicaStatus.getDefaultInstance();

  @ParameterizedTest
  @CsvSource({
    "a, '', true",
    "abc, b, false",
    "abc, bc, true",
    "abc, bx, false",
    "abcde, bc, false",
    "abcde, bce, true",
    "bcd, b, false",
    "bcd, bc, true"
  })
  void requiresAnswerFromEveryQuorum(String members, String answering, boolean expected) {
    ReplicaStatus status = createStatus(1, 1, members);
    var statusQuorum = new PeerStatusQuorum("a", status, createAnswers(answering, status));
    assertThat(statusQuorum.intersectsEveryQuorum()).isEqualTo(expected);
  }

  @Test
  void usesNewestConfigurationHeard() {
    ReplicaStatus old = createStatus(1, 5, "abc");
    var statusQuorum =
        new PeerStatusQuorum("a", old, Map.of("b", createStatus(2, 9, "abd"), "c", old));
    assertThat(statusQuorum.intersectsEveryQuorum()).isFalse();
    assertThat(statusQuorum.getUnansweredMembers()).containsExactly("d");
  }

  @Test
  void requiresBothHalvesOfJointConfiguration() {
    ReplicaStatus joint =
        createStatus(2, 9, "abd").toBuilder().addAllOldMembers(encodeMembers("abc")).build();
    assertThat(new PeerStatusQuorum("a", joint, createAnswers("bd", joint)).intersectsEveryQuorum())
        .isFalse();
    assertThat(
            new PeerStatusQuorum("a", joint, createAnswers("bcd", joint)).intersectsEveryQuorum())
        .isTrue();
  }

  @Test
  void emptyReplicasAreNeverAdmitted() {
    assertThat(new PeerStatusQuorum("a", EMPTY, createAnswers("bc", EMPTY)).intersectsEveryQuorum())
        .isFalse();
  }

  @Test
  void adoptsHighestTermAndPositionFromDifferentReplicas() {
    ReplicaStatus longLog = createStatus(2, 90, "abc").toBuilder().setTerm(7).build();
    var statusQuorum =
        new PeerStatusQuorum("a", EMPTY, Map.of("b", longLog, "c", createStatus(3, 40, "abc")));
    assertThat(statusQuorum.getHighestTerm()).isEqualTo(7);
    assertThat(LogPosition.of(statusQuorum.getMostAdvancedStatus()))
        .isEqualTo(new LogPosition(3, 40));
  }

  @Test
  void restrictsCandidatesUntilCaughtUp() {
    var filter = new VoteFilter(new LogPosition(3, 40));
    filter.recordOwnPosition(new LogPosition(3, 39));
    assertThat(filter.allowsCandidate(createVoteRequest(3, 39))).isFalse();
    assertThat(filter.allowsCandidate(createVoteRequest(2, 90))).isFalse();
    assertThat(filter.allowsCandidate(createVoteRequest(3, 40))).isTrue();
    filter.recordOwnPosition(new LogPosition(4, 38));
    assertThat(filter.isRestricting()).isFalse();
  }

  @Test
  void onlyMostAdvancedFollowerCampaignsEarly() {
    ReplicaStatus ahead = createStatus(1, 6, "abc");
    ReplicaStatus behind = createStatus(1, 5, "abc");
    assertThat(FastFailover.shouldCampaign("a", ahead, "c", Map.of("b", behind))).isTrue();
    assertThat(FastFailover.shouldCampaign("b", behind, "c", Map.of("a", ahead))).isFalse();
    assertThat(FastFailover.shouldCampaign("a", ahead, "c", Map.of("b", ahead))).isFalse();
    assertThat(FastFailover.shouldCampaign("b", ahead, "c", Map.of("a", ahead))).isTrue();
  }

  @Test
  void oneBrokenConnectionStartsNoElection() {
    ReplicaStatus status = createStatus(1, 5, "abc");
    ReplicaStatus connected = status.toBuilder().addConnectedReplicas("c").build();
    assertThat(FastFailover.shouldCampaign("b", status, "c", Map.of("a", connected))).isFalse();
    assertThat(FastFailover.shouldCampaign("b", status, "c", Map.of())).isFalse();
  }

  @Test
  void peerIdPreservesIpv6Endpoint() {
    var endpoint = new CoordinatorEndpoint("a", "fd00::1", 7400, 7401);
    PeerId parsed = PeerId.parsePeer(PeerIds.encodeEndpoint(endpoint).toString());
    assertThat(PeerIds.decodeEndpoint(parsed.toString())).isEqualTo(endpoint);
  }

  /** Each letter of {@code members} is one node ID. */
  private static ReplicaStatus createStatus(long term, long index, String members) {
    return ReplicaStatus.newBuilder()
        .setTerm(term)
        .setLastLogTerm(term)
        .setLastLogIndex(index)
        .addAllMembers(encodeMembers(members))
        .build();
  }

  private static List<String> encodeMembers(String members) {
    return members
        .chars()
        .mapToObj(
            id ->
                PeerIds.encodeEndpoint(
                        new CoordinatorEndpoint(Character.toString(id), "localhost", 1, 2))
                    .toString())
        .toList();
  }

  private static Map<String, ReplicaStatus> createAnswers(String members, ReplicaStatus status) {
    return members
        .chars()
        .mapToObj(Character::toString)
        .collect(Collectors.toMap(id -> id, _ -> status));
  }

  private static RequestVoteRequest createVoteRequest(long term, long index) {
    return RequestVoteRequest.newBuilder()
        .setLastLogTerm(term)
        .setLastLogIndex(index)
        .buildPartial();
  }
}
