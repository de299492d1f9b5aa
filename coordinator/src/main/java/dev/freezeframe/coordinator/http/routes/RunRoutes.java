package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.command.EpochCondition;
import dev.freezeframe.api.run.RunHistory;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.RunDocuments;
import dev.freezeframe.coordinator.http.documents.StatusBuilder;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunDeleted;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Reports on one run, and cancels or deletes it. */
record RunRoutes(CoordinatorService service) implements RouteGroup {
  private static final Duration DEFAULT_WAIT_TIMEOUT = Duration.ofSeconds(30);

  @Override
  public void registerRoutes(Router router) {
    router.get("/v1/runs/{run}", User.Role.VIEWER, this::sendStatus);
    router.get("/v1/runs/{run}/wait", User.Role.VIEWER, this::waitForRun);
    router.get("/v1/runs/{run}/history", User.Role.VIEWER, this::sendHistory);
    router.get("/v1/runs/{run}/artifacts", User.Role.VIEWER, this::listArtifacts);
    router.post("/v1/runs/{run}/cancel", User.Role.ENGINEER, this::cancelRun);
    router.delete("/v1/runs/{run}", User.Role.ENGINEER, this::deleteRun);
  }

  private void sendStatus(ApiExchange exchange) throws IOException, InterruptedException {
    exchange.sendJson(
        StatusBuilder.buildStatus(
            RunReports.readReport(service, exchange.getPathParameter("run"))));
  }

  private void waitForRun(ApiExchange exchange) throws IOException, InterruptedException {
    WaitCondition condition =
        exchange.findEnumParameter("for", WaitCondition.class).orElse(WaitCondition.FINISHED);
    Duration timeout = RequestValues.getTimeoutParameter(exchange, DEFAULT_WAIT_TIMEOUT);
    RunReport report =
        Futures.await(
            service.awaitRun(
                exchange.getPathParameter("run"),
                header -> condition.endsWait(RunDocuments.getState(header)),
                timeout));
    exchange.sendJson(StatusBuilder.buildStatus(RunReports.awaitFreezeCommit(service, report)));
  }

  private void sendHistory(ApiExchange exchange) throws IOException, InterruptedException {
    long afterEpoch = exchange.findLongParameter("after_epoch", 0, Long.MAX_VALUE).orElse(0);
    RunView run = Futures.await(service.getRun(exchange.getPathParameter("run")));
    exchange.sendJson(new RunHistory(RunDocuments.listHistory(run, afterEpoch)));
  }

  private void listArtifacts(ApiExchange exchange) throws IOException, InterruptedException {
    RunView run = Futures.await(service.getRun(exchange.getPathParameter("run")));
    exchange.sendJson(RunDocuments.listArtifacts(run, Futures.await(service.getWorkers())));
  }

  private void cancelRun(ApiExchange exchange) throws IOException, InterruptedException {
    checkOwner(exchange, "cancel");
    RunCancelled.Builder cancelled =
        RunCancelled.newBuilder().setUser(exchange.getUser().getName());
    readExpectedEpoch(exchange).ifPresent(cancelled::setExpectedEpoch);
    Futures.await(
        service.commitRecord(
            LogRecord.newBuilder()
                .setRun(exchange.getPathParameter("run"))
                .setRunCancelled(cancelled)
                .build()));
    sendStatus(exchange);
  }

  private void deleteRun(ApiExchange exchange) throws IOException, InterruptedException {
    String run = exchange.getPathParameter("run");
    checkOwner(exchange, "delete");
    RunDeleted.Builder deleted = RunDeleted.newBuilder();
    readExpectedEpoch(exchange).ifPresent(deleted::setExpectedEpoch);
    Futures.await(
        service.commitRecord(LogRecord.newBuilder().setRun(run).setRunDeleted(deleted).build()));
    exchange.sendJson(Map.of("deleted", run));
  }

  private void checkOwner(ApiExchange exchange, String action) throws InterruptedException {
    RunView run = Futures.await(service.getRun(exchange.getPathParameter("run")));
    RunOwners.checkOwner(exchange.getUser(), run.header(), action);
  }

  private static Optional<Long> readExpectedEpoch(ApiExchange exchange) throws IOException {
    return Optional.ofNullable(exchange.readJson(EpochCondition.class).expectedEpoch())
        .map(epoch -> RequestValues.checkRange("expected_epoch", epoch, 0, Long.MAX_VALUE));
  }
}
