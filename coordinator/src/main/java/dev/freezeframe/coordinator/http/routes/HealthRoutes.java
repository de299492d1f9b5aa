package dev.freezeframe.coordinator.http.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.cluster.LeadershipStatus;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.ApiServices;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.protocol.User;
import java.io.IOException;

/** Liveness, which needs no token and reveals nothing, and readiness. */
record HealthRoutes(ApiServices services) implements RouteGroup {
  @Override
  public void registerRoutes(Router router) {
    router.addPublicRoute(
        "/healthz", exchange -> exchange.sendBytes("text/plain", "ok\n".getBytes(UTF_8)));
    router.addLocalRoute("GET", "/readyz", User.Role.VIEWER, this::sendReadiness);
  }

  /** Succeeds on a follower that knows its leader, and on a leader that has a quorum. */
  private void sendReadiness(ApiExchange exchange) throws IOException, InterruptedException {
    boolean follower = services.replicas().isFollowingLeader();
    if (!follower) {
      Futures.await(services.coordinator().confirmLeadership());
    }
    exchange.sendJson(new LeadershipStatus(!follower));
  }
}
