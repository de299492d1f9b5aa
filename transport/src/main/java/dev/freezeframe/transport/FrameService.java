package dev.freezeframe.transport;

import java.util.Set;

/**
 * A protocol that runs over frame connections. Both ends share one constant.
 *
 * @param name unique among a node's services
 * @param trafficClass the event loops that serve its connections on both nodes
 * @param allowedRoles the roles that may connect to it
 * @param carriesCalls whether the connecting node's calls to the other one travel inside its
 *     persistent connection. Each frame of such a service must be a protobuf message.
 */
public record FrameService(
    String name, TrafficClass trafficClass, Set<NodeRole> allowedRoles, boolean carriesCalls) {
  public FrameService {
    allowedRoles = Set.copyOf(allowedRoles);
  }

  public static FrameService of(String name, TrafficClass trafficClass, NodeRole... allowedRoles) {
    return new FrameService(name, trafficClass, Set.of(allowedRoles), false);
  }

  public FrameService withCalls() {
    return new FrameService(name, trafficClass, allowedRoles, true);
  }
}
