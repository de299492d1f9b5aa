package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.breakpoint.BreakpointList;
import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.breakpoint.BreakpointResult;
import dev.freezeframe.condition.Condition;
import dev.freezeframe.condition.InvalidConditionException;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.BreakpointDocuments;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.BreakpointDeleted;
import dev.freezeframe.protocol.BreakpointSet;
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.TaskGlob;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Sets, lists and deletes breakpoints. */
record BreakpointRoutes(CoordinatorService service) implements RouteGroup {
  private static final int MAX_LOCATION_LENGTH = 1024;
  private static final int MAX_CONDITION_LENGTH = 4096;

  @Override
  public void registerRoutes(Router router) {
    router.post("/v1/runs/{run}/breakpoints", User.Role.ENGINEER, this::setBreakpoint);
    router.get("/v1/runs/{run}/breakpoints", User.Role.VIEWER, this::listBreakpoints);
    router.delete("/v1/runs/{run}/breakpoints/{id}", User.Role.ENGINEER, this::deleteBreakpoint);
  }

  private void setBreakpoint(ApiExchange exchange) throws IOException, InterruptedException {
    String run = exchange.getPathParameter("run");
    String user = exchange.getUser().getName();
    BreakpointRequest request = exchange.readJson(BreakpointRequest.class);
    Duration timeout =
        RequestValues.toTimeout(request.timeoutMs(), BreakpointRequest.DEFAULT_TIMEOUT);
    Breakpoint.Builder breakpoint = parseBreakpoint(request).setUser(user);
    checkGlobMatches(request.glob(), Futures.await(service.getRun(run)));
    BreakpointSet.Builder record =
        BreakpointSet.newBuilder()
            .setCommandId(ParsedCommand.qualifyCommandId(user, "break", request.commandId()))
            .setBreakpoint(breakpoint);
    record.setFingerprint(RequestFingerprints.computeCommandFingerprint(record.build()));
    long id =
        Futures.await(
            service.commitRecord(
                LogRecord.newBuilder().setRun(run).setBreakpointSet(record).build()));
    List<String> pendingWorkers =
        Futures.await(service.awaitInstallation(run, timeout)).unconfirmedWorkers().stream()
            .map(WorkerId::value)
            .toList();
    exchange.sendJson(
        new BreakpointResult(
            BreakpointDocuments.describeBreakpoint(breakpoint.setId(Math.toIntExact(id)).build()),
            pendingWorkers.isEmpty(),
            pendingWorkers));
  }

  private static Breakpoint.Builder parseBreakpoint(BreakpointRequest request) {
    Breakpoint.Builder breakpoint =
        Breakpoint.newBuilder()
            .setGlob(RequestValues.checkLength("glob", request.glob(), TaskRoutes.MAX_GLOB_LENGTH))
            .setLocation(
                BreakpointDocuments.parseLocation(
                    RequestValues.checkLength(
                        "at", request.at() == null ? "before" : request.at(), MAX_LOCATION_LENGTH)))
            .setOnce(request.once());
    if (request.condition() != null) {
      breakpoint.setCondition(
          RequestValues.checkLength("condition", request.condition(), MAX_CONDITION_LENGTH));
      try {
        Condition.compile(request.condition());
      } catch (InvalidConditionException e) {
        throw ApiException.createInvalidRequest(e.getMessage());
      }
    } else if (breakpoint.getLocation().getKind() == Location.Kind.RUNNING) {
      throw ApiException.createInvalidRequest("a breakpoint at \"running\" needs a condition");
    }
    return breakpoint;
  }

  private static void checkGlobMatches(String glob, RunView run) {
    if (!run.header().getIsOpen()
        && run.graph().getPlan().getTasksList().stream()
            .noneMatch(task -> TaskGlob.matches(glob, task.getName()))) {
      throw ApiException.createInvalidRequest(
          "glob \"" + glob + "\" matches no task of run " + run.header().getId());
    }
  }

  private void listBreakpoints(ApiExchange exchange) throws IOException, InterruptedException {
    RunView run = Futures.await(service.getRun(exchange.getPathParameter("run")));
    exchange.sendJson(new BreakpointList(BreakpointDocuments.listBreakpoints(run.header())));
  }

  /** Does not wait for the workers: a hit on a deleted breakpoint is released without a pause. */
  private void deleteBreakpoint(ApiExchange exchange) throws IOException, InterruptedException {
    BreakpointDeleted.Builder record =
        BreakpointDeleted.newBuilder()
            .setId(
                (int)
                    RequestValues.parseLong(
                        "id", exchange.getPathParameter("id"), 0, Integer.MAX_VALUE))
            .setCommandId(
                ParsedCommand.qualifyCommandId(
                    exchange.getUser().getName(),
                    "delete",
                    exchange.findQueryParameter("command_id").orElse("")));
    record.setFingerprint(RequestFingerprints.computeCommandFingerprint(record.build()));
    Futures.await(
        service.commitRecord(
            LogRecord.newBuilder()
                .setRun(exchange.getPathParameter("run"))
                .setBreakpointDeleted(record)
                .build()));
    listBreakpoints(exchange);
  }
}
