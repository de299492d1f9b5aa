package dev.freezeframe.artifact.transfer;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.freezeframe.protocol.StorageStatus;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.StreamMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Tells a dead worker from a busy one. A transfer may legitimately stall for a long time behind a
 * disk, so streams have long timeouts, and a stalled stream pings its peer instead. Thread-safe.
 */
final class PeerMonitor {
  /** Covers a connection and its handshake between two saturated machines. */
  private static final Duration FIRST_PING_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_TIMEOUT_DOUBLINGS = 2;

  private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(1);

  /** For this long after an answer, the pooled connection is presumed to be open. */
  private static final Duration CONNECTED_DURATION = Duration.ofSeconds(5);

  private static final Duration SUSPECT_DURATION = Duration.ofSeconds(20);

  private static final Duration STALL_SUSPECT_DURATION = Duration.ofMinutes(2);

  private record Contact(long timeNanos, int consecutiveFailures, StorageStatus status) {
    boolean isWithin(Duration duration) {
      return System.nanoTime() - timeNanos < duration.toNanos();
    }
  }

  private final RpcClient rpc;
  private final Map<String, Contact> lastContacts = new ConcurrentHashMap<>();

  private final Map<String, Long> stallNanos = new ConcurrentHashMap<>();

  private final Map<WorkerAddress, CompletableFuture<Void>> refreshes = new ConcurrentHashMap<>();

  private volatile Consumer<WorkerAddress> unreachableListener = _ -> {};

  PeerMonitor(RpcClient rpc) {
    this.rpc = rpc;
  }

  void setUnreachableListener(Consumer<WorkerAddress> listener) {
    unreachableListener = listener;
  }

  <Q extends MessageLite> PeerStream openStream(
      WorkerAddress peer, StreamMethod<Q> method, Q request, Duration idleTimeout)
      throws RpcException {
    return openStream(peer, 0, method, request, idleTimeout);
  }

  /** See {@link RpcClient#getParallelClient} for {@code connectionIndex}. */
  <Q extends MessageLite> PeerStream openStream(
      WorkerAddress peer,
      int connectionIndex,
      StreamMethod<Q> method,
      Q request,
      Duration idleTimeout)
      throws RpcException {
    // Connecting through a ping keeps it from taking as long as the stream's timeout.
    if (!isConnected(peer)) {
      pingPeer(peer);
    }
    return PeerStream.start(
        rpc.getParallelClient(connectionIndex)
            .openStream(NodeAddress.of(peer), method, request, idleTimeout),
        peer,
        this);
  }

  /** The timeout doubles with each failure, so that a peer that is merely slow is reached. */
  void pingPeer(WorkerAddress peer) throws RpcException {
    Contact last = lastContacts.get(peer.getWorker());
    int failureCount = last == null ? 0 : last.consecutiveFailures();
    Duration timeout =
        FIRST_PING_TIMEOUT.multipliedBy(1L << Math.min(failureCount, MAX_TIMEOUT_DOUBLINGS));
    try {
      StorageStatus status =
          rpc.call(NodeAddress.of(peer), StorageMethods.PING, Empty.getDefaultInstance(), timeout);
      lastContacts.put(peer.getWorker(), new Contact(System.nanoTime(), 0, status));
    } catch (RpcException e) {
      if (e.getCode() != RpcErrorCode.CANCELLED) {
        lastContacts.put(
            peer.getWorker(),
            new Contact(System.nanoTime(), failureCount + 1, StorageStatus.getDefaultInstance()));
        unreachableListener.accept(peer);
      }
      throw e;
    }
  }

  /**
   * Pings in the background those of {@code peers} whose status is out of date. The result does not
   * wait for pings that began earlier, whose peers may be dead.
   */
  CompletableFuture<Void> refreshStatuses(Collection<WorkerAddress> peers) {
    return CompletableFuture.allOf(
        peers.stream()
            .filter(peer -> !refreshes.containsKey(peer))
            .map(this::refreshStatus)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Completes once the status of {@code peer} is up to date, or its ping has failed. */
  CompletableFuture<Void> refreshStatus(WorkerAddress peer) {
    return hasRecentStatus(peer)
        ? CompletableFuture.allOf()
        : refreshes.computeIfAbsent(
            peer,
            _ -> CompletableFuture.runAsync(() -> runRefresh(peer), Thread::startVirtualThread));
  }

  void tryPingPeer(WorkerAddress peer) {
    try {
      pingPeer(peer);
    } catch (RpcException _) {
      // The peer is now suspect.
    }
  }

  private void runRefresh(WorkerAddress peer) {
    try {
      tryPingPeer(peer);
    } finally {
      refreshes.remove(peer);
    }
  }

  private boolean hasRecentStatus(WorkerAddress peer) {
    Contact last = lastContacts.get(peer.getWorker());
    return last != null && last.isWithin(MAX_STATUS_AGE);
  }

  /** Returns the peer's last answer, or an empty status if its last ping failed. */
  StorageStatus getStatus(WorkerAddress peer) {
    Contact last = lastContacts.get(peer.getWorker());
    return last == null ? StorageStatus.getDefaultInstance() : last.status();
  }

  void recordStall(WorkerAddress peer) {
    stallNanos.put(peer.getWorker(), System.nanoTime());
  }

  boolean isSuspect(WorkerAddress peer) {
    Long lastStallNanos = stallNanos.get(peer.getWorker());
    return isUnreachable(peer.getWorker())
        || (lastStallNanos != null
            && System.nanoTime() - lastStallNanos < STALL_SUSPECT_DURATION.toNanos());
  }

  List<String> listUnreachablePeers() {
    return lastContacts.keySet().stream().filter(this::isUnreachable).toList();
  }

  private boolean isUnreachable(String peer) {
    Contact last = lastContacts.get(peer);
    return last != null && last.consecutiveFailures() > 0 && last.isWithin(SUSPECT_DURATION);
  }

  /** Returns whether only a ping can tell if {@code peer} is reachable. */
  boolean isUnknown(WorkerAddress peer) {
    return !isConnected(peer) && !isSuspect(peer);
  }

  private boolean isConnected(WorkerAddress peer) {
    Contact last = lastContacts.get(peer.getWorker());
    return last != null && last.consecutiveFailures() == 0 && last.isWithin(CONNECTED_DURATION);
  }
}
