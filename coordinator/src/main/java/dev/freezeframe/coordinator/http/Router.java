package dev.freezeframe.coordinator.http;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.protocol.User;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The table of routes, which is filled before the server starts.
 *
 * <p>A template segment {@code {name}} matches one path segment. Task IDs and file paths belong in
 * the query, since URL libraries rewrite slashes and dots in a path.
 */
public final class Router {
  record Match(Route route, Map<String, String> pathParameters) {}

  private record Entry(Route route, List<String> segments) {}

  private final List<Entry> entries = new ArrayList<>();

  /** Adds a linearizable read. */
  public void get(String template, User.Role role, RouteHandler handler) {
    addRoute(
        new Route("GET", template, Optional.of(role), Route.Consistency.CONFIRMED_LEADER, handler));
  }

  public void post(String template, User.Role role, RouteHandler handler) {
    addLeaderRoute("POST", template, role, handler);
  }

  /** Adds a POST route that commits nothing, which a deposed leader must not serve either. */
  public void addConfirmedPost(String template, User.Role role, RouteHandler handler) {
    addRoute("POST", template, role, Route.Consistency.CONFIRMED_LEADER, handler);
  }

  public void put(String template, User.Role role, RouteHandler handler) {
    addLeaderRoute("PUT", template, role, handler);
  }

  public void delete(String template, User.Role role, RouteHandler handler) {
    addLeaderRoute("DELETE", template, role, handler);
  }

  /** Adds a route that every replica serves, also while there is no leader. */
  public void addLocalRoute(String method, String template, User.Role role, RouteHandler handler) {
    addRoute(method, template, role, Route.Consistency.LOCAL, handler);
  }

  public void addRoute(
      String method,
      String template,
      User.Role role,
      Route.Consistency consistency,
      RouteHandler handler) {
    addRoute(new Route(method, template, Optional.of(role), consistency, handler));
  }

  /** Adds a GET route that needs no token. Its reply must not depend on the cluster's state. */
  public void addPublicRoute(String template, RouteHandler handler) {
    addRoute(new Route("GET", template, Optional.empty(), Route.Consistency.LOCAL, handler));
  }

  public List<Route> getRoutes() {
    return entries.stream().map(Entry::route).toList();
  }

  private void addLeaderRoute(
      String method, String template, User.Role role, RouteHandler handler) {
    addRoute(new Route(method, template, Optional.of(role), Route.Consistency.LEADER, handler));
  }

  private void addRoute(Route route) {
    if (getRoutes().stream()
        .anyMatch(
            other ->
                other.method().equals(route.method())
                    && other.template().equals(route.template()))) {
      throw new IllegalArgumentException(
          "duplicate route " + route.method() + " " + route.template());
    }
    entries.add(new Entry(route, splitPath(route.template())));
  }

  Match findRoute(String method, String decodedPath) {
    List<String> segments = splitPath(decodedPath);
    List<String> allowedMethods = new ArrayList<>();
    for (Entry entry : entries) {
      Optional<Map<String, String>> parameters = matchSegments(entry.segments(), segments);
      if (parameters.isPresent()) {
        if (entry.route().method().equals(method)) {
          return new Match(entry.route(), parameters.get());
        }
        allowedMethods.add(entry.route().method());
      }
    }
    throw allowedMethods.isEmpty()
        ? new ApiException(ErrorCode.NOT_FOUND, "no route matches the path " + decodedPath)
        : new ApiException(
            ErrorCode.METHOD_NOT_ALLOWED,
            decodedPath + " accepts " + String.join(", ", allowedMethods) + ", not " + method);
  }

  private static Optional<Map<String, String>> matchSegments(
      List<String> template, List<String> path) {
    if (template.size() != path.size()) {
      return Optional.empty();
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < path.size(); index++) {
      String expected = template.get(index);
      if (expected.startsWith("{")) {
        parameters.put(expected.substring(1, expected.length() - 1), path.get(index));
      } else if (!expected.equals(path.get(index))) {
        return Optional.empty();
      }
    }
    return Optional.of(parameters);
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }
}
