package dev.freezeframe.worker.channel;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.TrafficClass;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.worker.channel.endpoint.ChannelHub;
import dev.freezeframe.worker.channel.endpoint.LogStorage;
import dev.freezeframe.worker.channel.endpoint.PeerNetwork;
import dev.freezeframe.worker.channel.socket.SocketLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Carries channel frames over the transport. A receiver's worker opens one connection to each
 * worker that it reads from, and all channels in that direction share it.
 */
final class PeerConnections implements PeerNetwork, AutoCloseable {
  static final FrameService SERVICE =
      FrameService.of("channels", TrafficClass.DATA, NodeRole.WORKER);

  /** Keeps an unused connection, since a collector's next sender is often on the same worker. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** Keeps an unused connection that is down, so that the leader learns when a partition ends. */
  private static final Duration IDLE_OUTAGE_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration RECONNECT_HANDSHAKE_DELAY = Duration.ofMillis(500);

  private final Transport transport;
  private final SocketLoop loop;
  private final ChannelHub hub;
  private final HandshakeLimiter handshakes;
  private final PartitionDetector partitions;
  private final Map<WorkerAddress, OutgoingConnection> connections = new HashMap<>();
  private final AnswerBudget answerBudget = new AnswerBudget();
  private final PullOrigin localOrigin = new LocalOrigin();

  /** Creates the hub too, because each of the two calls the other. */
  PeerConnections(Transport transport, SocketLoop loop, LogStorage storage) {
    this.transport = transport;
    this.loop = loop;
    this.handshakes = new HandshakeLimiter(loop);
    this.partitions = new PartitionDetector(loop, this::probeWorker);
    this.hub = new ChannelHub(loop, this, storage);
    transport.registerService(SERVICE, IncomingConnection::new);
  }

  ChannelHub getHub() {
    return hub;
  }

  PartitionDetector getPartitionDetector() {
    return partitions;
  }

  /** Keeps a connection to {@code worker} for a while, although no channel may need it. */
  synchronized void probeWorker(WorkerAddress worker) {
    if (!isLocal(worker)) {
      OutgoingConnection outgoing = connections.get(worker);
      if (outgoing == null || !outgoing.isUsed) {
        connections.computeIfAbsent(worker, OutgoingConnection::new).markIdle();
      }
    }
  }

  @Override
  public void sendPull(WorkerAddress worker, ChannelPull pull) {
    if (isLocal(worker)) {
      loop.execute(() -> hub.handlePull(localOrigin, pull));
    } else {
      // The hub repeats its pulls when a connection opens.
      acquireConnection(worker).ifPresent(connection -> connection.send(pull));
    }
  }

  @Override
  public void sendProbe(WorkerAddress worker, ChannelPull probe) {
    if (isLocal(worker)) {
      sendPull(worker, probe);
    } else {
      probeWorker(worker);
      findConnection(worker).ifPresent(connection -> connection.send(probe));
    }
  }

  @Override
  public OptionalLong findLastReadNanos(WorkerAddress worker) {
    return isLocal(worker)
        ? OptionalLong.of(loop.getNanoTime())
        : findConnection(worker)
            .map(FrameConnection::findLastReadNanos)
            .orElse(OptionalLong.empty());
  }

  private boolean isLocal(WorkerAddress worker) {
    return worker.getWorker().equals(transport.getIdentity().nodeId());
  }

  private synchronized Optional<FrameConnection> findConnection(WorkerAddress worker) {
    return Optional.ofNullable(connections.get(worker)).flatMap(outgoing -> outgoing.connection);
  }

  @Override
  public synchronized void releaseWorker(WorkerAddress worker) {
    OutgoingConnection outgoing = connections.get(worker);
    if (outgoing != null) {
      outgoing.markIdle();
    }
  }

  @Override
  public synchronized void close() {
    connections.values().forEach(OutgoingConnection::close);
  }

  private synchronized Optional<FrameConnection> acquireConnection(WorkerAddress worker) {
    OutgoingConnection outgoing = connections.computeIfAbsent(worker, OutgoingConnection::new);
    outgoing.isUsed = true;
    return outgoing.connection;
  }

  private synchronized void closeIfUnused(OutgoingConnection outgoing) {
    outgoing.isIdleCheckScheduled = false;
    if (outgoing.isUsed) {
      return;
    }
    Duration timeout = outgoing.isOpen ? IDLE_TIMEOUT : IDLE_OUTAGE_TIMEOUT;
    if (loop.getNanoTime() - outgoing.idleStartNanos < timeout.toNanos()) {
      outgoing.scheduleIdleCheck();
    } else if (connections.remove(outgoing.worker, outgoing)) {
      outgoing.close();
    }
  }

  private final class OutgoingConnection implements FrameHandler, HandshakeLimiter.Handshake {
    final WorkerAddress worker;
    Optional<FrameConnection> connection = Optional.empty();
    boolean isUsed;
    boolean isOpen;
    boolean isIdleCheckScheduled;
    long idleStartNanos;
    private boolean closed;
    private boolean everOpened;

    OutgoingConnection(WorkerAddress worker) {
      this.worker = worker;
      loop.execute(() -> partitions.beginOutage(worker));
      handshakes.addHandshake(this);
    }

    void markIdle() {
      isUsed = false;
      idleStartNanos = loop.getNanoTime();
      scheduleIdleCheck();
    }

    void scheduleIdleCheck() {
      if (!isIdleCheckScheduled) {
        isIdleCheckScheduled = true;
        loop.schedule(IDLE_TIMEOUT, () -> closeIfUnused(this));
      }
    }

    private void setOpen(boolean open) {
      synchronized (PeerConnections.this) {
        if (!closed) {
          isOpen = open;
          loop.execute(
              open ? () -> partitions.endOutage(worker) : () -> partitions.recordFailure(worker));
        }
      }
    }

    @Override
    public void startHandshake() {
      synchronized (PeerConnections.this) {
        if (!closed) {
          connection =
              Optional.of(transport.connectPersistently(NodeAddress.of(worker), SERVICE, this));
        }
      }
    }

    void close() {
      closed = true;
      loop.execute(() -> partitions.endOutage(worker));
      handshakes.removeHandshake(this);
      connection.ifPresent(FrameConnection::close);
    }

    @Override
    public Duration getHandshakeDelay() {
      return everOpened ? RECONNECT_HANDSHAKE_DELAY : Duration.ZERO;
    }

    @Override
    public void onOpen(FrameConnection opened) {
      everOpened = true;
      handshakes.removeHandshake(this);
      setOpen(true);
      loop.execute(() -> hub.handleConnected(worker));
    }

    @Override
    public void onAttemptFailed() {
      setOpen(false);
    }

    @Override
    public void onClosed(FrameConnection origin, IOException cause) {
      setOpen(false);
    }

    @Override
    public void onFrame(FrameConnection origin, byte[] frame) throws IOException {
      loop.execute(hub.prepareData(ChannelData.parseFrom(frame)));
    }
  }

  private final class IncomingConnection implements FrameHandler, PullOrigin {
    private final AnswerBudget.Account account = answerBudget.createAccount();
    private volatile Optional<FrameConnection> connection = Optional.empty();

    @Override
    public void onOpen(FrameConnection opened) {
      connection = Optional.of(opened);
    }

    @Override
    public void onFrame(FrameConnection origin, byte[] frame) throws IOException {
      ChannelPull pull = ChannelPull.parseFrom(frame);
      loop.execute(() -> hub.handlePull(this, pull));
    }

    @Override
    public void onClosed(FrameConnection closed, IOException cause) {
      connection = Optional.empty();
      account.clearQueuedBytes();
    }

    @Override
    public void onWritable(FrameConnection writable) {
      account.clearQueuedBytes();
    }

    @Override
    public void sendData(ChannelData data) {
      connection.ifPresent(open -> open.send(data));
      account.addQueuedBytes(data.getRecords().size());
      if (connection.map(FrameConnection::isWritable).orElse(true)) {
        account.clearQueuedBytes();
      }
    }

    @Override
    public boolean tryReserveBytes(int byteCount) {
      return account.tryReserveBytes(byteCount);
    }

    @Override
    public void releaseBytes(int byteCount) {
      account.releaseBytes(byteCount);
    }
  }

  private final class LocalOrigin implements PullOrigin {
    /** Copies the records, since a small view would keep the sender's whole read in memory. */
    @Override
    public void sendData(ChannelData data) {
      loop.execute(
          () -> {
            ByteString records = ByteString.copyFrom(data.getRecords().asReadOnlyByteBuffer());
            hub.handleData(data.toBuilder().setRecords(records).build());
          });
    }
  }
}
