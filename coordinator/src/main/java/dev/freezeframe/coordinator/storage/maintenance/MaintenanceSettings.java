package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.transport.config.RetentionConfig;
import java.time.Duration;

/**
 * The timeouts and limits of {@link StorageMaintenance}.
 *
 * @param lossGracePeriod how long no copy of a bundle may be reachable before its task runs again
 * @param sweepInterval how often every worker is audited, which finds abandoned uploads and damage
 *     whose report was lost
 * @param uploadGracePeriod the time that a client has to turn an upload into a run or a restart
 */
public record MaintenanceSettings(
    RetentionConfig retention,
    Duration lossGracePeriod,
    Duration sweepInterval,
    Duration uploadGracePeriod) {
  public MaintenanceSettings(RetentionConfig retention, Duration lossGracePeriod) {
    this(retention, lossGracePeriod, Duration.ofMinutes(10), Duration.ofMinutes(10));
  }
}
