package dev.freezeframe.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.CoordinatorList;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class KnownCoordinatorsTest {
  private final List<List<String>> changes = new ArrayList<>();
  private final KnownCoordinators known =
      new KnownCoordinators(
          createEndpoints("a", "b", "c"),
          endpoints -> changes.add(endpoints.stream().map(CoordinatorEndpoint::id).toList()));

  @Test
  void followerAddsReplicaAndLeaderRemovesOne() {
    announceMembers("a", "a", "b", "d");
    known.setLeader("a");
    assertThat(changes).containsExactly(List.of("a", "b", "c", "d"), List.of("a", "b", "d"));
  }

  @Test
  void formerLeaderOnOldDiskRemovesNothing() {
    known.setLeader("a");
    announceMembers("a", "a", "b", "d");
    known.recordDisconnect("a");
    announceMembers("a", "a", "b", "c");
    assertThat(known.findAddress("d")).isPresent();
  }

  private void announceMembers(String sender, String... ids) {
    CoordinatorList.Builder members = CoordinatorList.newBuilder();
    createEndpoints(ids).forEach(endpoint -> members.addCoordinators(endpoint.toMessage()));
    known.recordAnnouncement(sender, members.build());
  }

  private static List<CoordinatorEndpoint> createEndpoints(String... ids) {
    return Stream.of(ids).map(id -> new CoordinatorEndpoint(id, "localhost", 1, 2)).toList();
  }
}
