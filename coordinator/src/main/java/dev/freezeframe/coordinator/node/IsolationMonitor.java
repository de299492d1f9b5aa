package dev.freezeframe.coordinator.node;

import com.google.protobuf.Empty;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerContacts;
import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers leadership when at least half of the workers cannot reach this leader, and more of them
 * reach a follower. Raft alone keeps such a leader for as long as it has a quorum.
 */
final class IsolationMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(IsolationMonitor.class);
  private static final RpcMethod<Empty, WorkerContacts> GET_CONTACTS =
      RpcMethod.of(
          "replica.get-worker-contacts",
          Empty.parser(),
          WorkerContacts.parser(),
          NodeRole.COORDINATOR);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Lets a new or briefly stalled leader hear from its workers first. */
  private static final int REQUIRED_CHECK_COUNT = 4;

  /** A worker sends ten heartbeats per lease. */
  private static final int WINDOWS_PER_LEASE = 3;

  private final ReplicatedCoordinator coordinator;
  private final Transport transport;
  private final Duration window;
  private int isolatedCheckCount;

  private IsolationMonitor(
      ReplicatedCoordinator coordinator, Transport transport, Duration window) {
    this.coordinator = coordinator;
    this.transport = transport;
    this.window = window;
  }

  static BackgroundLoop start(
      ReplicatedCoordinator coordinator, Transport transport, Duration leaseDuration) {
    Duration window = leaseDuration.dividedBy(WINDOWS_PER_LEASE);
    transport
        .getRpcServer()
        .registerMethod(GET_CONTACTS, (_, _) -> coordinator.getWorkerContacts(window));
    var monitor = new IsolationMonitor(coordinator, transport, window);
    var loop =
        new BackgroundLoop(Thread.ofVirtual().name("isolation-monitor"), monitor::checkIsolation);
    loop.start();
    return loop;
  }

  /** A stalled worker sends to neither replica, and one that waits for a fence to both. */
  static boolean isBetterConnected(WorkerContacts follower, WorkerContacts leader) {
    Set<String> servedWorkers = Set.copyOf(leader.getRecentSendersList());
    long unservedCount =
        follower.getRecentSendersList().stream()
            .filter(worker -> !servedWorkers.contains(worker))
            .count();
    return unservedCount >= Math.max(1, servedWorkers.size())
        && follower.getConnectedCount() > servedWorkers.size();
  }

  private void checkIsolation() throws InterruptedException {
    Thread.sleep(CHECK_INTERVAL);
    try {
      Optional<CoordinatorEndpoint> successor =
          coordinator.isLeading() ? findSuccessor() : Optional.empty();
      isolatedCheckCount = successor.isPresent() ? isolatedCheckCount + 1 : 0;
      if (isolatedCheckCount >= REQUIRED_CHECK_COUNT) {
        isolatedCheckCount = 0;
        String successorId = successor.orElseThrow().id();
        LOGGER
            .atWarn()
            .addKeyValue("successor", successorId)
            .log("transferring leadership to a replica that more workers reach");
        coordinator.getReplica().transferLeadership(successorId);
      }
    } catch (RefusalException _) {
      // This replica no longer leads.
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("the transfer of leadership failed and will be repeated", e);
    }
  }

  private Optional<CoordinatorEndpoint> findSuccessor() throws IOException, InterruptedException {
    WorkerContacts own = coordinator.getWorkerContacts(window);
    // A new cluster has no registered worker, but its workers ask the followers all the same.
    if (2 * own.getRecentSendersCount()
        > Futures.await(coordinator.getService().getWorkers()).size()) {
      return Optional.empty();
    }
    ClusterView cluster = Futures.await(coordinator.getService().getCluster());
    return coordinator.getReplica().getMembers().stream()
        .filter(member -> !member.id().equals(transport.getIdentity().nodeId()))
        .filter(member -> !cluster.drainedMachines().contains(new MachineId(member.host())))
        .filter(member -> isBetterConnected(fetchContacts(member), own))
        .findFirst();
  }

  private WorkerContacts fetchContacts(CoordinatorEndpoint member) {
    try {
      return transport
          .getRpcClient()
          .call(member.getNodeAddress(), GET_CONTACTS, Empty.getDefaultInstance(), CALL_TIMEOUT);
    } catch (RpcException _) {
      return WorkerContacts.getDefaultInstance();
    }
  }
}
