package dev.freezeframe.transport.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.freezeframe.transport.NodeRole;
import java.util.Set;

/** A bidirectional byte stream that is opened with a request of type {@code Q}. */
public record StreamMethod<Q extends MessageLite>(
    String name, Parser<Q> requestParser, Set<NodeRole> allowedRoles) {
  public static <Q extends MessageLite> StreamMethod<Q> of(
      String name, Parser<Q> requestParser, NodeRole... allowedRoles) {
    return new StreamMethod<>(name, requestParser, Set.of(allowedRoles));
  }
}
