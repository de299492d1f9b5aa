package dev.freezeframe.coordinator.node;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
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
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** An operator's requests that change which replicas take part in Raft. */
final class ReplicaRoutes implements RouteGroup {
  /** The reply is whether the replica was waiting. */
  private static final RpcMethod<Empty, BoolValue> FORCE_START =
      RpcMethod.of("replica.force-start", Empty.parser(), BoolValue.parser(), NodeRole.COORDINATOR);

  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(3);
  private static final Pattern HOST = Pattern.compile("[\\p{Alnum}.:-]+");
  private static final int MAX_NAME_LENGTH = 253;
  private static final int MAX_PORT = 65_535;

  private final String ownId;
  private final RaftReplica replica;
  private final RpcClient rpcClient;

  ReplicaRoutes(RaftReplica replica, Transport transport) {
    this.ownId = transport.getIdentity().nodeId();
    this.replica = replica;
    this.rpcClient = transport.getRpcClient();
    transport.getRpcServer().registerMethod(FORCE_START, (_, _) -> BoolValue.of(overrideOwnWait()));
  }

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
    List<CoordinatorEndpoint> members;
    try {
      members = replica.replaceMember(exchange.getPathParameter("replica"), parseEndpoint(address));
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
            members.stream().map(member -> member.getHttpsUri().toString()).toList()));
  }

  private void forceStart(ApiExchange exchange) throws IOException {
    String id = exchange.getPathParameter("replica");
    exchange.sendJson(
        new ForcedStart(id, id.equals(ownId) ? overrideOwnWait() : forwardForcedStart(id)));
  }

  private boolean overrideOwnWait() throws IOException {
    boolean waiting = replica.describeStartupWait().isPresent();
    if (waiting) {
      replica.overrideStartupWait();
    }
    return waiting;
  }

  /** A client may not know the address of a replacement, and without a leader cannot learn it. */
  private boolean forwardForcedStart(String id) throws IOException {
    String refusal = "this endpoint is " + ownId + ", not \"" + id + "\"";
    CoordinatorEndpoint target =
        replica.listKnownReplicas().stream()
            .filter(known -> known.id().equals(id))
            .findFirst()
            .orElseThrow(() -> new ApiException(ErrorCode.NOT_FOUND, refusal));
    try {
      return rpcClient
          .call(target.getNodeAddress(), FORCE_START, Empty.getDefaultInstance(), FORWARD_TIMEOUT)
          .getValue();
    } catch (RpcException e) {
      throw new ApiException(
          ErrorCode.NOT_FOUND, refusal + ", which does not answer it: " + e.getMessage());
    }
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
