package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.cluster.LeadershipStatus;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.cluster.NodeList;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.ApiServices;
import dev.freezeframe.coordinator.http.Route;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.NodeDocuments;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Lists the nodes, and lets clients wait for a replica to become the leader. */
record NodeRoutes(ApiServices services) implements RouteGroup {
  private static final Duration CONFIRMATION_RETRY_DELAY = Duration.ofMillis(25);
  private static final Duration MAX_LEADERSHIP_WAIT = Duration.ofMinutes(1);

  /** Puts worker-9 before worker-10. */
  private static final Comparator<NodeInfo> ID_ORDER =
      Comparator.comparing(
          NodeInfo::id,
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  @Override
  public void registerRoutes(Router router) {
    router.get("/v1/nodes", User.Role.VIEWER, this::listNodes);
    router.addRoute(
        "GET",
        "/v1/leadership",
        User.Role.VIEWER,
        Route.Consistency.DISCOVERY,
        this::waitForLeadership);
  }

  private void listNodes(ApiExchange exchange) throws IOException, InterruptedException {
    List<NodeInfo> replicas = services.replicas().listReplicas();
    ClusterView cluster = Futures.await(services.coordinator().getCluster());
    Stream<NodeInfo> workers =
        cluster.workers().values().stream()
            .map(worker -> NodeDocuments.describeWorker(worker, cluster))
            .sorted(ID_ORDER);
    exchange.sendJson(
        new NodeList(
            Stream.concat(replicas.stream(), workers)
                .map(node -> markIfDrained(node, cluster))
                .toList()));
  }

  /** Only the state of a reachable worker shows a drain. */
  private static NodeInfo markIfDrained(NodeInfo node, ClusterView cluster) {
    return cluster.drainedMachines().contains(new MachineId(node.machine()))
            && node.state() != NodeInfo.State.DRAINING
            && node.detail() == null
        ? node.withDetail("drained")
        : node;
  }

  private void waitForLeadership(ApiExchange exchange) throws IOException, InterruptedException {
    long timeoutMs =
        exchange.findLongParameter("timeout_ms", 0, MAX_LEADERSHIP_WAIT.toMillis()).orElse(0);
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    FutureTask<Boolean> revocation = new FutureTask<>(() -> isRevokedOnLeader(exchange.getUser()));
    boolean leader = isConfirmedLeader();
    if (!leader) {
      // Concurrent with the wait, because the leader that is asked may be the one that has stalled.
      Thread.startVirtualThread(revocation);
    }
    while (!leader && System.nanoTime() - deadlineNanos < 0) {
      if (services.replicas().isLeader()) {
        Thread.sleep(CONFIRMATION_RETRY_DELAY);
      } else {
        services.replicas().waitForLeadership(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
      leader = isConfirmedLeader();
    }
    if (leader
        ? !services.authenticator().isCurrent(exchange.getUser())
        : Futures.await(revocation)) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
    }
    exchange.sendJson(new LeadershipStatus(leader));
  }

  private boolean isRevokedOnLeader(User user) throws InterruptedException {
    try {
      return services
          .replicas()
          .fetchConfirmedUser(HexFormat.of().formatHex(user.getTokenSha256().toByteArray()))
          .isEmpty();
    } catch (IOException _) {
      // Without a leader, the reply says no more than the refusal of an unknown token.
      return false;
    }
  }

  private boolean isConfirmedLeader() throws InterruptedException {
    return services.replicas().isLeader()
        && Futures.await(
            services.coordinator().confirmLeadership().handle((_, failure) -> failure == null));
  }
}
