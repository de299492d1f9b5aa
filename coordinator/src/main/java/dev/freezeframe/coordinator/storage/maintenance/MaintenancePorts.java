package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The effects of {@link StorageMaintenance} outside the coordinator. No method blocks. A future
 * completes on any thread, and fails if the worker refuses or does not answer in time.
 */
public interface MaintenancePorts {
  CompletableFuture<PinInventory> listPins(WorkerAddress worker);

  /** Like {@link #listPins}, but the answer need not list other bundles than {@code bundles}. */
  CompletableFuture<PinInventory> checkPins(WorkerAddress worker, List<Bundle> bundles);

  /**
   * Returns the bundle in which {@code worker} has archived the log of {@code attempt}, or an empty
   * one. Fails while the attempt exists there.
   */
  CompletableFuture<SavedBundle> describeLog(WorkerAddress worker, AttemptId attempt);

  CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage);

  /** Makes {@code target} pin the bundle, fetching what it lacks, and returns its receipt. */
  CompletableFuture<Incarnation> replicateBundle(
      WorkerAddress target, Bundle bundle, List<WorkerAddress> sources);

  /** Returns {@code workers} in their order, except that those that recently failed come last. */
  List<WorkerAddress> sortByHealth(List<WorkerAddress> workers);

  long getWallTimeMs();

  /** Reports an unexpected exception, after which maintenance starts again. */
  void reportFailure(Throwable failure);
}
