package dev.freezeframe.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TopologyPlannerTest {
  private static final List<WorkerId> WORKERS =
      List.of(new WorkerId("a"), new WorkerId("b"), new WorkerId("c"), new WorkerId("d"));

  private final ClusterState cluster = new ClusterState();
  private final ManualControlThread thread = new ManualControlThread();
  private final Map<String, String> relaysByWorker = new HashMap<>();

  @Test
  void newLeaderGroupsByRegistrationWhateverTheOrderOfSessions() {
    startLeader(WORKERS.reversed());
    thread.advanceTime(Duration.ofSeconds(1));

    assertThat(relaysByWorker).isEqualTo(Map.of("a", "", "b", "a", "c", "", "d", "c"));
  }

  @Test
  void absentRelayIsReplacedOnlyAfterTheReconnectionTimeout() {
    startLeader(List.of(new WorkerId("b"), new WorkerId("c"), new WorkerId("d")));
    thread.advanceTime(Duration.ofSeconds(1));
    assertThat(relaysByWorker).isEmpty();

    thread.advanceTime(Duration.ofMillis(1100));
    assertThat(relaysByWorker).isEqualTo(Map.of("b", "", "c", "", "d", "c"));
  }

  private void startLeader(List<WorkerId> connectedWorkers) {
    for (WorkerId worker : WORKERS) {
      cluster.putWorker(
          WorkerState.newBuilder()
              .setRegistration(
                  WorkerDescriptor.newBuilder()
                      .setIncarnation(Incarnation.newBuilder().setWorker(worker.value()))
                      .setAddress(
                          WorkerAddress.newBuilder()
                              .setWorker(worker.value())
                              .setMachine(worker.value())))
              .build());
    }
    TopologyPlanner planner =
        new TopologyPlanner(
            cluster,
            thread,
            /* relayGroupSize= */ 2,
            /* minRelayedWorkerCount= */ 2,
            (session, topology) ->
                relaysByWorker.put(session.getWorker().value(), topology.getRelay().getWorker()));
    connectedWorkers.forEach(worker -> planner.onSessionEstablished(new WorkerSession(worker, 1)));
  }
}
