package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiServices;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.inspection.MessageRangeFinder;
import dev.freezeframe.coordinator.storage.SourceUploads;
import java.util.List;

/** The routes for runs, tasks, commands, breakpoints, events, nodes and tokens. */
public final class CoreRoutes implements RouteGroup {
  private final List<RouteGroup> groups;

  public CoreRoutes(ApiServices services, SourceUploads uploads, MessageRangeFinder messageRanges) {
    CoordinatorService coordinator = services.coordinator();
    this.groups =
        List.of(
            new CommandRoutes(coordinator),
            new RestartRoute(coordinator, uploads, messageRanges),
            new RunListRoute(coordinator),
            new RunRoutes(coordinator),
            new SubmitRoute(coordinator, uploads),
            new TaskRoutes(coordinator, new SharedReads()),
            new ProfileRoutes(coordinator),
            new BreakpointRoutes(coordinator),
            new EventRoute(services),
            new NodeRoutes(services),
            new DrainRoutes(services),
            new TokenRoutes(services),
            new HealthRoutes(services),
            new StaticRoutes());
  }

  @Override
  public void registerRoutes(Router router) {
    groups.forEach(group -> group.registerRoutes(router));
  }
}
