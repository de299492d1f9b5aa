package dev.freezeframe.coordinator.node;

import dev.freezeframe.coordinator.applier.RunManager;
import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.coordinator.node.PriorityEventQueue.Priority;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.CoordinatorList;
import dev.freezeframe.protocol.WorkerContacts;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerReport;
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

  /** The source of the events that belong to no worker. No worker ID is empty. */
  private static final String REPLICA_SOURCE = "";

  private final PriorityEventQueue events;
  private final IntConsumer workerCountListener;

  /** Confined to the control thread. */
  private final Map<WorkerId, PacedSender> connections = new HashMap<>();

  /** The open connections. Written on the event loops, so that a busy control thread hides none. */
  private final Map<Handler, WorkerId> openHandlers = new ConcurrentHashMap<>();

  private Optional<CoordinatorFrame> announcement = Optional.empty();

  /**
   * Both listeners are called on the control thread: {@code workerCountListener} whenever a worker
   * connects, and {@code backlogListener} with the number of frames that wait for that thread.
   */
  WorkerConnections(
      ControlThread thread, IntConsumer workerCountListener, IntConsumer backlogListener) {
    this.events =
        new PriorityEventQueue(
            thread, thread::executeUrgently, MAX_EVENTS_PER_SLICE, backlogListener);
    this.workerCountListener = workerCountListener;
  }

  FrameHandler createHandler(Coordinator coordinator) {
    return new Handler(coordinator);
  }

  /** Must be called on the control thread. Drops the frame if the worker is not connected. */
  void sendFrame(WorkerId worker, CoordinatorFrame frame) {
    PacedSender sender = connections.get(worker);
    if (sender != null) {
      sender.sendFrame(frame);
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
    events.addEvent(
        REPLICA_SOURCE,
        Priority.LEASE,
        () -> {
          if (!members.isEmpty() && !announcement.equals(Optional.of(frame))) {
            announcement = Optional.of(frame);
            connections.values().forEach(sender -> sender.sendFrame(frame));
          }
        });
  }

  /** Returns the sender of {@code connection}, unless a newer connection has replaced it. */
  private Optional<PacedSender> findSender(FrameConnection connection) {
    return Optional.ofNullable(connections.get(new WorkerId(connection.getPeer().nodeId())))
        .filter(sender -> sender.getConnection().equals(connection));
  }

  private void addEvent(FrameConnection connection, Priority priority, Runnable action) {
    events.addEvent(connection.getPeer().nodeId(), priority, action);
  }

  static Priority getPriority(WorkerFrame frame) {
    WorkerReport report = frame.getReport();
    if (frame.hasRelayed() || isAwaitedByDebugger(report)) {
      return Priority.DEBUGGER;
    }
    return !frame.hasReport() || report.hasLeaseRequest() ? Priority.LEASE : Priority.NORMAL;
  }

  /** Every worker confirms a run's first directive, but only later ones come from a command. */
  private static boolean isAwaitedByDebugger(WorkerReport report) {
    return report.getHitsCount() > 0
        || report.getStepEndsCount() > 0
        || report.getReapedCount() > 0
        || report.getEpochsList().stream()
            .anyMatch(epoch -> epoch.getDirectiveVersion() > RunManager.FIRST_DIRECTIVE_VERSION);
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
      addEvent(
          connection,
          Priority.LEASE,
          () -> {
            PacedSender replaced =
                connections.put(worker, new PacedSender(connection, System::nanoTime));
            if (replaced != null) {
              replaced.getConnection().close();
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
      addEvent(
          connection,
          getPriority(frame.get()),
          () -> {
            queueCapacity.release();
            if (findSender(connection).isPresent()) {
              coordinator.onWorkerFrame(worker, frame.get());
            }
          });
    }

    @Override
    public void onWritable(FrameConnection connection) {
      addEvent(
          connection,
          Priority.LEASE,
          () -> findSender(connection).ifPresent(PacedSender::sendPendingFrames));
    }

    @Override
    public void onClosed(FrameConnection connection, IOException cause) {
      openHandlers.remove(this);
      WorkerId worker = new WorkerId(connection.getPeer().nodeId());
      addEvent(
          connection,
          Priority.LEASE,
          () -> {
            if (findSender(connection).isPresent()) {
              connections.remove(worker);
              coordinator.onWorkerDisconnected(worker);
            }
          });
    }
  }
}
