package dev.freezeframe.coordinator.http.routes;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiException;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.Futures;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.SourceUploads;
import dev.freezeframe.coordinator.http.documents.FailurePolicies;
import dev.freezeframe.coordinator.http.documents.StatusBuilder;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.workflow.WorkflowPlanner;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Creates a run from a serialized workflow plan, which is verified and prioritized here. */
final class SubmitRoute implements RouteGroup {
  private static final int MAX_PLAN_BYTES = 256 << 20;
  private static final int MAX_KEY_LENGTH = 256;

  private final CoordinatorService service;
  private final SourceUploads uploads;

  /** Bounds the memory of concurrent submissions: each holds a permit per byte of its body. */
  private final Semaphore planBytes = new Semaphore(2 * MAX_PLAN_BYTES);

  SubmitRoute(CoordinatorService service, SourceUploads uploads) {
    this.service = service;
    this.uploads = uploads;
  }

  @Override
  public void registerRoutes(Router router) {
    router.post("/v1/runs", User.Role.ENGINEER, this::submitPlan);
  }

  private void submitPlan(ApiExchange exchange) throws IOException, InterruptedException {
    RunCreated options = readOptions(exchange);
    int reservedBytes =
        Math.clamp(exchange.findContentLength().orElse(MAX_PLAN_BYTES), 0, MAX_PLAN_BYTES);
    if (!planBytes.tryAcquire(reservedBytes)) {
      throw new ApiException(
          ErrorCode.RATE_LIMITED,
          "concurrent submissions exceed the limit of " + 2 * MAX_PLAN_BYTES + " bytes");
    }
    String run;
    try {
      run = Futures.await(service.submit(WorkflowPlanner.plan(readPlan(exchange)), options));
    } finally {
      planBytes.release(reservedBytes);
    }
    exchange.sendJson(StatusBuilder.buildStatus(Futures.await(service.getReport(run))));
  }

  private static WorkflowPlan readPlan(ApiExchange exchange) throws IOException {
    try {
      return WorkflowPlan.parseFrom(exchange.readBody(MAX_PLAN_BYTES));
    } catch (InvalidProtocolBufferException e) {
      throw new ApiException(
          ErrorCode.INVALID_WORKFLOW,
          "the request body is not a serialized WorkflowPlan: " + e.getMessage());
    }
  }

  private RunCreated readOptions(ApiExchange exchange) throws IOException, InterruptedException {
    RunCreated.Builder options =
        RunCreated.newBuilder()
            .setUser(exchange.getUser().getName())
            .setPaused(exchange.getBooleanParameter("paused"))
            .setFailurePolicy(
                FailurePolicies.toFailurePolicy(
                    exchange
                        .findEnumParameter("on_failure", OnFailure.class)
                        .orElse(OnFailure.STOP)))
            .setIdempotencyKey(
                RequestValues.checkLength(
                    "idempotency_key",
                    exchange.findQueryParameter("idempotency_key").orElse(""),
                    MAX_KEY_LENGTH));
    Optional<String> uploadId = exchange.findQueryParameter("sources");
    if (uploadId.isPresent()) {
      options.setSources(uploads.getSavedBundle(uploadId.get()));
    }
    return options.build();
  }
}
