package dev.freezeframe.coordinator.http;

/** The routes of one subject. */
public interface RouteGroup {
  void registerRoutes(Router router);
}
