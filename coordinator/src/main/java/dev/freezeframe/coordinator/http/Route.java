package dev.freezeframe.coordinator.http;

import dev.freezeframe.protocol.User;
import java.util.Optional;

/**
 * One method on one path template.
 *
 * @param requiredRole empty if the route needs no token
 */
public record Route(
    String method,
    String template,
    Optional<User.Role> requiredRole,
    Consistency consistency,
    RouteHandler handler) {
  /** What is established before the handler runs. */
  public enum Consistency {
    /**
     * Only that this replica knows the token. A failover waits for the reply, so the handler asks
     * the leader.
     */
    DISCOVERY,
    /** Any replica serves the route, after asking the leader about the token if it can. */
    LOCAL,
    /** Like {@link #LOCAL}, but also on a replica that cannot replay its log. */
    RECOVERY,
    /** Any replica serves the route, but only after a confirmed leader has accepted the token. */
    DELEGATED,
    /** This replica believes that it leads. The handler's commit confirms that. */
    LEADER,
    /** A quorum has confirmed this leader, so the handler's reads are linearizable. */
    CONFIRMED_LEADER;

    boolean requiresLeader() {
      return this == LEADER || this == CONFIRMED_LEADER;
    }
  }
}
