package dev.freezeframe.transport.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.freezeframe.transport.NodeRole;
import java.util.Set;

/** A unary call with request type {@code Q} and response type {@code R}, each under 64 MiB. */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    String name, Parser<Q> requestParser, Parser<R> responseParser, Set<NodeRole> allowedRoles) {
  public static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> of(
      String name, Parser<Q> requestParser, Parser<R> responseParser, NodeRole... allowedRoles) {
    return new RpcMethod<>(name, requestParser, responseParser, Set.of(allowedRoles));
  }
}
