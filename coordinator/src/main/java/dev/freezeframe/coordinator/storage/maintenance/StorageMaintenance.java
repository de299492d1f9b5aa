package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs retention, audits, repair and the confirmation of outputs in passes, for as long as this
 * replica leads. All of it runs on one thread and never blocks, so the simulator runs the same
 * classes.
 */
public final class StorageMaintenance {
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PASS_INTERVAL_AFTER_PROGRESS = Duration.ofMillis(50);

  private final MaintenanceContext context;
  private final MaintenanceSettings settings;
  private Services services;

  /** Audits and grace periods start afresh whenever this replica begins to lead. */
  private record Services(
      PinAuditor auditor,
      BundleRepairer repairer,
      RetentionEnforcer retention,
      OutputConfirmer confirmer) {
    static Services create(MaintenanceContext context, MaintenanceSettings settings) {
      var auditor = new PinAuditor(context, settings);
      return new Services(
          auditor,
          new BundleRepairer(context, auditor, settings.lossGracePeriod()),
          new RetentionEnforcer(context, auditor, settings.retention()),
          new OutputConfirmer(context, auditor));
    }
  }

  /**
   * {@code thread} should not be the coordinator's control thread, since a pass scans whole runs.
   */
  public StorageMaintenance(
      CoordinatorService coordinator,
      MaintenanceSettings settings,
      ControlThread thread,
      MaintenancePorts ports) {
    this.context = new MaintenanceContext(coordinator, ports, thread);
    this.settings = settings;
    this.services = Services.create(context, settings);
  }

  /** Retention has passes of its own, so that a long transfer does not delay it. */
  public void start() {
    schedulePass(PASS_INTERVAL, this::runRetentionPass);
    schedulePass(PASS_INTERVAL, this::runRepairPass);
    schedulePass(
        PASS_INTERVAL, _ -> services.confirmer().confirmNextRuns().thenApply(_ -> Duration.ZERO));
  }

  /** Thread-safe. */
  public void requestAudit(WorkerId worker) {
    context.thread().execute(() -> services.auditor().requestAudit(worker));
  }

  private CompletableFuture<Duration> runRetentionPass(ClusterView cluster) {
    return services.retention().enforceRetention(cluster).thenApply(_ -> PASS_INTERVAL);
  }

  private CompletableFuture<Duration> runRepairPass(ClusterView cluster) {
    return services
        .auditor()
        .auditWorkers(cluster)
        .thenCompose(hasFindings -> services.repairer().repairBundles(cluster, hasFindings))
        .thenApply(progressed -> progressed ? PASS_INTERVAL_AFTER_PROGRESS : PASS_INTERVAL);
  }

  /** Repeats {@code pass}, each time after the delay that it returns. */
  private void schedulePass(
      Duration delay, Function<ClusterView, CompletableFuture<Duration>> pass) {
    context
        .thread()
        .schedule(
            delay,
            () -> {
              var _ =
                  context
                      .readCluster()
                      .thenCompose(pass)
                      .exceptionally(this::handleFailure)
                      .thenAccept(nextDelay -> schedulePass(nextDelay, pass));
            });
  }

  private Duration handleFailure(Throwable failure) {
    Throwable cause = MaintenanceContext.unwrapFailure(failure);
    if (!(cause instanceof RefusalException)) {
      context.ports().reportFailure(cause);
    }
    services = Services.create(context, settings);
    return PASS_INTERVAL;
  }
}
