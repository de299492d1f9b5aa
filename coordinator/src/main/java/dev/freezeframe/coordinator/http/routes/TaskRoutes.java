package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.task.TaskMap;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.api.task.WaitReason;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.TaskExplanations;
import dev.freezeframe.coordinator.http.documents.TaskLister;
import dev.freezeframe.coordinator.inspection.TaskStatuses;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.util.List;

/** Lists a run's tasks, as rows or as a map. */
record TaskRoutes(CoordinatorService service, SharedReads reads) implements RouteGroup {
  static final int MAX_GLOB_LENGTH = 4096;

  private static final int DEFAULT_NEIGHBOR_LIMIT = 200;

  private record NeighborQuery(String task, int offset, int limit) {}

  private record TaskMapQuery(boolean hasNames) {}

  @Override
  public void registerRoutes(Router router) {
    router.get("/v1/runs/{run}/tasks", User.Role.VIEWER, this::sendTasks);
    router.get("/v1/runs/{run}/neighbors", User.Role.VIEWER, this::sendNeighbors);
    router.get("/v1/runs/{run}/explain", User.Role.VIEWER, this::sendExplanation);
    router.get("/v1/runs/{run}/task-map", User.Role.VIEWER, this::sendTaskMap);
  }

  private void sendTasks(ApiExchange exchange) throws IOException, InterruptedException {
    String run = exchange.getPathParameter("run");
    TaskQuery query = parseQuery(exchange);
    exchange.sendJson(reads.executeRead(run, query, () -> createLister(run).listTasks(query)));
  }

  private TaskLister createLister(String run) throws InterruptedException {
    RunReport report = RunReports.readReport(service, run);
    return new TaskLister(report, Futures.await(service.getCluster()), System.currentTimeMillis());
  }

  private static TaskQuery parseQuery(ApiExchange exchange) {
    return new TaskQuery(
        exchange.findEnumParameter("state", TaskStatus.class).orElse(null),
        exchange
            .findQueryParameter("glob")
            .map(glob -> RequestValues.checkLength("glob", glob, MAX_GLOB_LENGTH))
            .orElse(null),
        exchange.findEnumParameter("waiting_on", WaitReason.class).orElse(null),
        exchange.findEnumParameter("sort", TaskQuery.Sort.class).orElse(TaskQuery.Sort.INDEX),
        getCountParameter(exchange, "offset", 0),
        getCountParameter(exchange, "limit", Integer.MAX_VALUE));
  }

  private static int getCountParameter(ApiExchange exchange, String name, int defaultValue) {
    return (int) exchange.findLongParameter(name, 0, Integer.MAX_VALUE).orElse(defaultValue);
  }

  private void sendNeighbors(ApiExchange exchange) throws IOException, InterruptedException {
    String run = exchange.getPathParameter("run");
    var query =
        new NeighborQuery(
            exchange.getQueryParameter("task"),
            getCountParameter(exchange, "offset", 0),
            getCountParameter(exchange, "limit", DEFAULT_NEIGHBOR_LIMIT));
    exchange.sendJson(
        reads.executeRead(
            run,
            query,
            () -> createLister(run).listNeighbors(query.task(), query.offset(), query.limit())));
  }

  private void sendExplanation(ApiExchange exchange) throws IOException, InterruptedException {
    RunView run = Futures.await(service.getRun(exchange.getPathParameter("run")));
    int task = run.graph().getTaskIndex(exchange.getQueryParameter("task"));
    exchange.sendJson(TaskExplanations.explainTask(run, task));
  }

  private void sendTaskMap(ApiExchange exchange) throws IOException, InterruptedException {
    String run = exchange.getPathParameter("run");
    var query = new TaskMapQuery(exchange.getBooleanParameter("names"));
    exchange.sendJson(reads.executeRead(run, query, () -> createTaskMap(run, query)));
  }

  private TaskMap createTaskMap(String run, TaskMapQuery query) throws InterruptedException {
    RunReport report = RunReports.readReport(service, run);
    List<String> names =
        query.hasNames()
            ? report.run().graph().getPlan().getTasksList().stream().map(TaskPlan::getName).toList()
            : null;
    return new TaskMap(
        report.run().header().getEpoch(), new TaskStatuses(report).encodeStates(), names);
  }
}
