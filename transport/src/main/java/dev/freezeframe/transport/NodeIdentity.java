package dev.freezeframe.transport;

import java.util.regex.Pattern;

/** The role and node ID in a node's certificate. */
public record NodeIdentity(NodeRole role, String nodeId) {
  private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  /** What a joining worker expects of its peer, since it does not know the replicas' IDs yet. */
  public static final NodeIdentity ANY_COORDINATOR = ofCoordinator("coordinator");

  public NodeIdentity {
    if (!NODE_ID.matcher(nodeId).matches()) {
      throw new IllegalArgumentException(
          "node ID '%s' must be 1 to 64 letters, digits, '.', '_' or '-'".formatted(nodeId));
    }
  }

  public static NodeIdentity ofCoordinator(String nodeId) {
    return new NodeIdentity(NodeRole.COORDINATOR, nodeId);
  }

  public static NodeIdentity ofWorker(String nodeId) {
    return new NodeIdentity(NodeRole.WORKER, nodeId);
  }

  /** Returns whether this node is the one that a caller who asked for {@code expected} meant. */
  public boolean matches(NodeIdentity expected) {
    return equals(expected) || (role == NodeRole.COORDINATOR && expected.equals(ANY_COORDINATOR));
  }
}
