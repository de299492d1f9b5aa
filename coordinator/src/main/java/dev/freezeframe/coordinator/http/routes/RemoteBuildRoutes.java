package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.Route;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.storage.RemoteBuildStorage;
import dev.freezeframe.coordinator.storage.SourceUploads;
import dev.freezeframe.protocol.ActionLookup;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.ResultCursor;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerIdList;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The routes with which a gateway for the Remote Execution API executes actions and reads blobs.
 */
public final class RemoteBuildRoutes implements RouteGroup {
  private static final int MAX_REQUEST_BYTES = 32 << 20;
  private static final long MAX_WAIT_MS = 60_000;

  private final CoordinatorService service;
  private final RemoteBuildStorage storage;
  private final RemoteActions actions;

  public RemoteBuildRoutes(
      CoordinatorService service, SourceUploads uploads, RemoteBuildStorage storage) {
    this.service = service;
    this.storage = storage;
    this.actions = new RemoteActions(service, uploads, storage);
  }

  @Override
  public void registerRoutes(Router router) {
    router.post("/v1/runs/{run}/actions", User.Role.ENGINEER, this::appendAction);
    router.post("/v1/runs/{run}/action-lookup", User.Role.ENGINEER, this::lookUpAction);
    router.post("/v1/runs/{run}/action-results", User.Role.ENGINEER, this::sendResults);
    router.addConfirmedPost("/v1/blobs/stage", User.Role.ENGINEER, this::stageBlobs);
    router.addConfirmedPost("/v1/blobs/locate", User.Role.ENGINEER, this::locateBlob);
    router.addRoute(
        "POST", "/v1/bulk/blob", User.Role.ENGINEER, Route.Consistency.DELEGATED, this::sendBlob);
  }

  private void appendAction(ApiExchange exchange) throws IOException, InterruptedException {
    RunView run = getOwnRun(exchange);
    TaskPlan task = exchange.readMessage(TaskPlan.parser(), "TaskPlan", MAX_REQUEST_BYTES);
    exchange.sendJson(actions.appendAction(run, task, exchange.findQueryParameter("sources")));
  }

  private void lookUpAction(ApiExchange exchange) throws IOException, InterruptedException {
    RunView run = getOwnRun(exchange);
    ActionLookup lookup =
        exchange.readMessage(ActionLookup.parser(), "ActionLookup", MAX_REQUEST_BYTES);
    exchange.sendBytes(MediaTypes.PROTOBUF, actions.lookUpAction(run, lookup).toByteArray());
  }

  private void sendResults(ApiExchange exchange) throws IOException, InterruptedException {
    RunView run = getOwnRun(exchange);
    ResultCursor cursor =
        exchange.readMessage(ResultCursor.parser(), "ResultCursor", MAX_REQUEST_BYTES);
    Duration timeout =
        Duration.ofMillis(exchange.findLongParameter("timeout_ms", 0, MAX_WAIT_MS).orElse(0));
    exchange.sendBytes(
        MediaTypes.PROTOBUF, actions.awaitResults(run, cursor, timeout).toByteArray());
  }

  private RunView getOwnRun(ApiExchange exchange) throws InterruptedException {
    RunView run = Futures.await(service.getRun(exchange.getPathParameter("run")));
    RunOwners.checkOwner(exchange.getUser(), run.header(), "execute actions in");
    if (!run.graph().isRemoteBuild()) {
      throw ApiException.createInvalidRequest(
          "run " + run.header().getId() + " is not a remote build");
    }
    return run;
  }

  private void stageBlobs(ApiExchange exchange) throws IOException, InterruptedException {
    List<Digest> digests =
        exchange.readMessage(DigestList.parser(), "DigestList", MAX_REQUEST_BYTES).getDigestsList();
    exchange.sendBytes(
        MediaTypes.PROTOBUF,
        storage.stageBlobs(exchange.getQueryParameter("key"), digests).toByteArray());
  }

  private void locateBlob(ApiExchange exchange) throws IOException, InterruptedException {
    Digest digest = exchange.readMessage(Digest.parser(), "Digest", MAX_REQUEST_BYTES);
    List<String> workerIds =
        storage.locateBlobs(List.of(digest)).getOrDefault(digest, List.of()).stream()
            .map(WorkerAddress::getWorker)
            .toList();
    exchange.sendBytes(
        MediaTypes.PROTOBUF,
        WorkerIdList.newBuilder().addAllWorkers(workerIds).build().toByteArray());
  }

  private void sendBlob(ApiExchange exchange) throws IOException {
    Digest digest = exchange.readMessage(Digest.parser(), "Digest", MAX_REQUEST_BYTES);
    storage.copyBlob(
        exchange.getQueryParameter("worker"),
        digest,
        () -> exchange.startResponse(MediaTypes.PROTOBUF));
  }
}
