package dev.freezeframe.coordinator.node;

import com.google.protobuf.Empty;
import dev.freezeframe.coordinator.raft.LogPosition;
import dev.freezeframe.coordinator.raft.RaftReplica;
import dev.freezeframe.coordinator.raft.StoredLogReader;
import dev.freezeframe.protocol.ClusterSnapshot;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.StoredUsers;
import dev.freezeframe.protocol.User;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the newest users on the disks of the replicas that answer, for recovery without a leader. A
 * waiting replica has applied nothing, and its own disk may be empty or old. Thread-safe.
 */
final class StoredUserLookup {
  private static final RpcMethod<Empty, StoredUsers> READ_USERS =
      RpcMethod.of(
          "replica.read-stored-users", Empty.parser(), StoredUsers.parser(), NodeRole.COORDINATOR);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final RaftReplica replica;
  private final Transport transport;
  private StoredUsers cachedUsers = StoredUsers.getDefaultInstance();

  StoredUserLookup(RaftReplica replica, Transport transport) {
    this.replica = replica;
    this.transport = transport;
    transport.getRpcServer().registerMethod(READ_USERS, (_, _) -> readOwnUsers());
  }

  /** Returns the users by name, from the most advanced log, or nothing if every log is empty. */
  Optional<Map<String, User>> fetchUsers() throws IOException {
    List<CompletableFuture<Optional<StoredUsers>>> replies =
        replica.listKnownReplicas().stream()
            .filter(peer -> !peer.id().equals(transport.getIdentity().nodeId()))
            .map(
                peer ->
                    CompletableFuture.supplyAsync(
                        () -> fetchPeerUsers(peer), Thread::startVirtualThread))
            .toList();
    return Stream.concat(
            Stream.of(readOwnUsers()), replies.stream().flatMap(reply -> reply.join().stream()))
        .max(Comparator.comparing(StoredUserLookup::getPosition))
        .filter(users -> users.getLastLogIndex() > 0)
        .map(StoredUsers::getUsersMap);
  }

  private Optional<StoredUsers> fetchPeerUsers(CoordinatorEndpoint peer) {
    try {
      return Optional.of(
          transport
              .getRpcClient()
              .call(peer.getNodeAddress(), READ_USERS, Empty.getDefaultInstance(), TIMEOUT));
    } catch (RpcException _) {
      return Optional.empty();
    }
  }

  /** Reads the disk only after a change, since a request with any token leads here. */
  private synchronized StoredUsers readOwnUsers() throws IOException {
    LogPosition position = replica.readLastPosition();
    if (!position.equals(getPosition(cachedUsers))) {
      StoredUsers.Builder users =
          StoredUsers.newBuilder()
              .setLastLogTerm(position.term())
              .setLastLogIndex(position.index());
      replica.readStoredLog(new UserCollector(users));
      cachedUsers = users.build();
    }
    return cachedUsers;
  }

  private static LogPosition getPosition(StoredUsers users) {
    return new LogPosition(users.getLastLogTerm(), users.getLastLogIndex());
  }

  private record UserCollector(StoredUsers.Builder users) implements StoredLogReader {
    @Override
    public void readSnapshot(InputStream input) throws IOException {
      ClusterSnapshot.parseDelimitedFrom(input).getUsersList().forEach(this::putUser);
    }

    @Override
    public void readEntry(ByteBuffer entry) throws IOException {
      RecordBatch.parseFrom(entry).getRecordsList().stream()
          .filter(LogRecord::hasUserSaved)
          .forEach(record -> putUser(record.getUserSaved()));
    }

    private void putUser(User user) {
      users.putUsers(user.getName(), user);
    }
  }
}
