package dev.freezeframe.transport;

import java.util.Set;

/**
 * A protocol that runs over frame connections. Both ends share one constant.
 *
 * @param name unique among a node's services
 * @param trafficClass the event loops that serve its connections on both nodes
 * @param allowedRoles the roles that may connect to it
 */
public record FrameService(String name, TrafficClass trafficClass, Set<NodeRole> allowedRoles) {
  public FrameService {
    allowedRoles = Set.copyOf(allowedRoles);
  }

  public static FrameService of(String name, TrafficClass trafficClass, NodeRole... allowedRoles) {
    return new FrameService(name, trafficClass, Set.of(allowedRoles));
  }
}
