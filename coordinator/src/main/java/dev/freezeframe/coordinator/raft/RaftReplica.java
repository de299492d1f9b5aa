package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import dev.freezeframe.protocol.ReplicaStatus;
import dev.freezeframe.protocol.ReplicaStatusRequest;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a replicated log of opaque entries. Thread-safe. */
public final class RaftReplica implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);
  private static final Duration REPLACEMENT_CONNECT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REPLACEMENT_RETRY_INTERVAL = Duration.ofMillis(50);

  static {
    // SOFAJRaft sizes its process-wide pools for hundreds of groups per core. There is one group.
    System.setProperty("jraft.available_processors", "2");
    // Protobuf warns that SOFAJRaft's generated code can be made to parse slowly. Only the holder
    // of a coordinator's certificate can send it a message.
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  private final ReplicaContext context;
  private final ReplicaRpcServer server;
  private final StartupGuard guard;
  private final Thread startupThread;
  private final Lock replacementLock = new ReentrantLock();
  private final HeartbeatMonitor heartbeats = new HeartbeatMonitor(this::handleLostContact);

  /** Empty until the guard admits this replica, and after it is closed. */
  private volatile Optional<RaftParticipant> participant = Optional.empty();

  private RaftReplica(
      ReplicaOptions options, Transport transport, ReplicatedStateMachine stateMachine)
      throws IOException {
    context =
        new ReplicaContext(
            options,
            new ReplicaStorage(options, stateMachine::onFailure),
            new ReplicaRpcClient(options, transport, this::handleLostContact),
            stateMachine,
            Executors.newCachedThreadPool(
                Thread.ofPlatform().name("raft-background-", 0).daemon().factory()));
    server = new ReplicaRpcServer(this::handleRequest, context.backgroundExecutor());
    guard = new StartupGuard(options, context.client(), context.storage().readStatus());
    startupThread = Thread.ofPlatform().name("raft-startup").daemon().unstarted(this::joinCluster);
  }

  /** Makes an empty directory one of the initial replicas of a new cluster. Nothing else does. */
  public static void initializeStorage(ReplicaOptions options) throws IOException {
    try (var storage = new ReplicaStorage(options, _ -> {})) {
      storage.writeInitialConfiguration(options.cluster().coordinators());
    }
  }

  /** Opens the replica's directory. {@code stateMachine} is not called before {@link #start}. */
  public static RaftReplica open(
      ReplicaOptions options, Transport transport, ReplicatedStateMachine stateMachine)
      throws IOException {
    var replica = new RaftReplica(options, transport, stateMachine);
    transport.registerService(ReplicaRpcServer.SERVICE, () -> replica.server);
    return replica;
  }

  /** Returns at once. The replica takes part in Raft once enough other replicas have answered. */
  public void start() {
    heartbeats.start();
    startupThread.start();
  }

  /**
   * Appends a non-empty entry if this replica leads in {@code expectedTerm}, without blocking. One
   * thread's entries commit in order. If one is dropped, so are all later ones, and leadership
   * ends.
   */
  public void proposeEntry(long expectedTerm, byte[] entry) {
    var _ = participant.map(active -> active.getLeadership().proposeEntry(expectedTerm, entry));
  }

  /**
   * Asks a quorum, without blocking, whether this replica still leads in {@code expectedTerm}. The
   * result is true only after every entry committed before the call has been applied.
   */
  public CompletableFuture<Boolean> confirmLeadership(long expectedTerm) {
    return participant
        .map(active -> active.getLeadership().confirmTerm(expectedTerm))
        .orElseGet(() -> CompletableFuture.completedFuture(false));
  }

  /** Returns the replica that this one believes to lead. */
  public Optional<CoordinatorEndpoint> getLeader() {
    return participant.flatMap(RaftParticipant::getLeader).map(context.options()::resolveEndpoint);
  }

  /** Returns the newest configuration that this replica has, which is empty on an empty disk. */
  public List<CoordinatorEndpoint> getMembers() throws IOException {
    return readMembers().stream().map(context.options()::resolveEndpoint).toList();
  }

  /** Returns the configured replicas, and the members that this replica knows of. */
  public List<CoordinatorEndpoint> listKnownReplicas() throws IOException {
    return Stream.of(context.options().cluster().coordinators(), getMembers(), guard.getMembers())
        .flatMap(List::stream)
        .map(context.options()::resolveEndpoint)
        .distinct()
        .toList();
  }

  /** Returns the position of the last entry on this replica's disk, committed or not. */
  public LogPosition readLastPosition() throws IOException {
    return LogPosition.of(context.storage().readStatus());
  }

  /** Passes the stored snapshot and all later entries to {@code reader}, committed or not. */
  public void readStoredLog(StoredLogReader reader) throws IOException {
    context.storage().readStoredLog(reader);
  }

  /** Explains to an operator why this replica does not vote freely yet, if it does not. */
  public Optional<String> describeStartupWait() throws IOException {
    Optional<RaftParticipant> current = participant;
    if (current.isEmpty()) {
      return Optional.of(guard.describeWait());
    }
    return current.get().refreshVoteFilter().isRestricting()
        ? Optional.of(context.options().id() + " has not caught up with a leader since it started")
        : Optional.empty();
  }

  /**
   * Ends the start-up wait and its restriction on votes, for this process only. Committed entries
   * can be lost if this replica's disk is empty or restored.
   */
  public void overrideStartupWait() throws IOException {
    LOGGER.warn("an operator has overridden the start-up wait");
    guard.overrideWait();
    Optional<RaftParticipant> current = participant;
    if (current.isPresent()) {
      current.get().refreshVoteFilter().removeRestriction();
    }
  }

  /**
   * Ends this replica's leadership in favor of {@code memberId}, whose election follows shortly.
   */
  public void transferLeadership(String memberId) throws IOException {
    getLeadingParticipant().transferLeadership(getMember(readMembers(), memberId));
  }

  /**
   * Copies the log to {@code replacement}, which must be running, and then swaps it for {@code
   * removedId} in one membership change. Repeating a completed replacement has no effect.
   * Concurrent calls take effect one after the other.
   *
   * @return the members after the change
   * @throws IllegalArgumentException if either ID does not fit the current members, or the address
   *     is not the one in the replacement's configuration
   */
  public List<CoordinatorEndpoint> replaceMember(String removedId, CoordinatorEndpoint replacement)
      throws IOException, InterruptedException {
    replacementLock.lockInterruptibly();
    try {
      if (!planMembers(removedId, replacement).equals(readMembers())) {
        awaitReplica(replacement);
      }
      // Planned again, because another leader may have changed the members during the wait.
      List<CoordinatorEndpoint> members = planMembers(removedId, replacement);
      getLeadingParticipant()
          .getLeadership()
          .changeMembers(members.stream().map(PeerIds::encodeEndpoint).toList());
      return members.stream().map(context.options()::resolveEndpoint).toList();
    } finally {
      replacementLock.unlock();
    }
  }

  private List<CoordinatorEndpoint> planMembers(String removedId, CoordinatorEndpoint replacement)
      throws IOException {
    List<CoordinatorEndpoint> members =
        new ArrayList<>(
            getLeadingParticipant().findLedMembers().orElseThrow(this::createNotLeaderError));
    boolean repeated =
        members.contains(replacement) && PeerIds.findEndpoint(members, removedId).isEmpty();
    if (!repeated) {
      if (PeerIds.findEndpoint(members, replacement.id()).isPresent()) {
        throw new IllegalArgumentException(
            "coordinator '" + replacement.id() + "' is already a member");
      }
      members.set(members.indexOf(getMember(members, removedId)), replacement);
    }
    return members;
  }

  @Override
  public void close() throws IOException {
    guard.cancelWait();
    try {
      heartbeats.stopMonitoring();
      startupThread.join();
      Optional<RaftParticipant> last = participant;
      participant = Optional.empty();
      if (last.isPresent()) {
        last.get().shutDown();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    context.client().close();
    server.close();
    context.backgroundExecutor().close();
    context.storage().close();
  }

  private void joinCluster() {
    try {
      Optional<PeerStatusQuorum> statusQuorum = guard.awaitAdmission();
      if (statusQuorum.isPresent()) {
        var admitted = new RaftParticipant(context, statusQuorum.get());
        // A single replica leads, and proposes, before its node's initialization has returned.
        participant = Optional.of(admitted);
        admitted.startNode(statusQuorum.get());
      }
    } catch (IOException | InterruptedException | RuntimeException | LinkageError e) {
      context.stateMachine().onFailure(e);
    }
  }

  private void handleRequest(Message request, RpcRequestClosure responder) throws IOException {
    Optional<RaftParticipant> current = participant.filter(RaftParticipant::isStarted);
    if (request instanceof ReplicaStatusRequest query) {
      if (!query.getLeaderPeerId().isEmpty()) {
        guard.recordSender(query.getLeaderPeerId());
      }
      ReplicaStatus stored =
          context.storage().readStatus().toBuilder()
              .setParticipating(current.isPresent())
              .setPeerId(current.map(RaftParticipant::getPeerId).orElse(""))
              .addAllConnectedReplicas(getReplicasInContact())
              .build();
      responder.sendResponse(
          current.map(active -> active.includeUnsyncedEntries(stored)).orElse(stored));
    } else if (current.isPresent()) {
      if (request instanceof AppendEntriesRequest append) {
        heartbeats.recordHeartbeat(append.getServerId());
      }
      current.get().handleRequest(request, responder);
    } else {
      switch (request) {
        case AppendEntriesRequest append -> guard.recordSender(append.getServerId());
        case RequestVoteRequest vote -> guard.recordSender(vote.getServerId());
        default -> {}
      }
      responder.run(new Status(RaftError.EHOSTDOWN, "the replica does not take part in Raft"));
    }
  }

  /**
   * Returns the replicas with an open connection, except a leader whose heartbeats have stopped.
   */
  private List<String> getReplicasInContact() {
    List<String> replicas = new ArrayList<>(context.client().getConnectedReplicas());
    heartbeats.findSilentLeader().ifPresent(replicas::remove);
    return replicas;
  }

  private void handleLostContact(String replicaId) {
    participant.ifPresent(
        active ->
            context
                .backgroundExecutor()
                .execute(
                    () -> {
                      try {
                        active.handleLostContact(
                            replicaId, () -> getReplicasInContact().contains(replicaId));
                      } catch (IOException | InterruptedException e) {
                        context.stateMachine().onFailure(e);
                      }
                    }));
  }

  private void awaitReplica(CoordinatorEndpoint replica) throws IOException, InterruptedException {
    Optional<CoordinatorEndpoint> ownEndpoint = pollOwnEndpoint(replica);
    if (ownEndpoint.equals(Optional.of(replica))) {
      return;
    }
    // Removes the address, so that the operator can retry with another one.
    context.client().setMembers(readMembers());
    if (ownEndpoint.isEmpty()) {
      throw new IOException(
          "coordinator " + replica.getNodeAddress() + " is not ready; start it first");
    }
    // SOFAJRaft would never let it campaign, and its certificate is for the other host name.
    throw new IllegalArgumentException(
        "coordinator '%s' was prepared with host %s, node port %d and HTTPS port %d; use that address"
            .formatted(
                replica.id(),
                ownEndpoint.get().host(),
                ownEndpoint.get().nodePort(),
                ownEndpoint.get().httpsPort()));
  }

  /** Returns the endpoint under which {@code replica} participates, or nothing after a timeout. */
  private Optional<CoordinatorEndpoint> pollOwnEndpoint(CoordinatorEndpoint replica)
      throws InterruptedException {
    ReplicaStatusRequest request =
        ReplicaStatusRequest.newBuilder()
            .setLeaderPeerId(participant.map(RaftParticipant::getPeerId).orElse(""))
            .build();
    long startNanos = System.nanoTime();
    do {
      ReplicaStatus status =
          context
              .client()
              .queryStatuses(List.of(replica), request, REPLACEMENT_CONNECT_TIMEOUT.toMillis())
              .get(replica.id());
      if (status != null && status.getParticipating()) {
        return Optional.of(PeerIds.decodeEndpoint(status.getPeerId()));
      }
      Thread.sleep(REPLACEMENT_RETRY_INTERVAL);
    } while (System.nanoTime() - startNanos < REPLACEMENT_CONNECT_TIMEOUT.toNanos());
    return Optional.empty();
  }

  /** A leader's disk can lack a change that its followers have committed. */
  private List<CoordinatorEndpoint> readMembers() throws IOException {
    Optional<List<CoordinatorEndpoint>> ledMembers =
        participant.filter(RaftParticipant::isStarted).flatMap(RaftParticipant::findLedMembers);
    return ledMembers.isPresent()
        ? ledMembers.get()
        : PeerIds.decodeMembers(context.storage().readStatus());
  }

  private IOException createNotLeaderError() {
    return new IOException(context.options().id() + " is not the leader");
  }

  private RaftParticipant getLeadingParticipant() throws IOException {
    return participant
        .filter(active -> active.getLeadership().isActive())
        .orElseThrow(this::createNotLeaderError);
  }

  private static CoordinatorEndpoint getMember(List<CoordinatorEndpoint> members, String id) {
    return PeerIds.findEndpoint(members, id)
        .orElseThrow(
            () -> new IllegalArgumentException("coordinator '" + id + "' is not a member"));
  }
}
