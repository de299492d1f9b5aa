package dev.freezeframe.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.WorkerContacts;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolationMonitorTest {
  /** Each character is a worker that sends to the replica. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the leader reaches nobody,          '',  abc, 3, true",
    "the leader reaches one of two,      a,   b,   2, true",
    "the leader reaches most,            abc, d,   4, false",
    "each replica reaches one,           a,   b,   1, false",
    "all workers are stalled,            '',  '',  3, false",
    "the workers wait for their fence,   ab,  ab,  3, false"
  })
  void transfersOnlyToAReplicaThatMoreWorkersReach(
      String situation,
      String leaderSenders,
      String followerSenders,
      int followerConnectedCount,
      boolean expected) {
    WorkerContacts follower =
        createContacts(followerSenders).setConnectedCount(followerConnectedCount).build();

    assertThat(IsolationMonitor.isBetterConnected(follower, createContacts(leaderSenders).build()))
        .as(situation)
        .isEqualTo(expected);
  }

  private static WorkerContacts.Builder createContacts(String senders) {
    return WorkerContacts.newBuilder()
        .addAllRecentSenders(senders.chars().mapToObj(Character::toString).toList());
  }
}
