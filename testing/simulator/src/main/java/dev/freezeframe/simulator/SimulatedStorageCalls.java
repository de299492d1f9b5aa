package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.storage.maintenance.MaintenancePorts;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Carries the calls of one replica's storage maintenance to the disks. A request may take effect
 * twice, or after its caller has given up.
 */
record SimulatedStorageCalls(Simulation simulation, SimulatedCoordinator caller)
    implements MaintenancePorts {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  @Override
  public CompletableFuture<PinInventory> listPins(WorkerAddress worker) {
    return callWorker(worker, (_, disk) -> Optional.of(disk.getInventory()));
  }

  @Override
  public CompletableFuture<PinInventory> checkPins(WorkerAddress worker, List<Bundle> bundles) {
    return listPins(worker);
  }

  @Override
  public CompletableFuture<SavedBundle> describeLog(WorkerAddress worker, AttemptId attempt) {
    return callWorker(worker, (_, _) -> Optional.of(SavedBundle.getDefaultInstance()));
  }

  @Override
  public CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage) {
    return callWorker(
        worker,
        (_, disk) -> {
          disk.unpinBundles(garbage);
          return Optional.of(garbage);
        });
  }

  @Override
  public CompletableFuture<Incarnation> replicateBundle(
      WorkerAddress target, Bundle bundle, List<WorkerAddress> sources) {
    List<WorkerId> holders =
        Stream.concat(Stream.of(target), sources.stream()).map(WorkerId::of).toList();
    return callWorker(
        target,
        (worker, disk) ->
            simulation.disks.readAnyCopy(bundle.getId(), holders, worker.getProcess())
                    && disk.pinBundle(bundle.getId())
                ? Optional.of(worker.getRegistration().getIncarnation())
                : Optional.empty());
  }

  @Override
  public List<WorkerAddress> sortByHealth(List<WorkerAddress> workers) {
    return workers;
  }

  @Override
  public long getWallTimeMs() {
    return caller.getWallTimeMs();
  }

  @Override
  public void reportFailure(Throwable failure) {
    // A future would swallow an exception that is thrown here.
    simulation.events.schedule(
        Duration.ZERO,
        () -> {
          throw new IllegalStateException("storage maintenance failed: " + failure, failure);
        });
  }

  /** {@code handler} returns nothing if the worker fails to do what was asked. */
  private <T> CompletableFuture<T> callWorker(
      WorkerAddress address, BiFunction<SimulatedWorker, SimulatedDisk, Optional<T>> handler) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    Runnable failCall = () -> reply.completeExceptionally(new IOException("the call failed"));
    SimulatedWorker worker = simulation.getWorker(address.getWorker());
    Runnable handleRequest =
        () -> {
          Optional<T> result =
              handler.apply(worker, simulation.disks.getDisk(worker.getWorkerId()));
          simulation.network.sendFrame(
              worker.getProcess(),
              caller.getProcess(),
              () -> result.ifPresentOrElse(reply::complete, failCall));
        };
    simulation.network.sendFrame(
        caller.getProcess(),
        worker.getProcess(),
        () -> worker.getProcess().schedule(simulation.drawIoDelay(), handleRequest));
    caller.getProcess().schedule(TIMEOUT, failCall);
    return reply;
  }
}
