package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.transport.config.CoordinatorConfig;
import dev.freezeframe.transport.config.RetentionConfig;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs retention, audits and repair in passes, for as long as this replica leads. */
public final class StorageMaintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StorageMaintenance.class);
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(1);

  private final CoordinatorService coordinator;
  private final StorageClient client;
  private final Duration lossGracePeriod;
  private final RetentionConfig retentionConfig;
  private final Set<String> workersToAudit = ConcurrentHashMap.newKeySet();

  /** A platform thread, because scanning large runs would occupy a carrier of virtual threads. */
  private final BackgroundLoop loop =
      new BackgroundLoop(
          Thread.ofPlatform().name("storage-maintenance").daemon(), this::runIfLeader);

  private StorageMaintenance(
      CoordinatorService coordinator, StorageClient client, CoordinatorConfig config) {
    this.coordinator = coordinator;
    this.client = client;
    this.lossGracePeriod = config.cluster().timeouts().artifactLossGrace();
    this.retentionConfig = config.retention();
  }

  public static StorageMaintenance start(
      CoordinatorService coordinator, StorageClient client, CoordinatorConfig config) {
    StorageMaintenance maintenance = new StorageMaintenance(coordinator, client, config);
    maintenance.loop.start();
    return maintenance;
  }

  public void requestAudit(String worker) {
    workersToAudit.add(worker);
  }

  @Override
  public void close() {
    loop.close();
  }

  private void runIfLeader() throws InterruptedException {
    Thread.sleep(PASS_INTERVAL);
    try {
      runWhileLeader();
    } catch (RefusalException _) {
      // This replica does not lead. Audits and grace periods start afresh when it does.
    } catch (RuntimeException e) {
      LOGGER.atError().setCause(e).log("storage maintenance failed and starts again");
    }
  }

  private void runWhileLeader() throws InterruptedException {
    RetentionEnforcer retention = new RetentionEnforcer(coordinator, retentionConfig);
    PinAuditor auditor = new PinAuditor(coordinator, client, workersToAudit);
    BundleRepairer repairer =
        new BundleRepairer(coordinator, client, lossGracePeriod, this::requestAudit);
    while (true) {
      ClusterView cluster = Futures.await(coordinator.getCluster());
      retention.enforceRetention(cluster);
      if (auditor.auditWorkers(cluster)) {
        repairer.forgetHealthyRuns();
      }
      boolean progressed = repairer.repairBundles(cluster, auditor.getAudits());
      Thread.sleep(progressed ? PASS_INTERVAL.dividedBy(20) : PASS_INTERVAL);
    }
  }
}
