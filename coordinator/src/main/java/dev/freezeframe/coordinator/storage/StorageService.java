package dev.freezeframe.coordinator.storage;

import com.google.protobuf.Empty;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.artifact.transfer.StorageMethods;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.Revalidator;
import dev.freezeframe.coordinator.reuse.ActionCache;
import dev.freezeframe.coordinator.reuse.RevalidationService;
import dev.freezeframe.coordinator.storage.maintenance.MaintenanceSettings;
import dev.freezeframe.coordinator.storage.maintenance.StorageMaintenance;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.HaltingControlThread;
import dev.freezeframe.transport.config.CoordinatorConfig;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.Transport;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/**
 * Assembles the storage services of one coordinator replica. Apart from bulk transfers, they act
 * only while it leads.
 */
public final class StorageService implements AutoCloseable {
  private final UploadService uploads;
  private final StorageRoutes routes;
  private final RemoteBuildStorage remoteBuilds;

  /** A platform thread, because scanning large runs would occupy a carrier of virtual threads. */
  private final ScheduledExecutorService maintenanceExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("storage-maintenance").daemon().factory());

  private final StorageMaintenance maintenance;
  private final InputPrefetcher prefetcher;
  private final SpecificationService specifications;

  private StorageService(
      StorageClient client,
      CoordinatorService coordinator,
      CoordinatorConfig config,
      BulkTransferLookup bulkLookup) {
    LayerPrefetcher layerPrefetcher = new LayerPrefetcher(client);
    this.uploads = new UploadService(coordinator, client, layerPrefetcher);
    this.routes = new StorageRoutes(coordinator, client, uploads, bulkLookup);
    this.remoteBuilds = new RemoteBuildStorage(coordinator, client, uploads, bulkLookup);
    RecentRunViews recentViews = new RecentRunViews(coordinator);
    this.prefetcher = new InputPrefetcher(coordinator, client, recentViews);
    this.specifications =
        new SpecificationService(coordinator, recentViews, prefetcher, layerPrefetcher);
    this.maintenance =
        new StorageMaintenance(
            coordinator,
            new MaintenanceSettings(
                config.retention(), config.cluster().timeouts().artifactLossGrace()),
            new HaltingControlThread(maintenanceExecutor),
            new RpcMaintenancePorts(client));
  }

  /** Registers the methods that other nodes call, and starts maintenance. */
  public static StorageService start(
      Transport transport,
      CoordinatorService coordinator,
      CoordinatorConfig config,
      Supplier<Optional<CoordinatorEndpoint>> leaderLookup) {
    var bulkLookup = new BulkTransferLookup(coordinator, transport.getRpcClient(), leaderLookup);
    StorageService service =
        new StorageService(
            new StorageClient(transport.getRpcClient()), coordinator, config, bulkLookup);
    bulkLookup.registerMethods(transport.getRpcServer(), service.uploads);
    service.specifications.registerMethods(transport.getRpcServer());
    transport
        .getRpcServer()
        .registerMethod(
            StorageMethods.REPORT_DAMAGE,
            (worker, request) -> {
              service.maintenance.requestAudit(new WorkerId(worker.nodeId()));
              return request;
            });
    transport
        .getRpcServer()
        .registerMethod(
            StorageMethods.REPORT_UNREACHABLE,
            (_, request) -> {
              request.getWorkersList().stream()
                  .map(WorkerId::new)
                  .forEach(service.maintenance::requestAudit);
              return Empty.getDefaultInstance();
            });
    service.maintenance.start();
    return service;
  }

  public static Revalidator createRevalidator(Transport transport, CoordinatorService coordinator) {
    StorageClient client = new StorageClient(transport.getRpcClient());
    return new RevalidationService(
        workers -> Holders.createBundleReader(client, workers),
        new ActionCache(new RpcCachePorts(coordinator, client)));
  }

  public SourceUploads getSourceUploads() {
    return uploads;
  }

  public RemoteBuildStorage getRemoteBuildStorage() {
    return remoteBuilds;
  }

  public StorageRoutes getRoutes() {
    return routes;
  }

  @Override
  public void close() {
    maintenanceExecutor.shutdownNow();
    prefetcher.close();
  }
}
