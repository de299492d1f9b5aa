package dev.freezeframe.worker.node;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.ControlServices;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.HaltingControlThread;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.WorkerFrameSender;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.worker.control.WorkerController;
import dev.freezeframe.worker.control.WorkerPorts;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker's control connections: to every coordinator replica, to its relay, and from the workers
 * whose relay it is. It is confined to the control thread, which is also their event loop.
 */
public final class ControlLinks {
  /** Short, because a follower may have become the leader during the partition. */
  private static final Duration FOLLOWER_HANDSHAKE_DELAY = Duration.ofMillis(300);

  private static final Duration RELAY_HANDSHAKE_DELAY = Duration.ofMillis(500);

  private final Transport transport;
  private final HaltingControlThread thread;
  private final KnownCoordinators knownCoordinators;
  private final Map<String, FrameConnection> coordinators = new HashMap<>();
  private final Map<String, WorkerFrameSender> coordinatorSenders = new HashMap<>();
  private final Map<WorkerId, FrameConnection> children = new HashMap<>();
  private WorkerAddress relayAddress = WorkerAddress.getDefaultInstance();
  private Optional<String> lastLeader = Optional.empty();
  private Optional<CompletableFuture<Boolean>> exitReply = Optional.empty();
  private @Nullable FrameConnection relay;
  private @Nullable WorkerController controller;

  public ControlLinks(
      Transport transport, HaltingControlThread thread, KnownCoordinators knownCoordinators) {
    this.transport = transport;
    this.thread = thread;
    this.knownCoordinators = knownCoordinators;
  }

  /** Starts connecting, and delivering events to {@code controller}. */
  public void start(WorkerController controller) {
    this.controller = controller;
    transport.registerService(ControlServices.RELAY, ChildHandler::new);
    updateCoordinatorConnections();
  }

  /** See {@link WorkerController#beginDeparture}. Thread-safe. */
  CompletableFuture<Boolean> beginDeparture() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    thread.execute(() -> requireNonNull(controller).beginDeparture(() -> result.complete(true)));
    return result;
  }

  /**
   * Tells the leader that no task is left, and returns whether it has answered. Thread-safe, and
   * works after the control thread has been stopped.
   */
  CompletableFuture<Boolean> reportExit(Incarnation incarnation) {
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    WorkerFrame frame =
        WorkerFrame.newBuilder().setExitedIncarnation(incarnation.getNonce()).build();
    transport
        .getControlExecutor()
        .execute(
            () -> {
              exitReply = Optional.of(reply);
              lastLeader
                  .flatMap(this::findSender)
                  .ifPresentOrElse(sender -> sender.sendFrame(frame), () -> reply.complete(false));
            });
    return reply;
  }

  /** Keeps connections to exactly the known coordinators. */
  void updateCoordinatorConnections() {
    for (String id : List.copyOf(coordinators.keySet())) {
      if (knownCoordinators.findAddress(id).isEmpty()) {
        requireNonNull(coordinators.remove(id)).close();
      }
    }
    for (CoordinatorEndpoint endpoint : knownCoordinators.getEndpoints()) {
      coordinators.computeIfAbsent(
          endpoint.id(),
          _ ->
              transport.connectPersistently(
                  endpoint.getNodeAddress(),
                  ControlServices.COORDINATOR,
                  new CoordinatorHandler(endpoint.id())));
    }
  }

  /** Returns ports that send over these links, and pass every other effect to a callback. */
  public WorkerPorts createPorts(
      Consumer<Topology> onTopology, Consumer<String> onLeader, LongConsumer onLeaseExpiry) {
    return new WorkerPorts() {
      @Override
      public void sendToCoordinator(String coordinator, WorkerFrame frame) {
        findSender(coordinator).ifPresent(sender -> sender.sendFrame(frame));
      }

      @Override
      public void sendToChild(WorkerId worker, CoordinatorFrame frame) {
        sendIfPresent(children.get(worker), frame);
      }

      @Override
      public void sendToRelay(EpochReport report) {
        sendIfPresent(relay, report);
      }

      @Override
      public void applyTopology(Topology topology) {
        connectToRelay(topology);
        onTopology.accept(topology);
      }

      @Override
      public void setLeader(String coordinator) {
        lastLeader = Optional.of(coordinator);
        onLeader.accept(coordinator);
      }

      @Override
      public void extendLease(long expiryNanos) {
        onLeaseExpiry.accept(expiryNanos);
      }
    };
  }

  private void connectToRelay(Topology topology) {
    if (topology.getRelay().equals(relayAddress)) {
      return;
    }
    // The old connection reports its close long before the new one has finished a handshake.
    if (relay != null) {
      relay.close();
    }
    relayAddress = topology.getRelay();
    relay =
        topology.hasRelay()
            ? transport.connectPersistently(
                NodeAddress.of(relayAddress), ControlServices.RELAY, new RelayHandler())
            : null;
  }

  private Optional<WorkerFrameSender> findSender(String coordinator) {
    return Optional.ofNullable(coordinatorSenders.get(coordinator));
  }

  private static void sendIfPresent(@Nullable FrameConnection connection, MessageLite message) {
    if (connection != null) {
      connection.send(message);
    }
  }

  private void deliverEvent(Consumer<WorkerController> event) {
    thread.runInline(() -> event.accept(requireNonNull(controller)));
  }

  private final class CoordinatorHandler implements FrameHandler {
    private final String coordinator;

    CoordinatorHandler(String coordinator) {
      this.coordinator = coordinator;
    }

    @Override
    public Duration getHandshakeDelay() {
      return lastLeader.map(coordinator::equals).orElse(true)
          ? Duration.ZERO
          : FOLLOWER_HANDSHAKE_DELAY;
    }

    @Override
    public void onOpen(FrameConnection connection) {
      coordinatorSenders.put(coordinator, new WorkerFrameSender(connection));
      deliverEvent(target -> target.onCoordinatorConnected(coordinator));
    }

    @Override
    public void onWritable(FrameConnection connection) {
      findSender(coordinator).ifPresent(WorkerFrameSender::sendPendingFrames);
    }

    @Override
    public void onFrame(FrameConnection connection, byte[] bytes) throws IOException {
      CoordinatorFrame frame = CoordinatorFrame.parseFrom(bytes);
      if (frame.hasOfferedSession()) {
        exitReply.ifPresent(reply -> reply.complete(true));
      }
      if (frame.hasCoordinators()) {
        knownCoordinators.recordAnnouncement(coordinator, frame.getCoordinators());
      } else {
        deliverEvent(target -> target.onCoordinatorFrame(coordinator, frame));
      }
    }

    @Override
    public void onClosed(FrameConnection connection, IOException cause) {
      coordinatorSenders.remove(coordinator);
      if (lastLeader.equals(Optional.of(coordinator))) {
        exitReply.ifPresent(reply -> reply.complete(false));
      }
      knownCoordinators.recordDisconnect(coordinator);
      deliverEvent(target -> target.onCoordinatorDisconnected(coordinator));
    }
  }

  private final class RelayHandler implements FrameHandler {
    @Override
    public Duration getHandshakeDelay() {
      return RELAY_HANDSHAKE_DELAY;
    }

    @Override
    public void onOpen(FrameConnection connection) {
      deliverEvent(target -> target.onRelayConnected(connection.getPeer().nodeId()));
    }

    @Override
    public void onFrame(FrameConnection connection, byte[] bytes) throws IOException {
      CoordinatorFrame frame = CoordinatorFrame.parseFrom(bytes);
      deliverEvent(target -> target.onRelayFrame(frame));
    }

    @Override
    public void onClosed(FrameConnection connection, IOException cause) {
      deliverEvent(WorkerController::onRelayDisconnected);
    }
  }

  private final class ChildHandler implements FrameHandler {
    @Override
    public void onOpen(FrameConnection connection) {
      FrameConnection replaced =
          children.put(new WorkerId(connection.getPeer().nodeId()), connection);
      if (replaced != null) {
        replaced.close();
      }
    }

    @Override
    public void onFrame(FrameConnection connection, byte[] bytes) throws IOException {
      EpochReport report = EpochReport.parseFrom(bytes);
      String child = connection.getPeer().nodeId();
      if (!report.getWorker().getWorker().equals(child)) {
        throw new ProtocolException(child + " sent a report of " + report.getWorker().getWorker());
      }
      deliverEvent(target -> target.onChildReport(report));
    }

    @Override
    public void onClosed(FrameConnection connection, IOException cause) {
      children.remove(new WorkerId(connection.getPeer().nodeId()), connection);
    }
  }
}
