package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.run.AppendedTask;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.StatusBuilder;
import dev.freezeframe.coordinator.state.RunPlan;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.storage.SourceUploads;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunClosed;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.User;
import dev.freezeframe.workflow.AppendPlanner;
import dev.freezeframe.workflow.WorkflowLimits;
import java.io.IOException;

/** Appends tasks to an open run, and closes it. */
record OpenRunRoutes(CoordinatorService service, SourceUploads uploads, PlanReceiver plans)
    implements RouteGroup {
  @Override
  public void registerRoutes(Router router) {
    router.post("/v1/runs/{run}/tasks", User.Role.ENGINEER, this::appendTask);
    router.post("/v1/runs/{run}/close", User.Role.ENGINEER, this::closeRun);
  }

  private void appendTask(ApiExchange exchange) throws IOException, InterruptedException {
    RunView run = Futures.await(service.getRun(exchange.getPathParameter("run")));
    RunOwners.checkOwner(exchange.getUser(), run.header(), "append a task to");
    String runId = run.header().getId();
    AppendedTask reply =
        plans.receivePlan(
            exchange,
            request -> {
              if (request.getTasksCount() != 1 || request.hasSettings()) {
                throw ApiException.createInvalidRequest(
                    "the plan must have one task and no settings, but has %d tasks"
                        .formatted(request.getTasksCount()));
              }
              TaskPlan task = request.getTasks(0);
              return service
                  .appendTask(runId, createRecord(exchange, run, task))
                  .thenApply(index -> new AppendedTask(runId, task.getName(), index.intValue()));
            });
    exchange.sendJson(reply);
  }

  private TaskAppended createRecord(ApiExchange exchange, RunView run, TaskPlan task)
      throws IOException, InterruptedException {
    if (run.tasks().size() >= WorkflowLimits.MAX_TASKS && !run.graph().hasTask(task.getName())) {
      throw ApiException.createInvalidRequest(
          "the run has reached the limit of %d tasks".formatted(WorkflowLimits.MAX_TASKS));
    }
    RunPlan plan = run.graph().getPlan();
    TaskAppended.Builder appended =
        TaskAppended.newBuilder()
            .setTask(
                AppendPlanner.planTask(plan.getSettings(), plan.getTasksList(), task).toBuilder()
                    .setAppendFingerprint(RequestFingerprints.computeCommandFingerprint(task)));
    if (task.getSourcesCount() > 0) {
      appended.setSources(uploads.getSavedBundle(exchange.getQueryParameter("sources")));
    }
    return appended.build();
  }

  private void closeRun(ApiExchange exchange) throws IOException, InterruptedException {
    String run = exchange.getPathParameter("run");
    RunOwners.checkOwner(exchange.getUser(), Futures.await(service.getRun(run)).header(), "close");
    RunClosed.Builder closed = RunClosed.newBuilder();
    exchange
        .findLongParameter("expected_task_count", 0, Integer.MAX_VALUE)
        .ifPresent(count -> closed.setExpectedTaskCount((int) count));
    Futures.await(
        service.commitRecord(LogRecord.newBuilder().setRun(run).setRunClosed(closed).build()));
    exchange.sendJson(StatusBuilder.buildStatus(RunReports.readReport(service, run)));
  }
}
