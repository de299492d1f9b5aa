package dev.freezeframe.coordinator.node;

import com.google.protobuf.Empty;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.http.Authenticator;
import dev.freezeframe.coordinator.http.ReplicaDirectory;
import dev.freezeframe.coordinator.raft.RaftReplica;
import dev.freezeframe.protocol.Release;
import dev.freezeframe.protocol.ReplicaDescription;
import dev.freezeframe.protocol.User;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.Transport;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Answers the HTTP API's questions about replicas from Raft and from the replicas themselves. */
final class RaftReplicaDirectory implements ReplicaDirectory {
  private static final RpcMethod<Empty, ReplicaDescription> DESCRIBE =
      RpcMethod.of(
          "replica.describe", Empty.parser(), ReplicaDescription.parser(), NodeRole.COORDINATOR);
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(1);

  private final String ownId;
  private final ReplicatedCoordinator coordinator;
  private final RaftReplica replica;
  private final RpcClient rpcClient;
  private final ConfirmedUserLookup confirmedUsers;
  private final StoredUserLookup storedUsers;

  RaftReplicaDirectory(
      ReplicatedCoordinator coordinator, Authenticator authenticator, Transport transport) {
    this.confirmedUsers =
        new ConfirmedUserLookup(coordinator.getService(), authenticator, transport);
    this.ownId = transport.getIdentity().nodeId();
    this.coordinator = coordinator;
    this.replica = coordinator.getReplica();
    this.storedUsers = new StoredUserLookup(replica, transport);
    this.rpcClient = transport.getRpcClient();
    transport.getRpcServer().registerMethod(DESCRIBE, (_, _) -> describeOwnReplica());
  }

  @Override
  public Optional<Map<String, User>> fetchStoredUsers() throws IOException {
    return storedUsers.fetchUsers();
  }

  @Override
  public boolean isLeader() {
    return isLeader(ownId);
  }

  private boolean isLeader(String replicaId) {
    return findLeader().filter(leader -> leader.id().equals(replicaId)).isPresent();
  }

  private Optional<CoordinatorEndpoint> findLeader() {
    return replica
        .getLeader()
        .filter(leader -> !leader.id().equals(ownId) || coordinator.isLeading());
  }

  @Override
  public boolean hasAppliedLog() {
    return coordinator.hasAppliedLog();
  }

  @Override
  public Optional<User> fetchConfirmedUser(String tokenHash)
      throws IOException, InterruptedException {
    return confirmedUsers.fetchUser(
        findLeader().orElseThrow(() -> new IOException("it knows of no leader")), tokenHash);
  }

  @Override
  public void waitForLeadership(Duration timeout) throws InterruptedException {
    // Read before the check, so that a term that starts in between opens this latch.
    CountDownLatch nextTermStart = coordinator.getNextTermStart();
    if (!isLeader()) {
      var _ = nextTermStart.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public Optional<URI> findLeaderUri() {
    return findLeader().map(CoordinatorEndpoint::getHttpsUri);
  }

  @Override
  public Optional<String> describeStartupWait() {
    try {
      return replica.describeStartupWait();
    } catch (IOException e) {
      return Optional.of(ownId + " cannot read its log: " + e.getMessage());
    }
  }

  @Override
  public List<NodeInfo> listReplicas() throws IOException, InterruptedException {
    List<Future<NodeInfo>> answers =
        replica.getMembers().stream()
            .<Future<NodeInfo>>map(
                member ->
                    CompletableFuture.supplyAsync(
                        () -> describeMember(member), Thread::startVirtualThread))
            .toList();
    List<NodeInfo> replicas = new ArrayList<>();
    for (Future<NodeInfo> answer : answers) {
      replicas.add(Futures.await(answer));
    }
    return replicas;
  }

  @Override
  public void transferLeadership(String replicaId) throws IOException {
    replica.transferLeadership(replicaId);
  }

  private NodeInfo describeMember(CoordinatorEndpoint member) {
    Optional<ReplicaDescription> description = queryMember(member);
    Optional<String> startupWait =
        description
            .filter(ReplicaDescription::hasStartupWait)
            .map(ReplicaDescription::getStartupWait);
    NodeInfo.State reachableState =
        startupWait.isPresent() ? NodeInfo.State.STARTING : NodeInfo.State.READY;
    return new NodeInfo(
        member.id(),
        NodeInfo.Role.COORDINATOR,
        description.isPresent() ? reachableState : NodeInfo.State.UNREACHABLE,
        isLeader(member.id()),
        member.host(),
        description.map(ReplicaDescription::getPid).orElse(null),
        description.map(ReplicaDescription::getVersion).orElse(null),
        member.getHttpsUri().toString(),
        null,
        Map.of(),
        startupWait.orElse(null));
  }

  private Optional<ReplicaDescription> queryMember(CoordinatorEndpoint member) {
    try {
      return Optional.of(
          member.id().equals(ownId)
              ? describeOwnReplica()
              : rpcClient.call(
                  member.getNodeAddress(), DESCRIBE, Empty.getDefaultInstance(), DESCRIBE_TIMEOUT));
    } catch (RpcException e) {
      return Optional.empty();
    }
  }

  private ReplicaDescription describeOwnReplica() {
    ReplicaDescription.Builder description =
        ReplicaDescription.newBuilder()
            .setPid(ProcessHandle.current().pid())
            .setVersion(Release.VERSION);
    describeStartupWait().ifPresent(description::setStartupWait);
    return description.build();
  }
}
