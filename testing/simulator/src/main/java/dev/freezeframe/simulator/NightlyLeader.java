package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.coordinator.control.CoordinatorPorts;
import dev.freezeframe.coordinator.control.CoordinatorSettings;
import dev.freezeframe.coordinator.control.Revalidator;
import dev.freezeframe.coordinator.storage.maintenance.MaintenancePorts;
import dev.freezeframe.coordinator.storage.maintenance.MaintenanceSettings;
import dev.freezeframe.coordinator.storage.maintenance.StorageMaintenance;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.config.ClusterTimeouts;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The production {@link Coordinator} and {@link StorageMaintenance} of a leader that never fails.
 */
final class NightlyLeader implements ControlThread, CoordinatorPorts, MaintenancePorts {
  static final String ID = "coordinator";
  static final Duration NETWORK_DELAY = Duration.ofMillis(2);

  private static final Duration COMMIT_DELAY = Duration.ofMillis(5);

  final Coordinator coordinator;

  private final NightlyModel model;
  private final EventQueue events;

  NightlyLeader(NightlyModel model, EventQueue events, boolean replacesLateAttempts) {
    this.model = model;
    this.events = events;
    var settings =
        new CoordinatorSettings(
            ClusterTimeouts.DEFAULT
                .leaseDuration()
                .plus(ClusterTimeouts.DEFAULT.watchdogGrace())
                .plus(ClusterTimeouts.DEFAULT.driftMargin()),
            CoordinatorSettings.DEFAULT_RELAY_GROUP_SIZE,
            /* minRelayedWorkerCount= */ Integer.MAX_VALUE,
            CoordinatorSettings.DEFAULT_PACED_FRAMES_PER_INTERVAL,
            CoordinatorSettings.DEFAULT_MAX_UNFINISHED_PLAN_BYTES,
            CoordinatorSettings.DEFAULT_MAX_TASKS_PER_STEP,
            replacesLateAttempts);
    coordinator = new Coordinator(settings, this, this);
    coordinator.onLeadershipStarted(1);
    var maintenanceSettings =
        new MaintenanceSettings(
            ClusterShape.UNLIMITED_RETENTION, ClusterTimeouts.DEFAULT.artifactLossGrace());
    new StorageMaintenance(coordinator.getService(), maintenanceSettings, this, this).start();
  }

  @Override
  public long getNanoTime() {
    return events.getNanoTime();
  }

  @Override
  public void execute(Runnable action) {
    events.schedule(Duration.ZERO, action);
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    events.schedule(delay, action);
  }

  @Override
  public void proposeBatch(RecordBatch batch) {
    events.schedule(COMMIT_DELAY, () -> coordinator.onCommitted(batch));
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> onResult) {
    events.schedule(COMMIT_DELAY, () -> onResult.accept(true));
  }

  @Override
  public void sendToWorker(WorkerId id, CoordinatorFrame frame) {
    NightlyWorker worker = model.getWorker(id);
    worker.schedule(NETWORK_DELAY, () -> worker.controller.onCoordinatorFrame(ID, frame));
  }

  @Override
  public void reachVerdicts(Revalidator.Request request, Consumer<List<Verdict>> onReached) {
    throw new IllegalStateException("the nightly has no observations to revalidate");
  }

  @Override
  public long getWallTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(events.getNanoTime());
  }

  @Override
  public CompletableFuture<PinInventory> listPins(WorkerAddress worker) {
    return checkPins(worker, List.of());
  }

  @Override
  public CompletableFuture<PinInventory> checkPins(WorkerAddress address, List<Bundle> bundles) {
    PinInventory.Builder inventory =
        PinInventory.newBuilder().setIncarnation(model.getWorker(WorkerId.of(address)).incarnation);
    bundles.forEach(bundle -> inventory.addPinsBuilder().setBundleId(bundle.getId()));
    return replyIfAlive(address, inventory.build());
  }

  @Override
  public CompletableFuture<SavedBundle> describeLog(WorkerAddress worker, AttemptId attempt) {
    return replyIfAlive(worker, SavedBundle.getDefaultInstance());
  }

  @Override
  public CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage) {
    return replyIfAlive(worker, garbage);
  }

  @Override
  public CompletableFuture<Incarnation> replicateBundle(
      WorkerAddress target, Bundle bundle, List<WorkerAddress> sources) {
    NightlyWorker worker = model.getWorker(WorkerId.of(target));
    CompletableFuture<Incarnation> receipt = new CompletableFuture<>();
    model.hardware.startTransfer(
        List.of(model.getWorker(WorkerId.of(sources.getFirst())).machine),
        worker.machine,
        bundle.getEntries(0).getFile().getSizeBytes(),
        isComplete -> {
          if (isComplete) {
            worker.machine.storedOutputs.set(parseTask(bundle.getId()));
            receipt.complete(worker.incarnation);
          } else {
            receipt.completeExceptionally(new IOException("a machine has died"));
          }
        });
    return receipt;
  }

  @Override
  public List<WorkerAddress> sortByHealth(List<WorkerAddress> workers) {
    return workers;
  }

  @Override
  public void reportFailure(Throwable failure) {
    // A future would swallow an exception that is thrown here.
    execute(
        () -> {
          throw new IllegalStateException("storage maintenance failed: " + failure, failure);
        });
  }

  /** The ID of an attempt's bundle is RUN.TASK.ATTEMPT. */
  private static int parseTask(String bundleId) {
    return Integer.parseInt(
        bundleId.substring(bundleId.indexOf('.') + 1, bundleId.lastIndexOf('.')));
  }

  private <T> CompletableFuture<T> replyIfAlive(WorkerAddress worker, T reply) {
    return model.getWorker(WorkerId.of(worker)).machine.isAlive
        ? CompletableFuture.completedFuture(reply)
        : CompletableFuture.failedFuture(new IOException(worker.getWorker() + " has died"));
  }
}
