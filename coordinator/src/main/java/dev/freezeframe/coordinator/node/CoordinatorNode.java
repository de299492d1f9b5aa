package dev.freezeframe.coordinator.node;

import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.comparison.DiffRoutes;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.CoordinatorSettings;
import dev.freezeframe.coordinator.http.ApiServer;
import dev.freezeframe.coordinator.http.ApiServices;
import dev.freezeframe.coordinator.http.Authenticator;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.metrics.ApiMetrics;
import dev.freezeframe.coordinator.http.metrics.WorkerMetricsRoute;
import dev.freezeframe.coordinator.http.routes.CoreRoutes;
import dev.freezeframe.coordinator.http.routes.DebugRoutes;
import dev.freezeframe.coordinator.http.routes.HostFileRoute;
import dev.freezeframe.coordinator.http.routes.MachineProfileRoute;
import dev.freezeframe.coordinator.http.routes.PauseWarmUp;
import dev.freezeframe.coordinator.http.routes.RemoteBuildRoutes;
import dev.freezeframe.coordinator.http.routes.ToolchainRoute;
import dev.freezeframe.coordinator.inspection.BackupRetention;
import dev.freezeframe.coordinator.inspection.InspectionRoutes;
import dev.freezeframe.coordinator.inspection.Inspector;
import dev.freezeframe.coordinator.raft.RaftReplica;
import dev.freezeframe.coordinator.raft.ReplicaOptions;
import dev.freezeframe.coordinator.storage.ReproductionRoutes;
import dev.freezeframe.coordinator.storage.RpcCachePorts;
import dev.freezeframe.coordinator.storage.StorageService;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.transport.config.ClusterTimeouts;
import dev.freezeframe.transport.config.CoordinatorConfig;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.join.JoinService;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.NodeCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running coordinator replica with all of its services. */
public final class CoordinatorNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorNode.class);

  /** A run takes several times its serialized plan in memory, and finished runs are kept too. */
  private static final int HEAP_BYTES_PER_PLAN_BYTE = 8;

  /** In the order in which they are closed. */
  private final Deque<AutoCloseable> services = new ArrayDeque<>();

  private CoordinatorNode(ReplicatedCoordinator coordinator) {
    services.push(coordinator);
  }

  /** Makes {@code directory} one of the initial replicas of a new cluster. */
  public static void initializeStorage(NodeDirectory directory, CoordinatorConfig config)
      throws IOException {
    RaftReplica.initializeStorage(createReplicaOptions(directory, config));
  }

  /** Starts the node on {@code transport}, which the caller closes after the node. */
  public static CoordinatorNode start(
      NodeDirectory directory,
      CoordinatorConfig config,
      NodeCredentials credentials,
      Transport transport)
      throws IOException {
    ReplicatedCoordinator coordinator =
        new ReplicatedCoordinator(
            createReplicaOptions(directory, config), createSettings(config), transport);
    CoordinatorNode node = new CoordinatorNode(coordinator);
    try {
      new JoinService(
              CertificateAuthority.load(directory),
              config.cluster(),
              config.joinTokenId(),
              new LiveWorkerLookup(coordinator, transport))
          .registerMethods(transport.getRpcServer());
      node.startServices(coordinator, config, credentials, transport);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  private void startServices(
      ReplicatedCoordinator coordinator,
      CoordinatorConfig config,
      NodeCredentials credentials,
      Transport transport)
      throws IOException {
    CoordinatorService service = coordinator.getService();
    Authenticator authenticator = new Authenticator(config.adminTokenSha256(), service);
    ApiServices api =
        new ApiServices(
            service,
            new RaftReplicaDirectory(coordinator, authenticator, transport),
            authenticator);
    StorageService storage =
        StorageService.start(transport, service, config, coordinator.getReplica()::getLeader);
    services.push(storage);
    services.push(
        LeadershipDrainer.start(
            new MachineId(config.getEndpoint().host()), service, api.replicas()));
    IsolationMonitor.start(coordinator, transport, config.cluster().timeouts().leaseDuration())
        .forEach(services::push);

    Inspector inspector =
        new Inspector(
            service, transport.getRpcClient(), storage.getSourceUploads()::createBundleReader);
    BackupRetention backups = new BackupRetention(service);
    transport
        .getRpcServer()
        .registerMethod(
            CutMethods.FIND_OBSOLETE_BACKUPS, (_, stored) -> backups.findObsoleteBackups(stored));

    List<RouteGroup> routes = new ArrayList<>();
    routes.add(storage.getRoutes());
    routes.add(new CoreRoutes(api, storage.getSourceUploads(), inspector));
    routes.add(
        new RemoteBuildRoutes(
            service, storage.getSourceUploads(), storage.getRemoteBuildStorage()));
    routes.add(new DebugRoutes(service, transport.getRpcClient()));
    routes.add(new DiffRoutes(service, storage.getSourceUploads()));
    routes.add(new ReproductionRoutes(service, new StorageClient(transport.getRpcClient())));
    routes.add(new MachineProfileRoute(service, transport.getRpcClient()));
    routes.add(new ToolchainRoute(service, transport.getRpcClient()));
    routes.add(
        new HostFileRoute(
            service, new RpcCachePorts(service, new StorageClient(transport.getRpcClient()))));
    routes.add(new ReplicaRoutes(coordinator.getReplica(), transport));
    routes.add(new InspectionRoutes(inspector));

    ApiMetrics metrics = new ApiMetrics(service);
    routes.add(metrics);
    routes.add(new WorkerMetricsRoute(service, transport.getRpcClient()));
    InetSocketAddress httpsAddress =
        new InetSocketAddress(config.bindHost(), config.bindHttpsPort());
    services.push(ApiServer.start(httpsAddress, credentials, api, routes, metrics));
    Thread.ofPlatform().name("api-warm-up").daemon().start(CoordinatorNode::warmUpApi);
  }

  private static void warmUpApi() {
    try {
      PauseWarmUp.warmUp();
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("the warm-up of the pause request failed", e);
    }
  }

  @Override
  public synchronized void close() {
    while (!services.isEmpty()) {
      try {
        services.pop().close();
      } catch (Exception e) {
        LOGGER.warn("a service did not stop cleanly", e);
      }
    }
  }

  private static ReplicaOptions createReplicaOptions(
      NodeDirectory directory, CoordinatorConfig config) {
    return new ReplicaOptions(
        config.id(), config.cluster(), directory.getDataDirectory().resolve("raft"));
  }

  private static CoordinatorSettings createSettings(CoordinatorConfig config) {
    ClusterTimeouts timeouts = config.cluster().timeouts();
    return new CoordinatorSettings(
        timeouts.leaseDuration().plus(timeouts.watchdogGrace()).plus(timeouts.driftMargin()),
        config.relayGroupSize().orElse(CoordinatorSettings.DEFAULT_RELAY_GROUP_SIZE),
        config.minRelayedWorkerCount().orElse(CoordinatorSettings.DEFAULT_MIN_RELAYED_WORKER_COUNT),
        CoordinatorSettings.DEFAULT_PACED_FRAMES_PER_INTERVAL,
        Math.min(
            CoordinatorSettings.DEFAULT_MAX_UNFINISHED_PLAN_BYTES,
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PLAN_BYTE));
  }
}
