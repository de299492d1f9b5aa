package dev.freezeframe.transport.rpc;

import com.google.protobuf.MessageLite;
import dev.freezeframe.protocol.RpcOpen;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * An {@link RpcClient} with one connection per peer, opened on demand and closed when idle. A peer
 * that has a tunnel needs none.
 */
public final class PooledRpcClient implements RpcClient, SessionOwner {
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMinutes(1);

  /** One task may fetch from every other worker, and each TLS connection holds native memory. */
  private static final int MAX_WORKER_CONNECTIONS = 64;

  private static final int EVICTION_DIVISOR = 100;

  private final Transport transport;
  private final IntSupplier connectionLimit;
  private final Executor idleCheckExecutor;
  private final Map<NodeAddress, ClientSession> sessions = new ConcurrentHashMap<>();
  private final Map<Integer, PooledRpcClient> parallelClients = new ConcurrentHashMap<>();
  private final Map<NodeIdentity, TunneledCalls> tunnels = new ConcurrentHashMap<>();

  public PooledRpcClient(Transport transport) {
    this(transport, IDLE_CHECK_INTERVAL);
  }

  /** {@code connectionLimit} may change. See {@link #closeExcessConnections}. */
  public PooledRpcClient(Transport transport, IntSupplier connectionLimit) {
    this(transport, IDLE_CHECK_INTERVAL, connectionLimit);
  }

  PooledRpcClient(Transport transport, Duration idleCheckInterval) {
    this(transport, idleCheckInterval, () -> MAX_WORKER_CONNECTIONS);
  }

  private PooledRpcClient(
      Transport transport, Duration idleCheckInterval, IntSupplier connectionLimit) {
    this.transport = transport;
    this.connectionLimit = connectionLimit;
    idleCheckExecutor =
        CompletableFuture.delayedExecutor(
            idleCheckInterval.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> R call(
      NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout)
      throws RpcException {
    try (RpcStream stream =
        startStream(address, request, WaitTimeout.forWholeCall(method.name(), timeout))) {
      return method.responseParser().parseFrom(stream.getInputStream().readAllBytes());
    } catch (RpcException e) {
      throw e;
    } catch (IOException e) {
      throw new RpcException(
          RpcErrorCode.INTERNAL, "malformed response to " + method.name() + " from " + address, e);
    }
  }

  @Override
  public <Q extends MessageLite> RpcStream openStream(
      NodeAddress address, StreamMethod<Q> method, Q request, Duration idleTimeout)
      throws RpcException {
    return startStream(address, request, WaitTimeout.forEachWait(method.name(), idleTimeout));
  }

  /** Sends all calls to the node at {@code address} through the result, until that is closed. */
  public TunneledCalls addTunnel(NodeAddress address) {
    TunneledCalls calls =
        new TunneledCalls(address, closed -> tunnels.remove(address.identity(), closed));
    tunnels.put(address.identity(), calls);
    return calls;
  }

  /**
   * Makes later calls to {@code peer} open a new connection. Streams on the old one continue, and
   * it is closed once it is idle.
   */
  public void retireConnections(NodeIdentity peer) {
    sessions.keySet().removeIf(address -> address.identity().equals(peer));
    parallelClients.values().forEach(client -> client.retireConnections(peer));
  }

  @Override
  public RpcClient getParallelClient(int connectionIndex) {
    return connectionIndex == 0
        ? this
        : parallelClients.computeIfAbsent(connectionIndex, _ -> new PooledRpcClient(transport));
  }

  @Override
  public void scheduleIdleCheck(Runnable check) {
    idleCheckExecutor.execute(check);
  }

  @Override
  public void removeSession(ClientSession session) {
    sessions.remove(session.getAddress(), session);
  }

  private RpcStream startStream(NodeAddress address, MessageLite request, WaitTimeout timeout)
      throws RpcException {
    RpcOpen open =
        RpcOpen.newBuilder()
            .setMethod(timeout.methodName())
            .setIdleTimeoutMs(TimeUnit.MILLISECONDS.convert(timeout.duration()))
            .setRequest(request.toByteString())
            .build();
    while (true) {
      Optional<RpcStream> stream = getSession(address).openStream(open, timeout);
      if (stream.isPresent()) {
        return stream.get();
      }
    }
  }

  private ClientSession getSession(NodeAddress address) {
    TunneledCalls tunnel = tunnels.get(address.identity());
    if (tunnel != null) {
      return tunnel.getSession();
    }
    ClientSession created = new ClientSession(this, address);
    ClientSession existing = sessions.putIfAbsent(address, created);
    if (existing != null) {
      return existing;
    }
    transport.connect(address, RpcDispatcher.SERVICE, created);
    closeExcessConnections();
    return created;
  }

  /** Closes unused connections while there are more than the limit, least recently used first. */
  public void closeExcessConnections() {
    int limit = connectionLimit.getAsInt();
    if (sessions.size() <= limit) {
      return;
    }
    // A large pool is not sorted for each new connection.
    int maxCount = limit - limit / EVICTION_DIVISOR;
    List<ClientSession> candidates =
        sessions.values().stream()
            .map(session -> Map.entry(session.getLastUseNanos(), session))
            .sorted(Map.Entry.comparingByKey())
            .map(Map.Entry::getValue)
            .toList();
    for (ClientSession session : candidates) {
      if (sessions.size() > maxCount) {
        session.closeIfUnused();
      }
    }
  }
}
