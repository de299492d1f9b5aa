package dev.freezeframe.worker.node;

import dev.freezeframe.protocol.CoordinatorAddress;
import dev.freezeframe.protocol.CoordinatorList;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The replicas that a worker connects to. Any replica can add one, and only the leader can remove
 * one, since a removed or lagging replica announces an outdated list. Confined to the control
 * thread.
 */
public final class KnownCoordinators {
  private final Map<String, CoordinatorEndpoint> endpoints = new LinkedHashMap<>();
  private final Map<String, CoordinatorList> announcements = new HashMap<>();
  private final Consumer<List<CoordinatorEndpoint>> changeListener;
  private Optional<String> leader = Optional.empty();

  public KnownCoordinators(
      List<CoordinatorEndpoint> configured, Consumer<List<CoordinatorEndpoint>> changeListener) {
    configured.forEach(endpoint -> endpoints.put(endpoint.id(), endpoint));
    this.changeListener = changeListener;
  }

  List<CoordinatorEndpoint> getEndpoints() {
    return List.copyOf(endpoints.values());
  }

  public Optional<NodeAddress> findAddress(String coordinator) {
    return Optional.ofNullable(endpoints.get(coordinator)).map(CoordinatorEndpoint::getNodeAddress);
  }

  void recordAnnouncement(String coordinator, CoordinatorList members) {
    announcements.put(coordinator, members);
    applyAnnouncement(coordinator);
  }

  void setLeader(String coordinator) {
    leader = Optional.of(coordinator);
    applyAnnouncement(coordinator);
  }

  /** A replica that reconnects may have restarted on an old disk. */
  void recordDisconnect(String coordinator) {
    announcements.remove(coordinator);
    leader = leader.filter(id -> !id.equals(coordinator));
  }

  private void applyAnnouncement(String coordinator) {
    CoordinatorList members = announcements.get(coordinator);
    if (members == null) {
      return;
    }
    List<CoordinatorEndpoint> previous = getEndpoints();
    members
        .getCoordinatorsList()
        .forEach(member -> endpoints.putIfAbsent(member.getId(), CoordinatorEndpoint.of(member)));
    if (leader.equals(Optional.of(coordinator))) {
      endpoints
          .keySet()
          .retainAll(
              members.getCoordinatorsList().stream().map(CoordinatorAddress::getId).toList());
    }
    if (!previous.equals(getEndpoints())) {
      changeListener.accept(getEndpoints());
    }
  }
}
