package dev.freezeframe.coordinator.membership;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Chooses each worker's replica peers and relay, and announces them when they change. */
public final class TopologyPlanner implements SessionListener, StateListener {
  public static final int PEER_COUNT = 4;

  /** Planning visits every worker, so changes are gathered while many of them join. */
  private static final Duration PLANNING_DELAY = Duration.ofMillis(100);

  /** How long a new leader leaves the topology as it is while some live worker has no session. */
  private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(2);

  private static final class Member {
    final WorkerSession session;
    @Nullable Topology announced;
    @Nullable WorkerId connectedRelay;

    Member(WorkerSession session) {
      this.session = session;
    }
  }

  private final ClusterState cluster;
  private final int minRelayedWorkerCount;
  private final RelayGroups relayGroups;
  private final BiConsumer<WorkerSession, Topology> announcements;
  private final CoalescedAction planning;
  private final Map<WorkerId, Member> members = new LinkedHashMap<>();
  private final Set<WorkerId> awaitedWorkers = new LinkedHashSet<>();

  public TopologyPlanner(
      ClusterState cluster,
      ControlThread thread,
      int relayGroupSize,
      int minRelayedWorkerCount,
      BiConsumer<WorkerSession, Topology> announcements) {
    this.cluster = cluster;
    this.minRelayedWorkerCount = minRelayedWorkerCount;
    this.relayGroups = new RelayGroups(relayGroupSize);
    this.announcements = announcements;
    this.planning = new CoalescedAction(thread, PLANNING_DELAY, this::announceChanges);
    // Grouping in the order of registration, as the previous leader did, saves each worker a TLS
    // handshake with a new relay after each failover.
    cluster
        .getWorkers()
        .forEach(
            (worker, state) -> {
              if (!state.getFenced()) {
                awaitedWorkers.add(worker);
                relayGroups.addWorker(worker, MachineId.of(getAddress(worker)));
              }
            });
    thread.schedule(RECONNECTION_TIMEOUT, this::removeAwaitedWorkers);
  }

  private void removeAwaitedWorkers() {
    awaitedWorkers.forEach(relayGroups::removeWorker);
    awaitedWorkers.clear();
    planning.request();
  }

  @Override
  public void onSessionEstablished(WorkerSession session) {
    members.put(session.getWorker(), new Member(session));
    awaitedWorkers.remove(session.getWorker());
    relayGroups.addWorker(session.getWorker(), MachineId.of(getAddress(session.getWorker())));
    planning.request();
  }

  @Override
  public void onSessionEnded(WorkerSession session) {
    members.remove(session.getWorker());
    relayGroups.removeWorker(session.getWorker());
    planning.request();
  }

  @Override
  public void onLeaving(WorkerSession session) {
    planning.request();
  }

  @Override
  public void onWorkerChanged(WorkerId worker) {
    planning.request();
  }

  @Override
  public void onLeaseRequested(WorkerSession session, LeaseRequest request) {
    requireNonNull(members.get(session.getWorker())).connectedRelay =
        new WorkerId(request.getConnectedRelay());
  }

  /** Returns the relay that can reach the session's worker now, which may be that worker itself. */
  public Optional<WorkerId> findRelay(WorkerSession session) {
    WorkerId worker = session.getWorker();
    WorkerId relay = relayGroups.getRelay(worker);
    boolean connected =
        relay.equals(worker) || relay.equals(requireNonNull(members.get(worker)).connectedRelay);
    return connected && !awaitedWorkers.contains(relay) ? Optional.of(relay) : Optional.empty();
  }

  private void announceChanges() {
    if (!awaitedWorkers.isEmpty()) {
      return;
    }
    PeerRing ring =
        new PeerRing(
            members.values().stream()
                .filter(member -> !member.session.isLeaving())
                .map(member -> member.session.getWorker())
                .filter(worker -> !cluster.isDrained(worker))
                .map(this::getAddress)
                .toList());
    members.forEach(
        (worker, member) -> {
          Topology.Builder builder =
              Topology.newBuilder().addAllPeers(ring.findPeers(getAddress(worker), PEER_COUNT));
          WorkerId relay = relayGroups.getRelay(worker);
          if (members.size() >= minRelayedWorkerCount && !relay.equals(worker)) {
            builder.setRelay(getAddress(relay));
          }
          Topology topology = builder.build();
          if (!Objects.equals(topology, member.announced)) {
            member.announced = topology;
            announcements.accept(member.session, topology);
          }
        });
  }

  private WorkerAddress getAddress(WorkerId worker) {
    return cluster.getRegistration(worker).getAddress();
  }
}
