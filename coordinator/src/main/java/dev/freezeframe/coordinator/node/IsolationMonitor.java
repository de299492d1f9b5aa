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
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers leadership when at least half of the workers cannot reach this leader, and more of them
 * reach a follower, or when only a follower can connect to the workers. Raft alone keeps such a
 * leader for as long as it has a quorum.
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

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(3);

  private interface SuccessorFinder {
    Optional<CoordinatorEndpoint> findSuccessor() throws IOException, InterruptedException;
  }

  /** Each check has a loop of its own, because a probe can wait for its timeout. */
  private final class Check {
    private final Duration interval;
    private final SuccessorFinder finder;
    private final String advantage;
    private int isolatedCheckCount;

    Check(Duration interval, SuccessorFinder finder, String advantage) {
      this.interval = interval;
      this.finder = finder;
      this.advantage = advantage;
    }

    BackgroundLoop startLoop() {
      var loop =
          new BackgroundLoop(Thread.ofVirtual().name("isolation-monitor"), this::checkIsolation);
      loop.start();
      return loop;
    }

    private void checkIsolation() throws InterruptedException {
      Thread.sleep(interval);
      try {
        Optional<CoordinatorEndpoint> successor =
            coordinator.isLeading() ? finder.findSuccessor() : Optional.empty();
        isolatedCheckCount = successor.isPresent() ? isolatedCheckCount + 1 : 0;
        if (isolatedCheckCount >= REQUIRED_CHECK_COUNT) {
          isolatedCheckCount = 0;
          String successorId = successor.orElseThrow().id();
          LOGGER
              .atWarn()
              .addKeyValue("successor", successorId)
              .log("transferring leadership to a replica that {}", advantage);
          rotation.recordTransfer();
          coordinator.getReplica().transferLeadership(successorId);
        }
      } catch (RefusalException _) {
        // This replica no longer leads.
      } catch (IOException | RuntimeException e) {
        LOGGER.warn("the transfer of leadership failed and will be repeated", e);
      }
    }
  }

  private final ReplicatedCoordinator coordinator;
  private final Transport transport;
  private final Duration window;
  private final WorkerProber prober;
  private final SuccessorRotation rotation = new SuccessorRotation();

  private IsolationMonitor(
      ReplicatedCoordinator coordinator, Transport transport, Duration window) {
    this.coordinator = coordinator;
    this.transport = transport;
    this.window = window;
    this.prober = new WorkerProber(transport);
  }

  static List<BackgroundLoop> start(
      ReplicatedCoordinator coordinator, Transport transport, Duration leaseDuration) {
    Duration window = leaseDuration.dividedBy(WINDOWS_PER_LEASE);
    transport
        .getRpcServer()
        .registerMethod(GET_CONTACTS, (_, _) -> coordinator.getWorkerContacts(window));
    var monitor = new IsolationMonitor(coordinator, transport, window);
    return List.of(
        monitor.new Check(CHECK_INTERVAL, monitor::findSuccessor, "more workers reach").startLoop(),
        monitor.new Check(PROBE_INTERVAL, monitor::probeSuccessor, "can connect to more workers")
            .startLoop());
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

  private Optional<CoordinatorEndpoint> findSuccessor() throws IOException, InterruptedException {
    WorkerContacts own = coordinator.getWorkerContacts(window);
    // A new cluster has no registered worker, but its workers ask the followers all the same.
    if (2 * own.getRecentSendersCount()
        > Futures.await(coordinator.getService().getWorkers()).size()) {
      return Optional.empty();
    }
    ClusterView cluster = Futures.await(coordinator.getService().getCluster());
    return listFollowers(cluster).stream()
        .filter(member -> isBetterConnected(fetchContacts(member), own))
        .findFirst();
  }

  private Optional<CoordinatorEndpoint> probeSuccessor() throws IOException, InterruptedException {
    ClusterView cluster = Futures.await(coordinator.getService().getCluster());
    return prober.findBetterReplica(cluster, listFollowers(cluster));
  }

  private List<CoordinatorEndpoint> listFollowers(ClusterView cluster) throws IOException {
    return rotation.orderCandidates(
        coordinator.getReplica().getMembers().stream()
            .filter(member -> !member.id().equals(transport.getIdentity().nodeId()))
            .filter(member -> !cluster.drainedMachines().contains(new MachineId(member.host())))
            .toList());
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
