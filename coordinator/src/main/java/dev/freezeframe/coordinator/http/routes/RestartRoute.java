package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.inspection.MessageRange;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.CommandResult;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.documents.StatusBuilder;
import dev.freezeframe.coordinator.inspection.MessageRangeFinder;
import dev.freezeframe.coordinator.reuse.ManifestReplacements;
import dev.freezeframe.coordinator.reuse.RestartFiles;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.coordinator.storage.SourceUploads;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.UnreapedAttempt;
import dev.freezeframe.protocol.User;
import dev.freezeframe.workflow.PlanVerifier;
import dev.freezeframe.workflow.WorkflowLimits;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
    ParsedCommand parsed = ParsedCommand.readCommand(exchange, EpochCommand.KindCase.RESTART);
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
    EpochCommand command = prepareRestart(parsed, before);
    EpochEvent previewed = previewRestart(before, command.getRestart(), dryRun);
    Set<Integer> staleTasks = Set.copyOf(previewed.getStaleTasksList());
    // The superseded attempts' counters are gone once the restart has been applied.
    List<MessageRange> ranges =
        messageRanges.findMessageRanges(
            before,
            listAttempts(before, previewed).stream()
                .filter(attempt -> !staleTasks.contains(attempt.getTask()))
                .toList());
    if (dryRun) {
      return describeDryRun(command, before, previewed, ranges);
    }
    CommandResult applied =
        Futures.await(
            service.executeCommand(
                parsed.run(), command, parsed.getTimeout(CommandRequest.DEFAULT_RESTART_TIMEOUT)));
    CommandResult result =
        new CommandResult(
            applied.commandEpoch(), RunReports.awaitFreezeCommit(service, applied.report()));
    // A repeated command has previewed a second restart, which did not happen.
    boolean repeated = !result.commandEpoch().isAfter(before.getEpoch());
    return StatusBuilder.buildRestartReply(
        result, describeRestart(result, repeated ? List.of() : ranges));
  }

  private EpochEvent previewRestart(RunView run, RestartCommand restart, boolean dryRun)
      throws InterruptedException {
    // Only the log knows whether the command is a retry of one that preceded the cancellation, or
    // that has already restarted the lost tasks.
    boolean isRefusedUnlessRepeated =
        run.header().getState() == RunHeader.State.CANCELLED
            || (restart.hasSelection() && restart.getSelection().getTasksCount() == 0);
    return isRefusedUnlessRepeated && !dryRun
        ? EpochEvent.getDefaultInstance()
        : Futures.await(service.previewRestart(run.header().getId(), restart));
  }

  private EpochCommand prepareRestart(ParsedCommand parsed, RunView run)
      throws IOException, InterruptedException {
    RestartCommand.Builder restart =
        RestartCommand.newBuilder()
            .setOverride(parseOverride(parsed.request()))
            .setRerunConsumers(Boolean.TRUE.equals(parsed.request().rerunConsumers()));
    if (RestartSelections.hasSelection(parsed.request())) {
      restart.setSelection(RestartSelections.parseSelection(parsed.request()));
      long fingerprint = computeFingerprint(parsed, restart.build(), Optional.empty(), List.of());
      RestartSelections.resolveTasks(RunReports.readReport(service, parsed.run()), restart);
      return parsed.createCommand().setRestart(restart).setFingerprint(fingerprint).build();
    }
    restart.setTask(parsed.getTaskIndex(run));
    String uploadId = parsed.request().sources();
    List<String> inputs = Objects.requireNonNullElse(parsed.request().inputs(), List.of());
    inputs.forEach(
        input -> RequestValues.checkLength("inputs", input, WorkflowLimits.MAX_PATH_BYTES));
    Optional<SavedBundle> replacements =
        uploadId == null ? Optional.empty() : Optional.of(uploads.getReplacements(uploadId));
    long fingerprint = computeFingerprint(parsed, restart.build(), replacements, inputs);
    try {
      RestartFiles.resolveFiles(
          run,
          uploads.createBundleReader(),
          replacements,
          inputs,
          Objects.requireNonNullElse(parsed.request().uploadedInputs(), List.of()),
          restart);
    } catch (IOException e) {
      throw new ApiException(ErrorCode.WORKER_UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (InvalidPathException e) {
      throw ApiException.createInvalidRequest(String.valueOf(e.getMessage()));
    }
    ManifestReplacements.checkReplacements(
        run,
        restart.build(),
        Objects.requireNonNullElse(parsed.request().localCopies(), List.of()));
    return parsed.createCommand().setRestart(restart).setFingerprint(fingerprint).build();
  }

  /**
   * Takes the files as they were requested, since the first restart changes what they resolve to.
   */
  private static long computeFingerprint(
      ParsedCommand parsed,
      RestartCommand restart,
      Optional<SavedBundle> replacements,
      List<String> inputs) {
    AddedInputs.Builder files = AddedInputs.newBuilder();
    replacements.ifPresent(saved -> files.addAllSources(saved.getBundle().getEntriesList()));
    files.getSourcesBuilderList().forEach(FileEntry.Builder::clearModifiedTimeNs);
    inputs.forEach(input -> files.addArtifactInputsBuilder().setPath(input));
    return RequestFingerprints.computeCommandFingerprint(
        parsed.createCommand().setRestart(restart.toBuilder().setAddedInputs(files)).build());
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
      EpochCommand command, RunView run, EpochEvent previewed, List<MessageRange> ranges)
      throws InterruptedException {
    RunReport report = RunReports.readReport(service, run.header().getId());
    EpochEvent current = report.run().history().getLast();
    if (command.hasExpectedEpoch() && command.getExpectedEpoch() != current.getEpoch()) {
      throw RefusalException.createStaleEpoch(
          "expected epoch " + command.getExpectedEpoch(), current);
    }
    return StatusBuilder.buildRestartReply(
        new CommandResult(new Epoch(current.getEpoch()), report),
        describeEvent(RestartResult.State.DRY_RUN, run, previewed, List.of(), ranges));
  }

  private static RestartResult describeRestart(CommandResult result, List<MessageRange> ranges) {
    RunView run = result.report().run();
    List<RestartResult.PendingAttempt> pending =
        result.report().getUnreapedTasks(result.commandEpoch()).stream()
            .map(task -> describePendingAttempt(run, task))
            .toList();
    return describeEvent(
        pending.isEmpty() ? RestartResult.State.ACKNOWLEDGED : RestartResult.State.PENDING,
        run,
        run.getEvent(result.commandEpoch()),
        pending,
        ranges);
  }

  private static RestartResult describeEvent(
      RestartResult.State state,
      RunView run,
      EpochEvent event,
      List<RestartResult.PendingAttempt> pending,
      List<MessageRange> ranges) {
    List<RestartResult.SupersededAttempt> superseded =
        listAttempts(run, event).stream()
            .map(
                attempt ->
                    new RestartResult.SupersededAttempt(
                        run.graph().getTaskName(attempt.getTask()), attempt.getNumber()))
            .toList();
    List<String> stale = event.getStaleTasksList().stream().map(run.graph()::getTaskName).toList();
    return new RestartResult(
        state, superseded, stale, pending, ranges, ManifestReplacements.hasReplacement(run));
  }

  private static List<AttemptId> listAttempts(RunView run, EpochEvent event) {
    return IntStream.range(0, event.getSupersededTasksCount())
        .mapToObj(
            index ->
                Identifiers.createAttemptId(
                    run.header().getId(),
                    event.getSupersededTasks(index),
                    event.getSupersededAttempts(index)))
        .toList();
  }

  private static RestartResult.PendingAttempt describePendingAttempt(RunView run, int task) {
    AttemptState current = run.tasks().get(task).getCurrent();
    if (!TaskStates.hasUnreapedAttempt(run.tasks().get(task))) {
      return new RestartResult.PendingAttempt(
          run.graph().getTaskName(task), current.getNumber(), current.getWorker().getWorker());
    }
    UnreapedAttempt unreaped = TaskStates.listUnreapedAttempts(run.tasks().get(task)).getFirst();
    return new RestartResult.PendingAttempt(
        run.graph().getTaskName(task), unreaped.getNumber(), unreaped.getWorker().getWorker());
  }
}
