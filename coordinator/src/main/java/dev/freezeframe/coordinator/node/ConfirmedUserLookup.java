package dev.freezeframe.coordinator.node;

import com.google.protobuf.StringValue;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.Authenticator;
import dev.freezeframe.protocol.User;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import dev.freezeframe.transport.rpc.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Looks up a token's hash on the leader, after a quorum has confirmed that leader. */
final class ConfirmedUserLookup {
  /** The reply has no name if the token is unknown or revoked. */
  private static final RpcMethod<StringValue, User> FIND_USER =
      RpcMethod.of("replica.find-user", StringValue.parser(), User.parser(), NodeRole.COORDINATOR);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final CoordinatorService service;
  private final Authenticator authenticator;
  private final Transport transport;

  ConfirmedUserLookup(
      CoordinatorService service, Authenticator authenticator, Transport transport) {
    this.service = service;
    this.authenticator = authenticator;
    this.transport = transport;
    transport
        .getRpcServer()
        .registerMethod(FIND_USER, (_, tokenHash) -> findOwnUser(tokenHash.getValue()));
  }

  Optional<User> fetchUser(CoordinatorEndpoint leader, String tokenHash)
      throws IOException, InterruptedException {
    User user =
        leader.id().equals(transport.getIdentity().nodeId())
            ? findOwnUser(tokenHash)
            : transport
                .getRpcClient()
                .call(leader.getNodeAddress(), FIND_USER, StringValue.of(tokenHash), TIMEOUT);
    return Optional.of(user).filter(found -> !found.getName().isEmpty());
  }

  private User findOwnUser(String tokenHash) throws RpcException, InterruptedException {
    try {
      service.confirmLeadership().get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      throw new RpcException(RpcErrorCode.UNAVAILABLE, "no quorum has confirmed the leader");
    }
    return authenticator.findUser(tokenHash).orElse(User.getDefaultInstance());
  }
}
