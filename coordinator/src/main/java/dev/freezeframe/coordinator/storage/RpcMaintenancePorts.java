package dev.freezeframe.coordinator.storage;

import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.storage.maintenance.MaintenancePorts;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes each call of storage maintenance on a virtual thread. */
record RpcMaintenancePorts(StorageClient client) implements MaintenancePorts {
  private static final Logger LOGGER = LoggerFactory.getLogger(RpcMaintenancePorts.class);

  @Override
  public CompletableFuture<PinInventory> listPins(WorkerAddress worker) {
    return startCall(() -> client.listPins(worker));
  }

  @Override
  public CompletableFuture<PinInventory> checkPins(WorkerAddress worker, List<Bundle> bundles) {
    return startCall(() -> client.checkPins(worker, bundles));
  }

  @Override
  public CompletableFuture<SavedBundle> describeLog(WorkerAddress worker, AttemptId attempt) {
    return startCall(() -> client.describeLog(worker, attempt));
  }

  @Override
  public CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage) {
    return startCall(
        () -> {
          client.unpinBundles(worker, garbage);
          return garbage;
        });
  }

  @Override
  public CompletableFuture<Incarnation> replicateBundle(
      WorkerAddress target, Bundle bundle, List<WorkerAddress> sources) {
    return startCall(() -> client.replicateBundle(target, bundle, sources));
  }

  @Override
  public List<WorkerAddress> sortByHealth(List<WorkerAddress> workers) {
    return client.sortByHealth(workers);
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void reportFailure(Throwable failure) {
    LOGGER.atError().setCause(failure).log("storage maintenance failed and starts again");
  }

  private static <T> CompletableFuture<T> startCall(Callable<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call.call();
          } catch (Exception e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }
}
