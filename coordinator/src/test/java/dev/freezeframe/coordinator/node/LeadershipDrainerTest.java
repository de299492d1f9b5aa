package dev.freezeframe.coordinator.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ReplicaDirectory;
import dev.freezeframe.protocol.MachineId;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class LeadershipDrainerTest {
  @Test
  @Timeout(120)
  void transferThatHasFailedIsFollowedByOneToAnotherReplica() throws Exception {
    var machine = new MachineId("drained");
    var cluster = new ClusterView(Map.of(), Set.of(), Set.of(machine), List.of());
    List<NodeInfo> followers = List.of(createReplica("stalled"), createReplica("healthy"));
    BlockingQueue<Object> successors = new LinkedBlockingQueue<>();
    ReplicaDirectory replicas =
        createFake(
            ReplicaDirectory.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "isLeader" -> true;
                  case "listReplicas" -> followers;
                  case "transferLeadership" -> successors.add(arguments[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    CoordinatorService coordinator =
        createFake(CoordinatorService.class, (_, _, _) -> completedFuture(cluster));

    try (var _ = LeadershipDrainer.start(machine, coordinator, replicas)) {
      assertThat(List.of(successors.take(), successors.take()))
          .containsExactly("stalled", "healthy");
    }
  }

  private static NodeInfo createReplica(String id) throws IOException {
    String json =
        """
        {"id": "%s", "machine": "%1$s", "role": "coordinator", "state": "ready"}
        """
            .formatted(id);
    return Json.read(json.getBytes(StandardCharsets.UTF_8), NodeInfo.class);
  }

  private static <T> T createFake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
