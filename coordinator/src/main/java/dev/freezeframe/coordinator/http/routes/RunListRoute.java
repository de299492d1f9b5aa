package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.run.RunList;
import dev.freezeframe.api.run.RunSummary;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunViews;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.RunDocuments;
import dev.freezeframe.coordinator.http.documents.RunDocuments.PlanSummary;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Lists the runs. Every open web page polls this, so each plan is summarized once and a list
 * usually visits the control thread for the headers only.
 */
final class RunListRoute implements RouteGroup {
  private final CoordinatorService service;
  private volatile Map<String, PlanSummary> cachedPlansByRun = Map.of();

  RunListRoute(CoordinatorService service) {
    this.service = service;
  }

  @Override
  public void registerRoutes(Router router) {
    router.get("/v1/runs", User.Role.VIEWER, this::listRuns);
  }

  private void listRuns(ApiExchange exchange) throws IOException, InterruptedException {
    List<RunHeader> headers = Futures.await(service.getCluster()).runs();
    Map<String, PlanSummary> plansByRun = summarizePlans(headers);
    List<RunSummary> runs = new ArrayList<>();
    Optional<String> key = exchange.findQueryParameter("idempotency_key");
    String user = exchange.getUser().getName();
    for (RunHeader header : headers) {
      PlanSummary plan = plansByRun.get(header.getId());
      boolean isSelected =
          key.isEmpty()
              || (header.getIdempotencyKey().equals(key.get())
                  && header.getSubmittedBy().equals(user));
      if (plan != null && isSelected) {
        runs.add(RunDocuments.summarizeRun(header, plan, System.currentTimeMillis()));
      }
    }
    exchange.sendJson(
        new RunList(
            runs,
            Futures.await(service.listPausedRuns()).stream()
                .map(RunDocuments::describePause)
                .toList()));
  }

  /** Leaves out a run that is deleted meanwhile. Run IDs are never reused. */
  private Map<String, PlanSummary> summarizePlans(List<RunHeader> headers)
      throws InterruptedException {
    Map<String, PlanSummary> plansByRun = new HashMap<>(cachedPlansByRun);
    plansByRun
        .keySet()
        .retainAll(headers.stream().map(RunHeader::getId).collect(Collectors.toSet()));
    List<RunHeader> newHeaders =
        headers.stream().filter(header -> !plansByRun.containsKey(header.getId())).toList();
    RunViews.readRuns(service, newHeaders)
        .forEach(run -> plansByRun.put(run.header().getId(), PlanSummary.of(run)));
    cachedPlansByRun = plansByRun;
    return plansByRun;
  }
}
