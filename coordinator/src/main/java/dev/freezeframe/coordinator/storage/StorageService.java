package dev.freezeframe.coordinator.storage;

import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.artifact.transfer.StorageMethods;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.SourceUploads;
import dev.freezeframe.coordinator.storage.maintenance.StorageMaintenance;
import dev.freezeframe.transport.Transport;
import dev.freezeframe.transport.config.CoordinatorConfig;

/** Assembles the storage services of one coordinator replica. They act only while it leads. */
public final class StorageService implements AutoCloseable {
  private final UploadService uploads;
  private final StorageRoutes routes;
  private final StorageMaintenance maintenance;
  private final InputPrefetcher prefetcher;
  private final SpecificationService specifications;

  private StorageService(
      StorageClient client, CoordinatorService coordinator, CoordinatorConfig config) {
    LayerPrefetcher layerPrefetcher = new LayerPrefetcher(client);
    this.uploads = new UploadService(coordinator, client, layerPrefetcher);
    this.routes = new StorageRoutes(coordinator, client, uploads);
    RecentRunViews recentViews = new RecentRunViews(coordinator);
    this.prefetcher = new InputPrefetcher(coordinator, client, recentViews);
    this.specifications =
        new SpecificationService(coordinator, recentViews, prefetcher, layerPrefetcher);
    this.maintenance = StorageMaintenance.start(coordinator, client, config);
  }

  /** Registers the methods that workers call, and starts maintenance. */
  public static StorageService start(
      Transport transport, CoordinatorService coordinator, CoordinatorConfig config) {
    StorageService service =
        new StorageService(new StorageClient(transport.getRpcClient()), coordinator, config);
    service.specifications.registerMethods(transport.getRpcServer());
    transport
        .getRpcServer()
        .registerMethod(
            StorageMethods.REPORT_DAMAGE,
            (worker, request) -> {
              service.maintenance.requestAudit(worker.nodeId());
              return request;
            });
    return service;
  }

  public SourceUploads getSourceUploads() {
    return uploads;
  }

  public RouteGroup getRoutes() {
    return routes;
  }

  @Override
  public void close() {
    maintenance.close();
    prefetcher.close();
  }
}
