package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.storage.maintenance.MaintenancePorts;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The base of ports that corrupt one call. */
class ForwardingMaintenancePorts implements MaintenancePorts {
  private final MaintenancePorts delegate;

  ForwardingMaintenancePorts(MaintenancePorts delegate) {
    this.delegate = delegate;
  }

  @Override
  public CompletableFuture<PinInventory> listPins(WorkerAddress worker) {
    return delegate.listPins(worker);
  }

  @Override
  public CompletableFuture<PinInventory> checkPins(WorkerAddress worker, List<Bundle> bundles) {
    return delegate.checkPins(worker, bundles);
  }

  @Override
  public CompletableFuture<SavedBundle> describeLog(WorkerAddress worker, AttemptId attempt) {
    return delegate.describeLog(worker, attempt);
  }

  @Override
  public CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage) {
    return delegate.unpinBundles(worker, garbage);
  }

  @Override
  public CompletableFuture<Incarnation> replicateBundle(
      WorkerAddress target, Bundle bundle, List<WorkerAddress> sources) {
    return delegate.replicateBundle(target, bundle, sources);
  }

  @Override
  public List<WorkerAddress> sortByHealth(List<WorkerAddress> workers) {
    return delegate.sortByHealth(workers);
  }

  @Override
  public long getWallTimeMs() {
    return delegate.getWallTimeMs();
  }

  @Override
  public void reportFailure(Throwable failure) {
    delegate.reportFailure(failure);
  }
}
