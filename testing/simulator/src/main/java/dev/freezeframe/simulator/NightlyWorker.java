package dev.freezeframe.simulator;

import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.config.ClusterTimeouts;
import dev.freezeframe.worker.attempt.AttemptPorts;
import dev.freezeframe.worker.control.WorkerController;
import dev.freezeframe.worker.control.WorkerPorts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The production {@link WorkerController} with one slot, which runs {@link NightlyAttempt}s. */
final class NightlyWorker implements ControlThread, WorkerPorts {
  final NightlyMachine machine;
  final Incarnation incarnation;
  final WorkerController controller;

  /** The bytes per second of the latest large upload to each peer. */
  final Map<NightlyWorker, Double> uploadRates = new LinkedHashMap<>();

  /** The large uploads to this worker. */
  final List<NightlyHardware.Job> receivedUploads = new ArrayList<>();

  private final NightlyModel model;
  private List<WorkerAddress> peers = List.of();
  private boolean hasExited;

  NightlyWorker(NightlyModel model, NightlyMachine machine, WorkerId id) {
    this.model = model;
    this.machine = machine;
    incarnation = Incarnation.newBuilder().setWorker(id.value()).setNonce(1).build();
    WorkerDescriptor registration =
        WorkerDescriptor.newBuilder()
            .setIncarnation(incarnation)
            .setAddress(
                WorkerAddress.newBuilder().setWorker(id.value()).setMachine(machine.id.value()))
            .setFileSystemId(machine.id.value())
            .setInstallationId(id.value())
            .setSlots(1)
            .build();
    controller =
        new WorkerController(
            registration,
            ClusterTimeouts.DEFAULT.leaseDuration(),
            this,
            this,
            (attemptId, listener, _) -> {
              var attempt = new NightlyAttempt(model, this, attemptId, listener);
              return new AttemptPorts(attempt, attempt);
            },
            (_, _, _) -> {
              throw new IllegalStateException("the nightly has no breakpoints");
            });
  }

  void start() {
    controller.start();
    controller.onCoordinatorConnected(NightlyLeader.ID);
    model.leader.coordinator.onWorkerConnected(WorkerId.of(incarnation));
  }

  /** Reacts to SIGTERM. The machine dies with its last worker. */
  void terminate() {
    controller.beginDeparture(
        () -> {
          sendToCoordinator(
              NightlyLeader.ID,
              WorkerFrame.newBuilder().setExitedIncarnation(incarnation.getNonce()).build());
          hasExited = true;
          machine.isAlive = machine.workers.stream().anyMatch(worker -> !worker.hasExited);
        });
  }

  List<NightlyWorker> listLivePeers() {
    return peers.stream()
        .map(peer -> model.getWorker(WorkerId.of(peer)))
        .filter(NightlyWorker::isAlive)
        .toList();
  }

  boolean isAlive() {
    return machine.isAlive && !hasExited;
  }

  @Override
  public long getNanoTime() {
    return model.leader.getNanoTime();
  }

  @Override
  public void execute(Runnable action) {
    schedule(Duration.ZERO, action);
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    model.leader.schedule(
        delay,
        () -> {
          if (isAlive()) {
            action.run();
          }
        });
  }

  @Override
  public void sendToCoordinator(String coordinator, WorkerFrame frame) {
    model.leader.schedule(
        NightlyLeader.NETWORK_DELAY,
        () -> model.leader.coordinator.onWorkerFrame(WorkerId.of(incarnation), frame));
  }

  @Override
  public void sendToChild(WorkerId worker, CoordinatorFrame frame) {
    throw new IllegalStateException("the model has no relays");
  }

  @Override
  public void sendToRelay(EpochReport report) {
    throw new IllegalStateException("the model has no relays");
  }

  @Override
  public void applyTopology(Topology topology) {
    peers = topology.getPeersList();
  }

  @Override
  public void setLeader(String coordinator) {}

  @Override
  public void extendLease(long expiryNanos) {}
}
