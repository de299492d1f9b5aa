package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.control.CoordinatorSettings;
import dev.freezeframe.coordinator.storage.maintenance.MaintenanceSettings;
import dev.freezeframe.transport.config.ClusterTimeouts;
import dev.freezeframe.transport.config.RetentionConfig;
import java.time.Duration;

/**
 * The size and settings of a simulated cluster. The timeouts are a fifth of the production
 * defaults, so that leases often expire within a short simulation.
 */
record ClusterShape(int workerCount, int machineCount, int slotCount, boolean relayed) {
  static final int COORDINATOR_COUNT = 3;
  static final long WORKER_MEMORY_BYTES = 4L << 30;
  static final Duration LEASE_DURATION = ClusterTimeouts.DEFAULT.leaseDuration().dividedBy(5);
  static final Duration WATCHDOG_GRACE = ClusterTimeouts.DEFAULT.watchdogGrace().dividedBy(5);
  static final Duration FENCE_TIMEOUT =
      LEASE_DURATION.plus(WATCHDOG_GRACE).plus(ClusterTimeouts.DEFAULT.driftMargin().dividedBy(5));

  static final RetentionConfig UNLIMITED_RETENTION =
      new RetentionConfig(
          Duration.ofDays(365), Integer.MAX_VALUE, Long.MAX_VALUE, Duration.ofDays(365));
  private static final int RELAY_GROUP_SIZE = 3;

  static ClusterShape generateShape(EventQueue events) {
    int workerCount = events.drawInt(2, 6);
    return new ClusterShape(
        workerCount, events.drawInt(2, workerCount), events.drawInt(1, 4), events.drawBoolean(0.5));
  }

  static MaintenanceSettings createMaintenanceSettings(RetentionConfig retention) {
    return new MaintenanceSettings(
        retention,
        /* lossGracePeriod= */ FENCE_TIMEOUT,
        /* sweepInterval= */ Duration.ofSeconds(20),
        /* uploadGracePeriod= */ Duration.ofSeconds(10));
  }

  CoordinatorSettings createSettings(Interceptor interceptor) {
    return new CoordinatorSettings(
        FENCE_TIMEOUT,
        RELAY_GROUP_SIZE,
        relayed ? 1 : Integer.MAX_VALUE,
        // Otherwise so few workers would never be paced.
        /* pacedFramesPerInterval= */ 1,
        CoordinatorSettings.DEFAULT_MAX_UNFINISHED_PLAN_BYTES,
        interceptor.hasSmallSteps() ? 1 : CoordinatorSettings.DEFAULT_MAX_TASKS_PER_STEP,
        interceptor.replacesLateAttempts());
  }
}
