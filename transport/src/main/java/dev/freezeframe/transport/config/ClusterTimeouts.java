package dev.freezeframe.transport.config;

import java.time.Duration;

/**
 * The timeouts that every node of a cluster must agree on.
 *
 * @param leaseDuration how long a worker may run tasks after it sent a renewal that was granted
 * @param watchdogGrace how long after the lease expires the watchdog kills executing tasks
 * @param driftMargin what the leader adds for clock drift before it considers a worker fenced
 * @param artifactLossGrace how long all replicas of a blob may be unreachable before it is rebuilt
 */
public record ClusterTimeouts(
    Duration leaseDuration,
    Duration watchdogGrace,
    Duration driftMargin,
    Duration artifactLossGrace) {
  public static final ClusterTimeouts DEFAULT =
      new ClusterTimeouts(
          Duration.ofSeconds(10),
          Duration.ofSeconds(3),
          Duration.ofSeconds(2),
          Duration.ofSeconds(60));
}
