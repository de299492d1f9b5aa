package dev.freezeframe.coordinator.node;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.cluster.ForcedStart;
import dev.freezeframe.api.cluster.ReplicaAddress;
import dev.freezeframe.api.cluster.ReplicaEndpoints;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.Route;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.raft.RaftReplica;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.User;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.IOException;
import java.util.regex.Pattern;

/** An operator's requests that change which replicas take part in Raft. */
record ReplicaRoutes(String ownId, RaftReplica replica) implements RouteGroup {
  private static final Pattern HOST = Pattern.compile("[\\p{Alnum}.:-]+");
  private static final int MAX_NAME_LENGTH = 253;
  private static final int MAX_PORT = 65_535;

  @Override
  public void registerRoutes(Router router) {
    router.post("/v1/replicas/{replica}/replace", User.Role.ADMIN, this::replaceReplica);
    router.addRoute(
        "POST",
        "/v1/replicas/{replica}/force-start",
        User.Role.ADMIN,
        Route.Consistency.RECOVERY,
        this::forceStart);
  }

  private void replaceReplica(ApiExchange exchange) throws IOException, InterruptedException {
    ReplicaAddress address = exchange.readJson(ReplicaAddress.class);
    try {
      replica.replaceMember(exchange.getPathParameter("replica"), parseEndpoint(address));
    } catch (IllegalArgumentException e) {
      throw ApiException.createInvalidRequest(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      if (replica.getLeader().filter(leader -> leader.id().equals(ownId)).isEmpty()) {
        throw RefusalException.createNotLeader();
      }
      throw new ApiException(ErrorCode.INVALID_STATE, String.valueOf(e.getMessage()));
    }
    exchange.sendJson(
        new ReplicaEndpoints(
            replica.getMembers().stream().map(member -> member.getHttpsUri().toString()).toList()));
  }

  private void forceStart(ApiExchange exchange) throws IOException {
    String id = exchange.getPathParameter("replica");
    if (!id.equals(ownId)) {
      throw new ApiException(
          ErrorCode.NOT_FOUND, "this endpoint is " + ownId + ", not \"" + id + "\"");
    }
    boolean waiting = replica.describeStartupWait().isPresent();
    if (waiting) {
      replica.overrideStartupWait();
    }
    exchange.sendJson(new ForcedStart(ownId, waiting));
  }

  private static CoordinatorEndpoint parseEndpoint(ReplicaAddress address) {
    String id = RequestValues.checkLength("id", address.id(), MAX_NAME_LENGTH);
    String host = RequestValues.checkLength("host", address.host(), MAX_NAME_LENGTH);
    if (!HOST.matcher(host).matches()) {
      throw ApiException.createInvalidRequest(
          "host \"" + host + "\" is not a host name or an IP address");
    }
    return new CoordinatorEndpoint(
        NodeIdentity.ofCoordinator(id).nodeId(),
        host,
        (int) RequestValues.checkRange("node_port", address.nodePort(), 1, MAX_PORT),
        (int) RequestValues.checkRange("https_port", address.httpsPort(), 1, MAX_PORT));
  }
}
