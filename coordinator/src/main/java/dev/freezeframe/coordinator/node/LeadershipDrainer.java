package dev.freezeframe.coordinator.node;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ReplicaDirectory;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.transport.BackgroundLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers leadership away whenever this replica leads on a drained machine. One transfer at the
 * start of a drain is not enough: no other replica may be ready then, or this one may be reelected.
 */
final class LeadershipDrainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipDrainer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** The leader commits nothing during a transfer, which times out if the successor lags. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private final MachineId machine;
  private final CoordinatorService coordinator;
  private final ReplicaDirectory replicas;
  private final SuccessorRotation rotation = new SuccessorRotation();

  private LeadershipDrainer(
      MachineId machine, CoordinatorService coordinator, ReplicaDirectory replicas) {
    this.machine = machine;
    this.coordinator = coordinator;
    this.replicas = replicas;
  }

  static BackgroundLoop start(
      MachineId machine, CoordinatorService coordinator, ReplicaDirectory replicas) {
    LeadershipDrainer drainer = new LeadershipDrainer(machine, coordinator, replicas);
    BackgroundLoop loop =
        new BackgroundLoop(Thread.ofVirtual().name("leadership-drainer"), drainer::checkLeadership);
    loop.start();
    return loop;
  }

  private void checkLeadership() throws InterruptedException {
    Thread.sleep(CHECK_INTERVAL);
    if (replicas.isLeader()) {
      transferLeadershipIfDrained();
    }
  }

  private void transferLeadershipIfDrained() throws InterruptedException {
    try {
      Optional<NodeInfo> successor = findSuccessor(Futures.await(coordinator.getCluster()));
      if (successor.isPresent()) {
        LOGGER
            .atInfo()
            .addKeyValue("successor", successor.get().id())
            .log("transferring leadership from a drained machine");
        rotation.recordTransfer();
        replicas.transferLeadership(successor.get().id());
        Thread.sleep(RETRY_DELAY);
      }
    } catch (RefusalException _) {
      // This replica no longer leads.
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("the transfer of leadership failed and will be repeated", e);
    }
  }

  private Optional<NodeInfo> findSuccessor(ClusterView cluster)
      throws IOException, InterruptedException {
    if (!cluster.drainedMachines().contains(machine)) {
      return Optional.empty();
    }
    List<NodeInfo> candidates =
        replicas.listReplicas().stream()
            .filter(replica -> replica.state() == NodeInfo.State.READY)
            .filter(
                replica -> !cluster.drainedMachines().contains(new MachineId(replica.machine())))
            .toList();
    return rotation.orderCandidates(candidates).stream().findFirst();
  }
}
