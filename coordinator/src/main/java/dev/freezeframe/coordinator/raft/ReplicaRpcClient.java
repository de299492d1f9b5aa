package dev.freezeframe.coordinator.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import dev.freezeframe.protocol.ReplicaStatus;
import dev.freezeframe.protocol.ReplicaStatusRequest;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.Transport;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/** Sends requests to the other replicas, over one persistent connection each. Thread-safe. */
final class ReplicaRpcClient implements AutoCloseable {
  private final ReplicaOptions options;
  private final Transport transport;
  private final Consumer<String> disconnectListener;
  private final Map<String, Peer> peers = new HashMap<>();
  private final AtomicReference<LogPosition> sentPosition =
      new AtomicReference<>(LogPosition.EMPTY);
  private boolean closed;

  private record Peer(ReplicaConnection connection, FrameConnection dialer) {}

  ReplicaRpcClient(
      ReplicaOptions options, Transport transport, Consumer<String> disconnectListener) {
    this.options = options;
    this.transport = transport;
    this.disconnectListener = disconnectListener;
  }

  /** Sends a request, which fails at once while the connection is not open. */
  CompletableFuture<Message> sendRequest(
      CoordinatorEndpoint replica, Message request, long timeoutMs) {
    if (request instanceof AppendEntriesRequest append) {
      sentPosition.accumulateAndGet(
          new LogPosition(append.getTerm(), append.getPrevLogIndex() + append.getEntriesCount()),
          BinaryOperator.maxBy(Comparator.naturalOrder()));
    }
    return getConnection(replica).sendRequest(request, timeoutMs);
  }

  /**
   * Returns the last term in which this replica has led, and the highest index that it sent in it.
   */
  LogPosition getSentPosition() {
    return requireNonNull(sentPosition.get());
  }

  /** Asks the others among {@code replicas} in parallel, and returns the answers by node ID. */
  Map<String, ReplicaStatus> queryStatuses(
      Collection<CoordinatorEndpoint> replicas, long timeoutMs) {
    return queryStatuses(replicas, ReplicaStatusRequest.getDefaultInstance(), timeoutMs);
  }

  Map<String, ReplicaStatus> queryStatuses(
      Collection<CoordinatorEndpoint> replicas, ReplicaStatusRequest request, long timeoutMs) {
    Map<String, CompletableFuture<Message>> calls = new HashMap<>();
    for (CoordinatorEndpoint replica : replicas) {
      if (!replica.id().equals(options.id()) && !calls.containsKey(replica.id())) {
        calls.put(replica.id(), sendRequest(replica, request, timeoutMs));
      }
    }
    Map<String, ReplicaStatus> answers = new HashMap<>();
    calls.forEach(
        (id, call) -> {
          if (call.exceptionally(_ -> ErrorResponse.getDefaultInstance()).join()
              instanceof ReplicaStatus status) {
            answers.put(id, status);
          }
        });
    return answers;
  }

  synchronized List<String> getConnectedReplicas() {
    return peers.entrySet().stream()
        .filter(peer -> peer.getValue().connection().isOpen())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Keeps connections to exactly the other replicas among {@code members}. */
  synchronized void setMembers(List<CoordinatorEndpoint> members) {
    Set<String> removedIds = new HashSet<>(peers.keySet());
    for (CoordinatorEndpoint member : members) {
      if (!removedIds.remove(member.id()) && !member.id().equals(options.id())) {
        getConnection(member);
      }
    }
    removedIds.forEach(id -> requireNonNull(peers.remove(id)).dialer().close());
  }

  @Override
  public synchronized void close() {
    closed = true;
    setMembers(List.of());
  }

  private synchronized ReplicaConnection getConnection(CoordinatorEndpoint replica) {
    Peer peer = peers.get(replica.id());
    if (peer != null) {
      return peer.connection();
    }
    var connection = new ReplicaConnection(replica.id(), disconnectListener);
    if (!closed) {
      NodeAddress address = options.resolveEndpoint(replica).getNodeAddress();
      peers.put(
          replica.id(),
          new Peer(
              connection,
              transport.connectPersistently(address, ReplicaRpcServer.SERVICE, connection)));
    }
    return connection;
  }
}
