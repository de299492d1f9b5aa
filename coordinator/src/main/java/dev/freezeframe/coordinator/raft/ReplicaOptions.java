package dev.freezeframe.coordinator.raft;

import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.nio.file.Path;

/**
 * The settings of one replica.
 *
 * @param cluster its addresses take precedence over those in the replicated configuration
 * @param snapshotIntervalBytes how much the log grows, at least, between two snapshots
 */
public record ReplicaOptions(
    String id, ClusterConfig cluster, Path directory, int snapshotIntervalBytes) {
  private static final int DEFAULT_SNAPSHOT_INTERVAL_BYTES = 16 << 20;

  public ReplicaOptions(String id, ClusterConfig cluster, Path directory) {
    this(id, cluster, directory, DEFAULT_SNAPSHOT_INTERVAL_BYTES);
  }

  /** Returns the addresses at which this replica reaches {@code member}. */
  CoordinatorEndpoint resolveEndpoint(CoordinatorEndpoint member) {
    return PeerIds.findEndpoint(cluster.coordinators(), member.id()).orElse(member);
  }
}
