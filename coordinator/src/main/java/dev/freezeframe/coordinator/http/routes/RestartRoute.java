package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.inspection.MessageRange;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CommandResult;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiException;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.MessageRangeFinder;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.SourceUploads;
import dev.freezeframe.coordinator.http.documents.StatusBuilder;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.UnreapedAttempt;
import dev.freezeframe.protocol.User;
import dev.freezeframe.workflow.PlanVerifier;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Restarts a task, or previews what that would supersede. */
record RestartRoute(
    CoordinatorService service, SourceUploads uploads, MessageRangeFinder messageRanges)
    implements RouteGroup {
  /** A retry elsewhere in the run invalidates the readers that were computed for a source. */
  private static final int MAX_PREPARATION_COUNT = 10;

  @Override
  public void registerRoutes(Router router) {
    router.post("/v1/runs/{run}/restart", User.Role.ENGINEER, this::restartTask);
  }

  private void restartTask(ApiExchange exchange) throws IOException, InterruptedException {
    ParsedCommand parsed = ParsedCommand.read(exchange, EpochCommand.KindCase.RESTART);
    for (int preparationCount = 1; ; preparationCount++) {
      try {
        exchange.sendJson(executeRestart(parsed));
        return;
      } catch (RefusalException e) {
        if (e.getCode() != RefusalException.Code.CONFLICT
            || preparationCount == MAX_PREPARATION_COUNT) {
          throw e;
        }
      }
    }
  }

  private RunStatus executeRestart(ParsedCommand parsed) throws IOException, InterruptedException {
    boolean dryRun = Boolean.TRUE.equals(parsed.request().dryRun());
    if (dryRun) {
      Futures.await(service.confirmLeadership());
    }
    RunView before = Futures.await(service.getRun(parsed.run()));
    EpochCommand command =
        parsed.createCommand().setRestart(prepareRestart(parsed, before)).build();
    List<AttemptId> previewed = previewRestart(before, command.getRestart(), dryRun);
    // The superseded attempts' counters are gone once the restart has been applied.
    List<MessageRange> ranges = messageRanges.findMessageRanges(before, previewed);
    if (dryRun) {
      return describeDryRun(command, before, previewed, ranges);
    }
    CommandResult result =
        Futures.await(
            service.execute(
                parsed.run(), command, parsed.getTimeout(CommandRequest.DEFAULT_RESTART_TIMEOUT)));
    // A repeated command has previewed a second restart, which did not happen.
    boolean repeated = result.commandEpoch() <= before.header().getEpoch();
    return StatusBuilder.buildRestartReply(
        result, describeRestart(result, repeated ? List.of() : ranges));
  }

  private List<AttemptId> previewRestart(RunView run, RestartCommand restart, boolean dryRun)
      throws InterruptedException {
    // Only the log knows whether the command is a retry of one that preceded the cancellation.
    return run.header().getState() == RunHeader.State.CANCELLED && !dryRun
        ? List.of()
        : Futures.await(service.previewRestart(run.header().getId(), restart));
  }

  private RestartCommand prepareRestart(ParsedCommand parsed, RunView run)
      throws IOException, InterruptedException {
    RestartCommand.Builder restart =
        RestartCommand.newBuilder()
            .setTask(parsed.getTaskIndex(run))
            .setOverride(parseOverride(parsed.request()));
    String uploadId = parsed.request().sources();
    if (uploadId != null) {
      restart.setSources(uploads.prepareReplacement(run, uploadId));
    }
    return restart.build();
  }

  private static TaskOverride parseOverride(CommandRequest request) {
    TaskOverride.Builder override = TaskOverride.newBuilder();
    try {
      if (request.command() != null) {
        PlanVerifier.checkCommand(request.command());
        override.setCommand(request.command());
      }
      if (request.env() != null) {
        request.env().forEach(PlanVerifier::checkVariable);
        override.putAllEnvironment(request.env());
      }
    } catch (IllegalArgumentException e) {
      throw ApiException.createInvalidRequest(String.valueOf(e.getMessage()));
    }
    return override.build();
  }

  private RunStatus describeDryRun(
      EpochCommand command, RunView run, List<AttemptId> previewed, List<MessageRange> ranges)
      throws InterruptedException {
    RunReport report = Futures.await(service.getReport(run.header().getId()));
    EpochEvent current = report.run().history().getLast();
    if (command.hasExpectedEpoch() && command.getExpectedEpoch() != current.getEpoch()) {
      throw RefusalException.createStaleEpoch(
          "expected epoch " + command.getExpectedEpoch(), current);
    }
    List<RestartResult.SupersededAttempt> superseded =
        previewed.stream()
            .map(attempt -> describeAttempt(run, attempt.getTask(), attempt.getNumber()))
            .toList();
    return StatusBuilder.buildRestartReply(
        new CommandResult(current.getEpoch(), report),
        new RestartResult(RestartResult.State.DRY_RUN, superseded, List.of(), ranges));
  }

  private static RestartResult describeRestart(CommandResult result, List<MessageRange> ranges) {
    RunView run = result.report().run();
    EpochEvent event = run.getEvent(result.commandEpoch());
    List<RestartResult.SupersededAttempt> superseded =
        IntStream.range(0, event.getSupersededTasksCount())
            .mapToObj(
                index ->
                    describeAttempt(
                        run, event.getSupersededTasks(index), event.getSupersededAttempts(index)))
            .toList();
    List<RestartResult.PendingAttempt> pending =
        result.report().getUnreapedTasks(result.commandEpoch()).stream()
            .map(task -> describePendingAttempt(run, task))
            .toList();
    return new RestartResult(
        pending.isEmpty() ? RestartResult.State.ACKNOWLEDGED : RestartResult.State.PENDING,
        superseded,
        pending,
        ranges);
  }

  private static RestartResult.SupersededAttempt describeAttempt(
      RunView run, int task, int number) {
    return new RestartResult.SupersededAttempt(run.graph().getTaskName(task), number);
  }

  private static RestartResult.PendingAttempt describePendingAttempt(RunView run, int task) {
    UnreapedAttempt unreaped = run.tasks().get(task).getUnreaped();
    return new RestartResult.PendingAttempt(
        run.graph().getTaskName(task), unreaped.getNumber(), unreaped.getWorker().getWorker());
  }
}
