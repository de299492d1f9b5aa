package dev.freezeframe.coordinator.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.storage.DownloadRequest;
import dev.freezeframe.api.storage.UploadResult;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.condition.LogPattern;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.Route;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BuildResultRequest;
import dev.freezeframe.protocol.BulkDownloadRequest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.DownloadFrame;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The HTTP routes of uploads, downloads and logs. */
public final class StorageRoutes implements RouteGroup {

  /** About 800,000 digests. */
  private static final int MAX_PLAN_REQUEST_BYTES = 32 << 20;

  /** A few bytes for each task of the largest plan. */
  private static final int MAX_RESULT_REQUEST_BYTES = 8 << 20;

  private static final int DEFAULT_MATCHED_LINE_COUNT = 200;
  private static final int MAX_MATCHED_LINE_COUNT = 2000;

  private final CoordinatorService coordinator;
  private final StorageClient client;
  private final UploadService uploads;
  private final BulkTransferLookup bulkLookup;
  private final LogService logs;

  StorageRoutes(
      CoordinatorService coordinator,
      StorageClient client,
      UploadService uploads,
      BulkTransferLookup bulkLookup) {
    this.bulkLookup = bulkLookup;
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
    // It returns the submitted files too, which a viewer may not read.
    router.addConfirmedPost(
        "/v1/runs/{run}/build-results", User.Role.ENGINEER, this::sendBuildResults);
    router.addRoute(
        "POST",
        "/v1/bulk/uploads",
        User.Role.ENGINEER,
        Route.Consistency.DELEGATED,
        this::receiveBulkUpload);
    router.addRoute(
        "POST",
        "/v1/bulk/download",
        User.Role.VIEWER,
        Route.Consistency.DELEGATED,
        this::sendBulkFiles);
    router.get("/v1/runs/{run}/logs", User.Role.VIEWER, this::sendLogPage);
    router.get("/v1/runs/{run}/log-matches", User.Role.VIEWER, this::sendLogMatches);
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
    forwardUpload(
        exchange,
        uploads.resolveWorkers(exchange.getQueryParameters("worker")),
        /* verifiesBlobs= */ true);
  }

  /** After a failure the client sends the same to the leader, which names a corrupt blob. */
  private void receiveBulkUpload(ApiExchange exchange) throws IOException, InterruptedException {
    forwardUpload(
        exchange,
        bulkLookup.resolveWorkers(exchange.getQueryParameters("worker")),
        /* verifiesBlobs= */ false);
  }

  private void forwardUpload(
      ApiExchange exchange, List<WorkerAddress> workers, boolean verifiesBlobs) throws IOException {
    String uploadId;
    try {
      uploadId =
          uploads.receiveUpload(
              workers,
              exchange.findLongParameter("edge_count", 0, Long.MAX_VALUE).orElse(0),
              verifiesBlobs,
              new BufferedInputStream(exchange.getRequestStream()));
    } catch (InvalidProtocolBufferException | CorruptBlobException | EOFException e) {
      throw ApiException.createInvalidRequest("the body is not a valid upload: " + e.getMessage());
    }
    exchange.sendJson(new UploadResult(uploadId));
  }

  private void sendBulkFiles(ApiExchange exchange) throws IOException, InterruptedException {
    BulkDownloadRequest request =
        exchange.readMessage(
            BulkDownloadRequest.parser(), "BulkDownloadRequest", MAX_PLAN_REQUEST_BYTES);
    new Download(
            client,
            bulkLookup.createCatalog(request),
            Set.of(Download.Option.CLIENT_VERIFIES),
            exchange.startResponse(MediaTypes.PROTOBUF))
        .sendOutputs(request.getAttemptsList());
  }

  private void sendOutputs(ApiExchange exchange) throws IOException, InterruptedException {
    List<String> paths =
        Objects.requireNonNullElse(exchange.readJson(DownloadRequest.class).paths(), List.of());
    String run = exchange.getPathParameter("run");
    Set<Download.Option> options =
        Stream.of(Download.Option.values())
            .filter(option -> exchange.getBooleanParameter(Json.formatEnum(option)))
            .collect(Collectors.toSet());
    List<OutputSelection> selections =
        OutputSelection.selectOutputs(Futures.await(coordinator.getRun(run)), paths);
    List<AttemptId> attempts =
        selections.stream().map(OutputSelection::attempt).distinct().toList();
    var catalog = new LeaderOutputCatalog(coordinator, run, selections, attempts);
    new Download(client, catalog, options, exchange.startResponse(MediaTypes.PROTOBUF))
        .sendOutputs(attempts);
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
    var catalog =
        new LeaderOutputCatalog(
            coordinator,
            run,
            selection.getFiles(),
            selection.getAttempts(),
            selection.getFailedTasks());
    new Download(client, catalog, Set.of(), exchange.startResponse(MediaTypes.PROTOBUF))
        .sendOutputs(() -> DownloadFrame.newBuilder().setBuildResults(selection.getResults()));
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

  private void sendLogMatches(ApiExchange exchange) throws IOException, InterruptedException {
    String pattern = exchange.getQueryParameter("pattern");
    try {
      var _ = new LogPattern(pattern);
    } catch (IllegalArgumentException e) {
      throw ApiException.createInvalidRequest(String.valueOf(e.getMessage()));
    }
    long maxLineCount =
        exchange
            .findLongParameter("limit", 0, MAX_MATCHED_LINE_COUNT)
            .orElse(DEFAULT_MATCHED_LINE_COUNT);
    RunView run = Futures.await(coordinator.getRun(exchange.getPathParameter("run")));
    exchange.sendJson(
        new LogSearch(client, run, pattern, (int) maxLineCount)
            .searchLogs(
                exchange.findQueryParameter("glob"), Futures.await(coordinator.getWorkers())));
  }
}
