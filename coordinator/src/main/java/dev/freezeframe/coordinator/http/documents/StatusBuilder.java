package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.run.FreezeTimingInfo;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.RunSummary;
import dev.freezeframe.coordinator.control.CommandResult;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.epoch.FreezeStatus;
import dev.freezeframe.coordinator.epoch.FreezeTiming;
import dev.freezeframe.coordinator.epoch.MissingTask;
import dev.freezeframe.coordinator.inspection.TaskStatuses;
import dev.freezeframe.coordinator.reuse.ManifestReplacements;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.AttemptTiming;
import dev.freezeframe.protocol.BreakpointHit;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PauseDetails;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds a run's status, in time proportional to its size rather than to the number of tasks. */
public final class StatusBuilder {
  /** A broken header can fail thousands of tasks, whose log tails would make a status enormous. */
  private static final int MAX_LOG_TAILS = 100;

  private final RunReport report;
  private final RunView run;
  private final RunHeader header;
  private int logTailCount;

  private StatusBuilder(RunReport report) {
    this.report = report;
    this.run = report.run();
    this.header = run.header();
  }

  public static RunStatus buildStatus(RunReport report) {
    return new StatusBuilder(report).buildDocument(null, null, null);
  }

  public static RunStatus buildSubmissionReply(RunReport report, boolean repeated) {
    return new StatusBuilder(report).buildDocument(null, null, repeated);
  }

  public static RunStatus buildCommandReply(CommandResult result) {
    return new StatusBuilder(result.report())
        .buildDocument(result.commandEpoch().value(), null, null);
  }

  public static RunStatus buildRestartReply(CommandResult result, RestartResult restart) {
    return new StatusBuilder(result.report())
        .buildDocument(result.commandEpoch().value(), restart, null);
  }

  private RunStatus buildDocument(
      @Nullable Long commandEpoch, @Nullable RestartResult restart, @Nullable Boolean repeated) {
    RunSummary summary =
        RunDocuments.summarizeRun(
            header, RunDocuments.PlanSummary.of(run), System.currentTimeMillis());
    PauseDetails pause = header.getPause();
    return new RunStatus(
        summary.run(),
        summary.name(),
        summary.epoch(),
        summary.state(),
        report.missingTasks().stream().map(this::describeMissingTask).toList(),
        report.lostTasks().stream().sorted().map(this::describeLostTask).toList(),
        report.freeze().unreachableWorkers().stream()
            .map(
                worker ->
                    new RunStatus.UnreachableWorker(worker.worker().value(), worker.taskCount()))
            .toList(),
        report.freeze().blockedCalls().stream().map(this::describeBlockedCall).toList(),
        report.freeze().isCutReplicated(),
        header.getHitsList().stream().map(this::describeHit).toList(),
        summary.pausedBy(),
        pause.getReason().isEmpty() ? null : pause.getReason(),
        pause.hasTtlMs() ? pause.getTtlMs() : null,
        report.resumeTimeMs().map(Instant::ofEpochMilli).orElse(null),
        header.hasSteppingTask() ? getTaskName(header.getSteppingTask()) : null,
        listFailures(),
        listOverrides(),
        listTasksWithDiagnostics(
            state -> state.getExtraRetries() > 0, StatusBuilder::describeExtraRetries),
        new TaskStatuses(report).countTasks(),
        BreakpointDocuments.listBreakpoints(header),
        summary.submittedBy(),
        summary.submitTime(),
        FailurePolicies.toOnFailure(header.getFailurePolicy()),
        header.getIsOpen(),
        summary.elapsedMs(),
        RunDocuments.describeEvent(run, run.history().getLast()),
        report.freeze().timing().map(this::describeTiming).orElse(null),
        commandEpoch,
        restart,
        repeated);
  }

  private <T> List<T> listTasksWithDiagnostics(
      Predicate<TaskState> filter, BiFunction<String, TaskState, T> describe) {
    return report.tasksWithDiagnostics().stream()
        .filter(task -> filter.test(run.tasks().get(task)))
        .map(task -> describe.apply(getTaskName(task), run.tasks().get(task)))
        .toList();
  }

  private RunStatus.MissingTask describeMissingTask(MissingTask missing) {
    return new RunStatus.MissingTask(
        getTaskName(missing.attempt().getTask()),
        missing.attempt().getNumber(),
        missing.worker().value(),
        Json.formatEnum(missing.reason()));
  }

  private RunStatus.BlockedCall describeBlockedCall(FreezeStatus.BlockedCall call) {
    return new RunStatus.BlockedCall(
        getTaskName(call.task()), call.attemptNumber(), call.worker().value(), call.description());
  }

  private RunStatus.LostTask describeLostTask(int task) {
    AttemptState attempt = run.tasks().get(task).getCurrent();
    return new RunStatus.LostTask(
        getTaskName(task), attempt.getNumber(), attempt.getWorker().getWorker());
  }

  private RunStatus.Hit describeHit(BreakpointHit hit) {
    Optional<Termination> termination =
        hit.hasTermination() ? Optional.of(hit.getTermination()) : Optional.empty();
    return new RunStatus.Hit(
        getTaskName(hit.getAttempt().getTask()),
        hit.getAttempt().getNumber(),
        BreakpointDocuments.formatLocation(hit.getLocation()),
        hit.getBreakpointIdsList(),
        formatConditionErrors(hit),
        hit.hasSignal()
            ? new RunStatus.Signal(
                hit.getSignal().getName(), hit.getSignal().getPid(), hit.getSignal().getProgram())
            : null,
        termination.map(Termination::getCause).map(Json::formatEnum).orElse(null),
        findExitCode(hit.getTermination()),
        termination.map(Termination::getMessage).orElse(null),
        termination.map(this::takeLogTail).orElse(null));
  }

  private static @Nullable String formatConditionErrors(BreakpointHit hit) {
    return hit.getConditionErrorsCount() == 0
        ? null
        : new TreeMap<>(hit.getConditionErrorsMap())
            .entrySet().stream()
                .map(
                    error ->
                        "cannot evaluate the condition of breakpoint "
                            + error.getKey()
                            + ": "
                            + error.getValue())
                .collect(Collectors.joining("; "));
  }

  private List<RunStatus.Failure> listFailures() {
    List<RunStatus.Failure> failures =
        listTasksWithDiagnostics(
            state -> state.getPhase() == TaskState.Phase.FAILED, this::describeFailure);
    if (!failures.isEmpty()
        || header.getState() != RunHeader.State.FAILED
        || !ManifestReplacements.hasReplacement(run)) {
      return failures;
    }
    // No task has failed, so the failure is attributed to the one that was restarted last.
    int task =
        run.history().reversed().stream()
            .filter(event -> event.getKind() == EpochEvent.Kind.RESTART)
            .findFirst()
            .orElseThrow()
            .getTask();
    return List.of(
        new RunStatus.Failure(
            getTaskName(task),
            run.tasks().get(task).getCurrent().getNumber(),
            Json.formatEnum(Termination.Cause.SETUP_FAILED),
            null,
            "a restart has replaced an input of the manifest, but no client has merged a regenerated manifest; build again",
            ""));
  }

  private RunStatus.Failure describeFailure(String name, TaskState state) {
    Termination termination = state.getCurrent().getResult().getTermination();
    return new RunStatus.Failure(
        name,
        state.getCurrent().getNumber(),
        Json.formatEnum(termination.getCause()),
        findExitCode(termination),
        termination.getMessage(),
        takeLogTail(termination));
  }

  private static RunStatus.ExtraRetries describeExtraRetries(String name, TaskState state) {
    return new RunStatus.ExtraRetries(
        name,
        state.getExtraRetries(),
        state.getEarlierList().reversed().stream()
            .map(attempt -> attempt.getResult().getTermination())
            .filter(termination -> termination.getCause() == Termination.Cause.DISTURBED)
            .map(Termination::getMessage)
            .findFirst()
            .orElse(null));
  }

  private static @Nullable Integer findExitCode(Termination termination) {
    return termination.hasExitCode() ? termination.getExitCode() : null;
  }

  private String takeLogTail(Termination termination) {
    return termination.getLogTail().isEmpty() || logTailCount++ >= MAX_LOG_TAILS
        ? ""
        : termination.getLogTail();
  }

  private List<RunStatus.AppliedOverride> listOverrides() {
    List<RunStatus.AppliedOverride> overrides =
        new ArrayList<>(listTasksWithDiagnostics(TaskState::hasOverride, this::describeOverride));
    for (FileEntry source : header.getSourceOverridesList()) {
      overrides.add(
          new RunStatus.AppliedOverride(
              null,
              null,
              null,
              null,
              null,
              source.getPath(),
              Digests.toHex(RunDocuments.getDigest(source))));
    }
    return overrides;
  }

  private RunStatus.AppliedOverride describeOverride(String name, TaskState state) {
    TaskOverride override = state.getOverride();
    TaskPlan plan = run.graph().getTask(run.graph().getTaskIndex(name));
    Map<String, String> submittedEnvironment = new TreeMap<>(plan.getEnvironmentMap());
    submittedEnvironment.keySet().retainAll(override.getEnvironmentMap().keySet());
    return new RunStatus.AppliedOverride(
        name,
        override.hasCommand() ? override.getCommand() : null,
        override.getEnvironmentCount() > 0 ? new TreeMap<>(override.getEnvironmentMap()) : null,
        override.hasCommand() ? plan.getCommand() : null,
        submittedEnvironment.isEmpty() ? null : submittedEnvironment,
        null,
        null);
  }

  private FreezeTimingInfo describeTiming(FreezeTiming timing) {
    return new FreezeTimingInfo(
        toMillis(timing.pauseCommit().plus(timing.collection()).plus(timing.frozenCommit())),
        toMillis(timing.pauseCommit()),
        toMillis(timing.halfCollected()),
        toMillis(timing.ninetyPercentCollected()),
        toMillis(timing.collection()),
        toMillis(timing.frozenCommit()),
        timing.slowestWorkers().stream().map(this::describeSlowTask).toList());
  }

  private FreezeTimingInfo.SlowTask describeSlowTask(FreezeTiming.WorkerTiming timing) {
    AttemptTiming attempt = timing.slowestAttempt();
    long workerMicros = attempt.getSafepointMicros() + attempt.getConfirmationMicros();
    long networkMicros =
        Math.max(0, TimeUnit.MICROSECONDS.convert(timing.roundTrip()) - workerMicros);
    return new FreezeTimingInfo.SlowTask(
        getTaskName(attempt.getTask()),
        timing.worker().value(),
        toMillis(timing.roundTrip()),
        networkMicros / 1e3,
        attempt.getSafepointMicros() / 1e3,
        attempt.getConfirmationMicros() / 1e3);
  }

  private static double toMillis(Duration duration) {
    return TimeUnit.MICROSECONDS.convert(duration) / 1e3;
  }

  private String getTaskName(int task) {
    return run.graph().getTaskName(task);
  }
}
