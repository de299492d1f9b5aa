package dev.freezeframe.simulator;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.UnreachablePeers;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.worker.attempt.AttemptPorts;
import dev.freezeframe.worker.attempt.ConditionEvaluator;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.attempt.TaskExecution;
import dev.freezeframe.worker.channel.endpoint.ChannelHub;
import dev.freezeframe.worker.control.WorkerController;
import dev.freezeframe.worker.control.WorkerPorts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One incarnation of a worker: the production {@link WorkerController} and {@link ChannelHub} on
 * simulated ports, and a watchdog that continues while the process is stalled.
 */
final class SimulatedWorker implements SimulatedNode, WorkerPorts {
  /** The label whose value is the worker's ID. */
  static final String ID_LABEL = "id";

  static final long TRANSFER_BYTES_PER_MS = 89_000;

  private static final Duration EXIT_DELAY = Duration.ofMillis(50);

  /** As in a real worker, which then exits with the handover unfinished. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(15);

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final WorkerDescriptor registration;
  private final SimulatedLogStorage logStorage;
  private final ChannelHub hub;
  private final WorkerController controller;
  private final Map<String, Dialer<SimulatedCoordinator>> coordinatorDialers = new HashMap<>();
  private final Map<WorkerId, Consumer<CoordinatorFrame>> childConnections = new HashMap<>();
  private final List<SimulatedAttempt> attempts = new ArrayList<>();
  private Optional<Dialer<SimulatedWorker>> relayDialer = Optional.empty();
  private Topology topology = Topology.getDefaultInstance();
  private long watchdogDeadlineNanos;
  private boolean hasExited;
  private double cpuSpeed = 1;
  private double transferSpeed = 1;

  SimulatedWorker(Simulation simulation, WorkerAddress address) {
    this.simulation = simulation;
    process = new SimulatedProcess(simulation.events, address.getWorker());
    registration =
        WorkerDescriptor.newBuilder()
            .setIncarnation(
                Incarnation.newBuilder()
                    .setWorker(address.getWorker())
                    .setNonce(simulation.events.drawLong()))
            .setAddress(address)
            .setFileSystemId(address.getWorker())
            .setInstallationId(address.getMachine())
            .setSlots(simulation.shape.slotCount())
            .setMemoryBytes(ClusterShape.WORKER_MEMORY_BYTES)
            .putLabels(ID_LABEL, address.getWorker())
            .build();
    logStorage = new SimulatedLogStorage(simulation, process);
    hub = new ChannelHub(process, new SimulatedPeerNetwork(simulation, this), logStorage);
    controller =
        new WorkerController(
            registration,
            ClusterShape.LEASE_DURATION,
            process,
            this,
            this::createPorts,
            this::evaluateConditions);
    controller.start();
    simulation.getCoordinators().forEach(coordinator -> connectToCoordinator(coordinator.getId()));
  }

  @Override
  public SimulatedProcess getProcess() {
    return process;
  }

  WorkerId getWorkerId() {
    return WorkerId.of(registration.getAddress());
  }

  WorkerDescriptor getRegistration() {
    return registration;
  }

  SimulatedLogStorage getLogStorage() {
    return logStorage;
  }

  ChannelHub getHub() {
    return hub;
  }

  Optional<SimulatedWorker> findReachablePeer() {
    return topology.getPeersList().stream()
        .map(peer -> simulation.getWorker(peer.getWorker()))
        .filter(peer -> simulation.network.canConnect(process, peer.process))
        .findFirst();
  }

  void setLowDiskSpace(boolean isLow) {
    controller.setLowDiskSpace(isLow);
  }

  void setWithheldCpuPercent(int percent) {
    controller.setWithheldCpuPercent(percent);
  }

  /**
   * Slows what begins from now on to {@code percent} of its speed, and reports that as stolen time.
   */
  void setCpuPercent(int percent) {
    cpuSpeed = percent / 100.0;
    setTransferPercent(percent);
    setWithheldCpuPercent(100 - percent);
  }

  /** Slows the saves and fetches that begin from now on, which the worker does not notice. */
  void setTransferPercent(int percent) {
    transferSpeed = percent / 100.0;
  }

  Duration getComputeDuration(Duration normalDuration) {
    Duration duration = Duration.ofNanos((long) ((double) normalDuration.toNanos() / cpuSpeed));
    if (cpuSpeed < 1) {
      simulation.excuseDelay(duration);
    }
    return duration;
  }

  Duration getTransferDuration(long sizeBytes) {
    return Duration.ofMillis((long) ((double) sizeBytes / TRANSFER_BYTES_PER_MS / transferSpeed));
  }

  WorkerAddress getAddress() {
    return registration.getAddress();
  }

  void setUnreachablePeers(UnreachablePeers peers) {
    controller.setUnreachablePeers(peers);
  }

  /** Reacts to SIGTERM as {@code WorkerNode} does, and starts again after {@code downtime}. */
  void terminate(Duration downtime) {
    process.execute(() -> controller.beginDeparture(() -> exitProcess(downtime)));
    process.schedule(HANDOVER_TIMEOUT, () -> exitProcess(downtime));
  }

  private void exitProcess(Duration downtime) {
    if (hasExited) {
      return;
    }
    killTasks();
    hasExited = true;
    WorkerFrame exit =
        WorkerFrame.newBuilder()
            .setExitedIncarnation(registration.getIncarnation().getNonce())
            .build();
    simulation.getCoordinators().forEach(replica -> sendToCoordinator(replica.getId(), exit));
    // The control thread has stopped, and the frame is being delivered.
    process.stall(downtime.plus(EXIT_DELAY).plus(EXIT_DELAY));
    simulation.events.schedule(EXIT_DELAY, () -> simulation.crashNode(this, downtime));
  }

  /** Returns whether this incarnation has killed its tasks and reported its exit. */
  boolean hasExited() {
    return hasExited;
  }

  /** Kills the tasks, as the kernel does when their worker ends. */
  void killTasks() {
    attempts.forEach(attempt -> attempt.task.kill());
  }

  void checkWatchdog() {
    if (process.getNanoTime() - watchdogDeadlineNanos >= 0) {
      attempts.stream()
          .filter(attempt -> attempt.task.isExecuting())
          .forEach(attempt -> attempt.terminate(Termination.Cause.LOST));
    }
  }

  @Override
  public void sendToCoordinator(String coordinator, WorkerFrame frame) {
    Optional.ofNullable(coordinatorDialers.get(coordinator))
        .flatMap(Dialer::getLink)
        .ifPresent(
            link ->
                link.connection()
                    .sendToServer(
                        frame,
                        _ -> link.server().getCoordinator().onWorkerFrame(getWorkerId(), frame)));
  }

  @Override
  public void sendToChild(WorkerId worker, CoordinatorFrame frame) {
    childConnections.getOrDefault(worker, _ -> {}).accept(frame);
  }

  @Override
  public void sendToRelay(EpochReport report) {
    relayDialer
        .flatMap(Dialer::getLink)
        .ifPresent(
            link ->
                link.connection().sendToServer(report, link.server().controller::onChildReport));
  }

  @Override
  public void applyTopology(Topology next) {
    if (!next.getRelay().equals(topology.getRelay())) {
      relayDialer.ifPresent(dialer -> process.execute(dialer::stop));
      relayDialer =
          next.hasRelay()
              ? Optional.of(connectToRelay(next.getRelay().getWorker()))
              : Optional.empty();
    }
    topology = next;
    getHub().setPeers(next.getPeersList());
  }

  @Override
  public void setLeader(String coordinator) {
    // Attempts read their specification from the committed state instead of asking the leader.
  }

  @Override
  public void extendLease(long expiryNanos) {
    hub.extendLease(expiryNanos);
    watchdogDeadlineNanos = expiryNanos + ClusterShape.WATCHDOG_GRACE.toNanos();
    process.scheduleOutside(
        Duration.ofNanos(watchdogDeadlineNanos - process.getNanoTime()), this::checkWatchdog);
  }

  private void connectToCoordinator(String id) {
    Consumer<Dialer.Link<SimulatedCoordinator>> openHandler =
        link -> {
          controller.onCoordinatorConnected(id);
          link.server()
              .acceptWorker(
                  getWorkerId(),
                  link.connection(),
                  frame -> controller.onCoordinatorFrame(id, frame));
        };
    coordinatorDialers.put(
        id,
        new Dialer<>(
            simulation,
            process,
            () -> simulation.getCoordinator(id),
            openHandler,
            () -> controller.onCoordinatorDisconnected(id)));
  }

  private Dialer<SimulatedWorker> connectToRelay(String id) {
    Consumer<Dialer.Link<SimulatedWorker>> openHandler =
        link -> {
          controller.onRelayConnected(id);
          link.server()
              .childConnections
              .put(
                  getWorkerId(),
                  frame -> link.connection().sendToClient(frame, controller::onRelayFrame));
        };
    return new Dialer<>(
        simulation,
        process,
        () -> simulation.getWorker(id),
        openHandler,
        controller::onRelayDisconnected);
  }

  private AttemptPorts createPorts(
      AttemptId id,
      TaskExecution.Listener executionListener,
      TaskEndpoint.Listener endpointListener) {
    var attempt =
        new SimulatedAttempt(
            simulation, this, hub.createEndpoint(id, endpointListener), executionListener);
    attempts.add(attempt);
    simulation.checker.addAttempt(attempt);
    return new AttemptPorts(
        simulation.interceptor.decorateExecution(attempt),
        new CheckedEndpoint(simulation.state, attempt));
  }

  private void evaluateConditions(
      List<Breakpoint> breakpoints,
      ConditionEvaluator.Context context,
      Consumer<ConditionEvaluator.Selection> onSelected) {
    // Every condition means "this is the task's first attempt".
    List<Breakpoint> matching =
        breakpoints.stream()
            .filter(breakpoint -> !breakpoint.hasCondition() || context.attempt().getNumber() == 1)
            .toList();
    process.schedule(
        simulation.drawIoDelay(),
        () -> onSelected.accept(new ConditionEvaluator.Selection(matching, Map.of())));
  }
}
