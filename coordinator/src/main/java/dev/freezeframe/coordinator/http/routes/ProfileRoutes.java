package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.profile.RunProfiler;
import dev.freezeframe.coordinator.profile.TraceWriter;
import dev.freezeframe.protocol.User;

/** Reports where a run's time went, as a profile or as a trace. */
record ProfileRoutes(CoordinatorService service) implements RouteGroup {
  @Override
  public void registerRoutes(Router router) {
    router.get(
        "/v1/runs/{run}/profile",
        User.Role.VIEWER,
        exchange ->
            exchange.sendJson(
                createProfiler(exchange).buildProfile(exchange.getBooleanParameter("timeline"))));
    router.get(
        "/v1/runs/{run}/trace",
        User.Role.VIEWER,
        exchange ->
            TraceWriter.writeTrace(
                createProfiler(exchange), exchange.startResponse(MediaTypes.JSON)));
  }

  private RunProfiler createProfiler(ApiExchange exchange) throws InterruptedException {
    RunReport report = RunReports.readReport(service, exchange.getPathParameter("run"));
    return new RunProfiler(
        report.run(), report.scheduling().activities(), System.currentTimeMillis());
  }
}
