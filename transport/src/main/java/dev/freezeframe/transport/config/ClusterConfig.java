package dev.freezeframe.transport.config;

import java.util.List;

/** The part of the configuration that is the same on every node. */
public record ClusterConfig(
    String clusterId, List<CoordinatorEndpoint> coordinators, ClusterTimeouts timeouts) {
  public ClusterConfig {
    coordinators = List.copyOf(coordinators);
  }

  public CoordinatorEndpoint getCoordinator(String id) {
    return coordinators.stream()
        .filter(coordinator -> coordinator.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown coordinator '" + id + "'"));
  }
}
