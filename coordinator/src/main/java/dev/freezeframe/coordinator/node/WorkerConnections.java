package dev.freezeframe.coordinator.node;

import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.CoordinatorList;
import dev.freezeframe.protocol.WorkerContacts;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.WorkerFrameAssembler;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;

/** The newest control connection of each worker, which is named by its certificate. */
final class WorkerConnections {
  /**
   * A worker that gets this far ahead of the control thread is disconnected, and resynchronizes.
   */
  private static final int MAX_QUEUED_FRAMES_PER_WORKER = 4096;

  /** A slice takes a few milliseconds, and its records share one log entry. */
  private static final int MAX_EVENTS_PER_SLICE = 128;

  private final Executor thread;
  private final IntConsumer workerCountListener;

  /** Confined to the control thread. */
  private final Map<WorkerId, FrameConnection> connections = new HashMap<>();

  /** The open connections. Written on the event loops, so that a busy control thread hides none. */
  private final Map<Handler, WorkerId> openHandlers = new ConcurrentHashMap<>();

  private Optional<CoordinatorFrame> announcement = Optional.empty();

  /** Calls {@code workerCountListener} on the control thread whenever a worker connects. */
  WorkerConnections(ControlThread thread, IntConsumer workerCountListener) {
    this.thread = new SlicedExecutor(thread, MAX_EVENTS_PER_SLICE);
    this.workerCountListener = workerCountListener;
  }

  FrameHandler createHandler(Coordinator coordinator) {
    return new Handler(coordinator);
  }

  /** Must be called on the control thread. Drops the frame if the worker is not connected. */
  void sendFrame(WorkerId worker, CoordinatorFrame frame) {
    FrameConnection connection = connections.get(worker);
    if (connection != null) {
      connection.send(frame);
    }
  }

  /** Lists the workers that have sent a frame within {@code window}. Thread-safe. */
  WorkerContacts getContacts(Duration window) {
    long nowNanos = System.nanoTime();
    return WorkerContacts.newBuilder()
        .setConnectedCount(Set.copyOf(openHandlers.values()).size())
        .addAllRecentSenders(
            openHandlers.entrySet().stream()
                .filter(entry -> nowNanos - entry.getKey().lastFrameNanos < window.toNanos())
                .map(entry -> entry.getValue().value())
                .distinct()
                .toList())
        .build();
  }

  /** Tells every worker, now and when it connects, which replicas exist. Thread-safe. */
  void announceCoordinators(List<CoordinatorEndpoint> members) {
    CoordinatorList.Builder list = CoordinatorList.newBuilder();
    members.forEach(member -> list.addCoordinators(member.toMessage()));
    CoordinatorFrame frame = CoordinatorFrame.newBuilder().setCoordinators(list).build();
    thread.execute(
        () -> {
          if (!members.isEmpty() && !announcement.equals(Optional.of(frame))) {
            announcement = Optional.of(frame);
            connections.values().forEach(connection -> connection.send(frame));
          }
        });
  }

  private final class Handler implements FrameHandler {
    private final Coordinator coordinator;
    private final WorkerFrameAssembler assembler = new WorkerFrameAssembler();
    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_FRAMES_PER_WORKER);

    /** Begins far in the past, since a connection that has only been opened asks for nothing. */
    private volatile long lastFrameNanos = System.nanoTime() - Duration.ofDays(365).toNanos();

    Handler(Coordinator coordinator) {
      this.coordinator = coordinator;
    }

    @Override
    public void onOpen(FrameConnection connection) {
      WorkerId worker = new WorkerId(connection.getPeer().nodeId());
      openHandlers.put(this, worker);
      thread.execute(
          () -> {
            FrameConnection replaced = connections.put(worker, connection);
            if (replaced != null) {
              replaced.close();
            }
            announcement.ifPresent(connection::send);
            coordinator.onWorkerConnected(worker);
            workerCountListener.accept(connections.size());
          });
    }

    @Override
    public void onFrame(FrameConnection connection, byte[] bytes) throws IOException {
      lastFrameNanos = System.nanoTime();
      Optional<WorkerFrame> frame = assembler.parseFrame(bytes);
      if (frame.isEmpty()) {
        return;
      }
      WorkerId worker = new WorkerId(connection.getPeer().nodeId());
      if (!queueCapacity.tryAcquire()) {
        throw new IOException(
            "worker %s has more than %d unprocessed frames"
                .formatted(worker, MAX_QUEUED_FRAMES_PER_WORKER));
      }
      thread.execute(
          () -> {
            queueCapacity.release();
            if (connection.equals(connections.get(worker))) {
              coordinator.onWorkerFrame(worker, frame.get());
            }
          });
    }

    @Override
    public void onClosed(FrameConnection connection, IOException cause) {
      openHandlers.remove(this);
      WorkerId worker = new WorkerId(connection.getPeer().nodeId());
      thread.execute(
          () -> {
            if (connections.remove(worker, connection)) {
              coordinator.onWorkerDisconnected(worker);
            }
          });
    }
  }
}
