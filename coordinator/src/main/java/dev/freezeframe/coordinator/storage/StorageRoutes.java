package dev.freezeframe.coordinator.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.storage.DownloadRequest;
import dev.freezeframe.api.storage.UploadResult;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BuildResultRequest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.DownloadFrame;
import dev.freezeframe.protocol.User;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;

/** The HTTP routes of uploads, downloads and logs. */
public final class StorageRoutes implements RouteGroup {

  /** About 800,000 digests. */
  private static final int MAX_PLAN_REQUEST_BYTES = 32 << 20;

  /** A few bytes for each task of the largest plan. */
  private static final int MAX_RESULT_REQUEST_BYTES = 8 << 20;

  private final CoordinatorService coordinator;
  private final StorageClient client;
  private final UploadService uploads;
  private final LogService logs;

  StorageRoutes(CoordinatorService coordinator, StorageClient client, UploadService uploads) {
    this.coordinator = coordinator;
    this.client = client;
    this.uploads = uploads;
    this.logs = new LogService(coordinator, client);
  }

  @Override
  public void registerRoutes(Router router) {
    router.addConfirmedPost("/v1/uploads/plan", User.Role.ENGINEER, this::planUpload);
    router.addConfirmedPost("/v1/uploads", User.Role.ENGINEER, this::receiveUpload);
    router.addConfirmedPost("/v1/runs/{run}/download", User.Role.VIEWER, this::sendOutputs);
    router.addConfirmedPost(
        "/v1/runs/{run}/build-results", User.Role.VIEWER, this::sendBuildResults);
    router.get("/v1/runs/{run}/logs", User.Role.VIEWER, this::sendLogPage);
  }

  private void planUpload(ApiExchange exchange) throws IOException, InterruptedException {
    try {
      DigestList digests = DigestList.parseFrom(exchange.readBody(MAX_PLAN_REQUEST_BYTES));
      exchange.sendBytes(
          MediaTypes.PROTOBUF,
          uploads
              .planUpload(exchange.getQueryParameter("key"), digests.getDigestsList())
              .toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw ApiException.createInvalidRequest("the body is not a DigestList: " + e.getMessage());
    }
  }

  private void receiveUpload(ApiExchange exchange) throws IOException, InterruptedException {
    String uploadId;
    try {
      uploadId =
          uploads.receiveUpload(
              exchange.getQueryParameters("worker"),
              exchange.findLongParameter("edge_count", 0, Long.MAX_VALUE).orElse(0),
              new BufferedInputStream(exchange.getRequestStream()));
    } catch (InvalidProtocolBufferException | CorruptBlobException | EOFException e) {
      throw ApiException.createInvalidRequest("the body is not a valid upload: " + e.getMessage());
    }
    exchange.sendJson(new UploadResult(uploadId));
  }

  private void sendOutputs(ApiExchange exchange) throws IOException, InterruptedException {
    List<String> paths =
        Objects.requireNonNullElse(exchange.readJson(DownloadRequest.class).paths(), List.of());
    String run = exchange.getPathParameter("run");
    boolean clientVerifies = exchange.getBooleanParameter("client_verifies");
    List<OutputSelection> selections =
        OutputSelection.selectOutputs(Futures.await(coordinator.getRun(run)), paths);
    OutputStream output =
        new BufferedOutputStream(exchange.startResponse(MediaTypes.PROTOBUF), Digests.CHUNK_BYTES);
    new Download(coordinator, client, run, selections, clientVerifies, output).sendOutputs();
    output.flush();
  }

  private void sendBuildResults(ApiExchange exchange) throws IOException, InterruptedException {
    BuildResultRequest request;
    try {
      request = BuildResultRequest.parseFrom(exchange.readBody(MAX_RESULT_REQUEST_BYTES));
    } catch (InvalidProtocolBufferException e) {
      throw ApiException.createInvalidRequest(
          "the body is not a BuildResultRequest: " + e.getMessage());
    }
    String run = exchange.getPathParameter("run");
    BuildResultSelection selection =
        new BuildResultSelection(
            Futures.await(coordinator.getRun(run)),
            request,
            Futures.await(coordinator.getWorkers()));
    OutputStream output =
        new BufferedOutputStream(exchange.startResponse(MediaTypes.PROTOBUF), Digests.CHUNK_BYTES);
    new Download(
            coordinator, client, run, selection.getFiles(), /* clientVerifies= */ false, output)
        .sendOutputs(
            selection.getAttempts(),
            DownloadFrame.newBuilder().setBuildResults(selection.getResults()));
    output.flush();
  }

  private void sendLogPage(ApiExchange exchange) throws IOException, InterruptedException {
    RunView run = Futures.await(coordinator.getRun(exchange.getPathParameter("run")));
    exchange.sendJson(
        logs.readPage(
            run,
            exchange.getQueryParameter("task"),
            exchange.findLongParameter("attempt", 1, Integer.MAX_VALUE),
            exchange.findLongParameter("offset", Integer.MIN_VALUE, Integer.MAX_VALUE).orElse(0)));
  }
}
