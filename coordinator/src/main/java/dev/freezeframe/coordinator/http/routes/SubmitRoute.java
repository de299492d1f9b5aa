package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.Priority;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.Authenticator;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.FailurePolicies;
import dev.freezeframe.coordinator.http.documents.RunPriorities;
import dev.freezeframe.coordinator.http.documents.StatusBuilder;
import dev.freezeframe.coordinator.profile.DurationEstimator;
import dev.freezeframe.coordinator.storage.SourceUploads;
import dev.freezeframe.protocol.PlanRevised;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.SubmissionIdentity;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.workflow.AppendPlanner;
import dev.freezeframe.workflow.WorkflowPlanner;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;

/** Creates a run from a serialized workflow plan, which is verified and prioritized here. */
final class SubmitRoute implements RouteGroup {

  private static final int MAX_KEY_LENGTH = 256;
  private static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofHours(1);
  private static final Duration MAX_IDLE_TIMEOUT = Duration.ofDays(7);

  private final CoordinatorService service;
  private final SourceUploads uploads;

  private final PlanReceiver plans = new PlanReceiver();

  SubmitRoute(CoordinatorService service, SourceUploads uploads) {
    this.service = service;
    this.uploads = uploads;
  }

  @Override
  public void registerRoutes(Router router) {
    router.post("/v1/runs", User.Role.ENGINEER, this::submitPlan);
    router.post("/v1/runs/{run}/plan", User.Role.ENGINEER, this::revisePlan);
    new OpenRunRoutes(service, uploads, plans).registerRoutes(router);
  }

  private void submitPlan(ApiExchange exchange) throws IOException, InterruptedException {
    RunCreated options = readOptions(exchange);
    long requestId = ThreadLocalRandom.current().nextLong();
    boolean noCache = exchange.getBooleanParameter("no_cache");
    String run =
        plans.receivePlan(
            exchange,
            plan ->
                service.submitRun(
                    planRun(
                        addEstimates(checkSources(noCache ? disableCache(plan) : plan, options)),
                        options),
                    options.toBuilder()
                        .setSubmission(
                            SubmissionIdentity.newBuilder()
                                .setRequestId(requestId)
                                .setFingerprint(
                                    RequestFingerprints.computeFingerprint(plan, options, noCache)))
                        .build()));
    RunReport report = RunReports.readReport(service, run);
    boolean repeated = report.run().header().getSubmission().getRequestId() != requestId;
    exchange.sendJson(StatusBuilder.buildSubmissionReply(report, repeated));
  }

  private static WorkflowPlan planRun(WorkflowPlan plan, RunCreated options) {
    return options.getIdleTimeoutMs() > 0
        ? AppendPlanner.planOpenWorkflow(plan)
        : WorkflowPlanner.planWorkflow(plan);
  }

  private void revisePlan(ApiExchange exchange) throws IOException, InterruptedException {
    String run = exchange.getPathParameter("run");
    checkRevisable(Futures.await(service.getRun(run)).graph().getPlan().toBuilder().build());
    boolean noCache = exchange.getBooleanParameter("no_cache");
    PlanRevised options =
        PlanRevised.newBuilder()
            .setUser(exchange.getUser().getName())
            .setScanEpoch(exchange.findLongParameter("scan_epoch", 1, Long.MAX_VALUE).orElse(0))
            .setSources(uploads.getSavedBundle(exchange.getQueryParameter("sources")))
            .build();
    plans.receivePlan(
        exchange,
        plan -> {
          checkRevisable(plan);
          return service.revisePlan(
              run, WorkflowPlanner.planWorkflow(noCache ? disableCache(plan) : plan), options);
        });
    exchange.sendJson(
        StatusBuilder.buildSubmissionReply(RunReports.readReport(service, run), false));
  }

  private static WorkflowPlan checkSources(WorkflowPlan plan, RunCreated options) {
    if (!options.hasSources()) {
      for (TaskPlan task : plan.getTasksList()) {
        if (task.getSourcesCount() > 0) {
          throw ApiException.createInvalidRequest(
              "task \"%s\" has sources, so the parameter \"sources\" must name their upload"
                  .formatted(task.getName()));
        }
      }
    }
    return plan;
  }

  private static void checkRevisable(WorkflowPlan plan) {
    if (!plan.getSettings().hasWorkspace()
        || plan.getTasksList().stream().anyMatch(task -> task.getReceiversCount() > 0)) {
      throw ApiException.createInvalidRequest("only the plan of a Ninja build can be revised");
    }
  }

  private WorkflowPlan addEstimates(WorkflowPlan plan) throws InterruptedException {
    return plan.getTasksList().stream().allMatch(TaskPlan::hasEstimatedDurationMs)
        ? plan
        : DurationEstimator.addEstimates(
            plan,
            Futures.await(
                service.findLatestRuns(
                    graph -> DurationEstimator.isSameWorkflow(plan, graph),
                    DurationEstimator.MAX_RUN_COUNT)));
  }

  private static WorkflowPlan disableCache(WorkflowPlan plan) {
    WorkflowPlan.Builder uncached = plan.toBuilder();
    uncached.getTasksBuilderList().forEach(TaskPlan.Builder::clearCacheable);
    return uncached.build();
  }

  private RunCreated readOptions(ApiExchange exchange) throws IOException, InterruptedException {
    RunCreated.Builder options =
        RunCreated.newBuilder()
            .setOrdersConflictingWrites(true)
            .setConfirmsOutputs(true)
            .setUser(exchange.getUser().getName())
            .setPaused(exchange.getBooleanParameter("paused"))
            .setFailurePolicy(
                FailurePolicies.toFailurePolicy(
                    exchange
                        .findEnumParameter("on_failure", OnFailure.class)
                        .orElse(OnFailure.STOP)))
            .setPriority(
                RunPriorities.toRunPriority(
                    exchange.findEnumParameter("priority", Priority.class).orElse(Priority.NORMAL)))
            .setIdempotencyKey(
                RequestValues.checkLength(
                    "idempotency_key",
                    exchange.findQueryParameter("idempotency_key").orElse(""),
                    MAX_KEY_LENGTH));
    for (String name : new TreeSet<>(exchange.getQueryParameters("co_owner"))) {
      if (!service.getUsers().containsKey(name) && !name.equals(Authenticator.INITIAL_USER)) {
        throw ApiException.createInvalidRequest(
            "co_owner \"" + name + "\" is not the name of a token");
      }
      options.addCoOwners(name);
    }
    if (exchange.getBooleanParameter("open")) {
      if (exchange.getBooleanParameter("no_cache")) {
        throw ApiException.createInvalidRequest(
            "no_cache does not apply to an open run; leave its tasks' cacheable field unset instead");
      }
      options.setIdleTimeoutMs(
          exchange
              .findLongParameter("idle_timeout_ms", 1, MAX_IDLE_TIMEOUT.toMillis())
              .orElse(DEFAULT_IDLE_TIMEOUT.toMillis()));
    }
    Optional<String> uploadId = exchange.findQueryParameter("sources");
    if (uploadId.isPresent()) {
      options.setSources(uploads.getSavedBundle(uploadId.get()));
    }
    return options.build();
  }
}
