package dev.freezeframe.coordinator.comparison;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.storage.SourceUploads;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;

/** Compares an attempt with an earlier one, or with one of the same task in another run. */
public record DiffRoutes(CoordinatorService coordinator, SourceUploads uploads)
    implements RouteGroup {
  @Override
  public void registerRoutes(Router router) {
    router.get("/v1/runs/{run}/diff", User.Role.VIEWER, this::sendDiff);
  }

  private void sendDiff(ApiExchange exchange) throws IOException, InterruptedException {
    String task = exchange.getQueryParameter("task");
    String runId = exchange.getPathParameter("run");
    String baseRunId = exchange.findQueryParameter("base_run").orElse(runId);
    RunView run = Futures.await(coordinator.getRun(runId));
    RunView baseRun = Futures.await(coordinator.getRun(baseRunId));
    OptionalLong baseNumber = exchange.findLongParameter("base_attempt", 1, Integer.MAX_VALUE);
    AttemptState attempt =
        getAttempt(run, task, exchange.findLongParameter("attempt", 1, Integer.MAX_VALUE));
    if (baseNumber.isEmpty() && baseRunId.equals(runId)) {
      if (attempt.getNumber() == 1) {
        throw new ApiException(
            ErrorCode.INVALID_STATE,
            "task \"" + task + "\" has no attempt before attempt 1; name a base run");
      }
      // A discarded duplicate leaves a gap in the numbers.
      baseNumber =
          OptionalLong.of(
              run.tasks().get(run.graph().getTaskIndex(task)).getEarlierList().stream()
                  .mapToInt(AttemptState::getNumber)
                  .filter(number -> number < attempt.getNumber())
                  .max()
                  .orElse(attempt.getNumber() - 1));
    }
    Map<WorkerId, WorkerState> workers = Futures.await(coordinator.getWorkers());
    BundleReader bundles = uploads.createBundleReader();
    exchange.sendJson(
        AttemptComparison.compareAttempts(
            task,
            readFacts(baseRun, task, getAttempt(baseRun, task, baseNumber), bundles),
            readFacts(run, task, attempt, bundles),
            workers));
  }

  private static AttemptFacts readFacts(
      RunView run, String task, AttemptState attempt, BundleReader bundles) {
    try {
      return new AttemptFacts(run, run.graph().getTaskIndex(task), attempt, bundles);
    } catch (IOException e) {
      throw new ApiException(ErrorCode.WORKER_UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  /** Without {@code number}, returns the last attempt that has started. */
  private static AttemptState getAttempt(RunView run, String task, OptionalLong number) {
    return AttemptHistory.listAttempts(run.tasks().get(run.graph().getTaskIndex(task)))
        .reversed()
        .stream()
        .filter(attempt -> attempt.getNumber() == number.orElse(attempt.getNumber()))
        .findFirst()
        .orElseThrow(
            () ->
                new ApiException(
                    ErrorCode.NOT_FOUND,
                    "task \"%s\" of run %s has not started attempt %d"
                        .formatted(task, run.header().getId(), number.orElse(1))));
  }
}
