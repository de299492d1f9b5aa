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
    /** Nothing: any replica serves the route. */
    LOCAL,
    /** This replica believes that it leads. The handler's commit confirms that. */
    LEADER,
    /** A quorum has confirmed this leader, so the handler's reads are linearizable. */
    CONFIRMED_LEADER
  }
}
