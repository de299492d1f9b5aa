package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroupFactory;
import com.google.protobuf.Message;
import dev.freezeframe.protocol.ReplicaStatus;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The SOFAJRaft node of a replica that its {@link StartupGuard} has admitted. */
final class RaftParticipant {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftParticipant.class);
  private static final String GROUP_ID = "freezeframe";
  private static final long LEADER_QUERY_TIMEOUT_MS = 1000;
  private static final int FAILOVER_QUERY_COUNT = 10;
  private static final long FAILOVER_QUERY_TIMEOUT_MS = 100;
  private static final Duration FAILOVER_QUERY_INTERVAL = Duration.ofMillis(10);

  private final ReplicaContext context;
  private final VoteFilter voteFilter;
  private final NodeImpl node;
  private final Leadership leadership;
  private final SnapshotRepairer snapshotRepairer;
  private final ExecutorService responseExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("raft-response").daemon().factory());

  private volatile boolean started;

  /** The latest query for the leader that has timed out. */
  private volatile Future<?> blockedQuery = CompletableFuture.completedFuture(true);

  RaftParticipant(ReplicaContext context, PeerStatusQuorum statusQuorum) {
    this.context = context;
    voteFilter = new VoteFilter(LogPosition.of(statusQuorum.getMostAdvancedStatus()));
    node = new NodeImpl(GROUP_ID, findOwnPeerId(context.options(), statusQuorum));
    leadership = new Leadership(node, context);
    snapshotRepairer = new SnapshotRepairer(node, leadership, context);
  }

  /** Adopts the status quorum's highest term, restores the last snapshot and starts the node. */
  void startNode(PeerStatusQuorum statusQuorum) throws IOException {
    ReplicaStatus mostAdvanced = statusQuorum.getMostAdvancedStatus();
    context.storage().getVotes().abstainInTerm(statusQuorum.getHighestTerm());
    context.client().setMembers(statusQuorum.getMembers());
    var options =
        new RaftNodeOptions(
            context.storage(), context.client(), voteFilter, leadership::getCatchUpMargin);
    options.setFsm(
        new StateMachineDriver(
            node, leadership, context, statusQuorum.ownStatus().getLastLogIndex()));
    // Used only with an empty log, so that such a replica can vote for an up-to-date candidate.
    options.setInitialConf(
        new Configuration(mostAdvanced.getMembersList().stream().map(PeerId::parsePeer).toList()));
    options.setAppendEntriesExecutors(
        DefaultFixedThreadsExecutorGroupFactory.INSTANCE.newExecutorGroup(
            new ExecutorService[] {responseExecutor}));
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    if (!node.init(options)) {
      throw new IOException("cannot start Raft from " + context.options().directory());
    }
    started = true;
    LOGGER
        .atInfo()
        .addKeyValue("term", statusQuorum.getHighestTerm())
        .addKeyValue("last_index", statusQuorum.ownStatus().getLastLogIndex())
        .addKeyValue("highest_index", mostAdvanced.getLastLogIndex())
        .log("taking part in Raft");
  }

  boolean isStarted() {
    return started;
  }

  String getPeerId() {
    return node.getServerId().toString();
  }

  /** Returns the newest members, or nothing unless this replica leads. */
  Optional<List<CoordinatorEndpoint>> findLedMembers() {
    try {
      return Optional.of(
          node.listPeers().stream().map(peer -> PeerIds.decodeEndpoint(peer.toString())).toList());
    } catch (IllegalStateException _) {
      return Optional.empty();
    }
  }

  Leadership getLeadership() {
    return leadership;
  }

  /** Returns the filter after telling it how far this replica has caught up. */
  VoteFilter refreshVoteFilter() throws IOException {
    if (voteFilter.isRestricting()) {
      voteFilter.recordOwnPosition(LogPosition.of(context.storage().readStatus()));
    }
    return voteFilter;
  }

  /** Returns the leader. This replica counts only once its leadership has started. */
  Optional<CoordinatorEndpoint> getLeader() {
    return findLeaderId()
        .filter(leader -> !leader.equals(node.getServerId()) || leadership.isActive())
        .map(leader -> PeerIds.decodeEndpoint(leader.toString()));
  }

  /**
   * SOFAJRaft holds its lock while it stores a new term or vote. A replica whose disk blocks that
   * write follows no leader.
   */
  private Optional<PeerId> findLeaderId() {
    if (node.isLeader(/* blocking= */ false)) {
      return Optional.of(node.getServerId());
    }
    if (!blockedQuery.isDone()) {
      return Optional.empty();
    }
    Future<Optional<PeerId>> query =
        CompletableFuture.supplyAsync(
            () -> Optional.ofNullable(node.getLeaderId()), Thread::startVirtualThread);
    try {
      return query.get(LEADER_QUERY_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException | ExecutionException _) {
      blockedQuery = query;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return Optional.empty();
  }

  /**
   * Adds the unsynced entries that a leader has sent, for which it may already have counted
   * acknowledgements. Takes none of SOFAJRaft's locks, which are held while its disk is stalled.
   */
  ReplicaStatus includeUnsyncedEntries(ReplicaStatus stored) {
    State state = node.getNodeState();
    if (state != State.STATE_LEADER && state != State.STATE_TRANSFERRING) {
      return stored;
    }
    LogPosition sent = context.client().getSentPosition();
    return sent.term() == stored.getTerm() && sent.isAtLeast(LogPosition.of(stored))
        ? stored.toBuilder().setLastLogTerm(sent.term()).setLastLogIndex(sent.index()).build()
        : stored;
  }

  void handleRequest(Message request, RpcRequestClosure responder) throws IOException {
    Message response =
        switch (request) {
          case AppendEntriesRequest append -> node.handleAppendEntriesRequest(append, responder);
          case RequestVoteRequest vote -> handleVoteRequest(vote);
          case TimeoutNowRequest timeout -> node.handleTimeoutNowRequest(timeout, responder);
          case InstallSnapshotRequest install -> node.handleInstallSnapshot(install, responder);
          case GetFileRequest read -> handleFileRequest(read, responder);
          default -> throw new IOException("unexpected request " + request.getClass().getName());
        };
    if (response != null) {
      responder.sendResponse(response);
    }
  }

  /** Starts an election if {@code replicaId} is the leader and {@link FastFailover} agrees. */
  void handleLostContact(String replicaId, BooleanSupplier isInContact)
      throws IOException, InterruptedException {
    // The other followers may notice the loss slightly later.
    for (int i = 0;
        i < FAILOVER_QUERY_COUNT && isLeader(replicaId) && !isInContact.getAsBoolean();
        i++) {
      ReplicaStatus ownStatus = context.storage().readStatus();
      // A query to a silent leader would only time out.
      List<CoordinatorEndpoint> followers =
          PeerIds.decodeAllMembers(ownStatus).stream()
              .filter(member -> !member.id().equals(replicaId))
              .toList();
      Map<String, ReplicaStatus> answers =
          context.client().queryStatuses(followers, FAILOVER_QUERY_TIMEOUT_MS);
      if (!refreshVoteFilter().isRestricting()
          && FastFailover.shouldCampaign(context.options().id(), ownStatus, replicaId, answers)) {
        startElection(ownStatus.getTerm());
        return;
      }
      Thread.sleep(FAILOVER_QUERY_INTERVAL);
    }
  }

  void transferLeadership(CoordinatorEndpoint member) throws IOException {
    Status status = node.transferLeadershipTo(PeerIds.encodeEndpoint(member));
    if (!status.isOk()) {
      throw new IOException(
          "cannot transfer leadership to %s: %s".formatted(member.id(), status.getErrorMsg()));
    }
  }

  void shutDown() throws InterruptedException {
    node.shutdown();
    node.join();
    NodeManager.getInstance().removeAddress(node.getServerId().getEndpoint());
    responseExecutor.shutdown();
  }

  /** Campaigns without a pre-vote, if this replica is still a follower in {@code term}. */
  private void startElection(long term) {
    String ownPeerId = node.getServerId().toString();
    node.handleTimeoutNowRequest(
        TimeoutNowRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(ownPeerId)
            .setPeerId(ownPeerId)
            .setTerm(term)
            .build(),
        ReplicaRpcServer.createResponder(_ -> {}));
  }

  private @Nullable Message handleFileRequest(GetFileRequest request, RpcRequestClosure responder) {
    // Each transfer begins with the metadata.
    if (request.getFilename().equals(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
      try {
        snapshotRepairer.checkBeforeTransfer();
      } catch (IOException e) {
        // After any other error, the follower would ask for the same snapshot again.
        responder.run(new Status(RaftError.ECANCELED, "%s", e.getMessage()));
        return null;
      }
    }
    return FileService.getInstance().handleGetFile(request, responder);
  }

  private Message handleVoteRequest(RequestVoteRequest request) throws IOException {
    if (!refreshVoteFilter().allowsCandidate(request)) {
      return RequestVoteResponse.newBuilder()
          .setTerm(context.storage().getVotes().getTerm())
          .setGranted(false)
          .build();
    }
    return request.getPreVote()
        ? node.handlePreVoteRequest(request)
        : node.handleRequestVoteRequest(request);
  }

  private boolean isLeader(String replicaId) {
    return getLeader().filter(leader -> leader.id().equals(replicaId)).isPresent();
  }

  /** A member keeps the peer ID that it joined with, even if its configured addresses change. */
  private static PeerId findOwnPeerId(ReplicaOptions options, PeerStatusQuorum statusQuorum) {
    return PeerIds.encodeEndpoint(
        PeerIds.findEndpoint(statusQuorum.getMembers(), options.id())
            .orElseGet(() -> options.cluster().getCoordinator(options.id())));
  }
}
