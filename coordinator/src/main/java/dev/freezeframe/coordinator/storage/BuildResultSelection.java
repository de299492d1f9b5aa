package dev.freezeframe.coordinator.storage;

import dev.freezeframe.action.OutputGlobs;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.BuildResultRequest;
import dev.freezeframe.protocol.BuildResults;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The results of a Ninja build that a client lacks, and their files. */
final class BuildResultSelection {
  private final RunView run;
  private final Predicate<String> isOutputRequested;
  private final BuildResults.Builder results = BuildResults.newBuilder();
  private final List<OutputSelection> files = new ArrayList<>();
  private final List<AttemptId> attempts = new ArrayList<>();

  BuildResultSelection(
      RunView run, BuildResultRequest request, Map<WorkerId, WorkerState> workers) {
    this.run = run;
    this.isOutputRequested = selectOutputs(run, request);
    WorkflowSettings settings = run.graph().getPlan().getSettings();
    if (!settings.hasWorkspace()) {
      throw ApiException.createInvalidRequest(
          "run " + run.header().getId() + " is not a Ninja build");
    }
    if (!request.getAcceptsIrregularResults()) {
      throw ApiException.createInvalidRequest(
          "this client is too old to read the results of a Ninja build; upgrade it and build again");
    }
    if (request.getSubmittedPathsCount() > 0) {
      request.getSubmittedPathsList().forEach(path -> addSubmittedFile(path, settings));
      return;
    }
    results
        .setWorkspace(settings.getWorkspace())
        .addAllSourceOverrides(run.header().getSourceOverridesList());
    for (int task = 0; task < run.tasks().size(); task++) {
      TaskState state = run.tasks().get(task);
      int number = hasResult(state, workers) ? state.getCurrent().getNumber() : 0;
      results.addSucceededAttempts(number);
      if (number > 0) {
        attempts.add(run.getCurrentAttempt(task));
        if (isRequested(request, task, number)) {
          addResult(attempts.getLast(), state);
        } else if (request.getShardCount() == 0) {
          results
              .addKnownResultsBuilder()
              .setTask(task)
              .addAllDependencies(run.graph().getTask(task).getDependenciesList());
        }
      }
    }
  }

  BuildResults getResults() {
    return results.build();
  }

  List<OutputSelection> getFiles() {
    return files;
  }

  /** Returns the tasks whose result is a failure. */
  Set<Integer> getFailedTasks() {
    return attempts.stream()
        .map(AttemptId::getTask)
        .filter(task -> run.tasks().get(task).getPhase() == TaskState.Phase.FAILED)
        .collect(Collectors.toSet());
  }

  /** Returns every attempt that has a result, including those that the client knows. */
  List<AttemptId> getAttempts() {
    return attempts;
  }

  private static Predicate<String> selectOutputs(RunView run, BuildResultRequest request) {
    if (!request.hasOutputGlobs()) {
      return _ -> true;
    }
    OutputGlobs globs = new OutputGlobs(request.getOutputGlobs().getPathsList());
    Set<String> dyndepFiles = Set.copyOf(run.graph().listDyndepFiles());
    return path -> dyndepFiles.contains(path) || globs.selectsPath(path);
  }

  private void addSubmittedFile(String path, WorkflowSettings settings) {
    FileEntry root =
        settings.getWorkspace().getRootsList().stream()
            .filter(entry -> FileTrees.isWithin(path, entry.getPath()))
            .findFirst()
            .orElseThrow(() -> OutputSelection.createNotFound(path));
    // The later bundles are those of restarts and of earlier plans.
    files.add(
        new OutputSelection(
            AttemptId.getDefaultInstance(),
            run.header().getSourceBundles(0).getHoldersList(),
            root,
            path));
  }

  /** Only one worker may have the files of a failure, so they are left out if it is lost. */
  private boolean hasResult(TaskState state, Map<WorkerId, WorkerState> workers) {
    AttemptResult result = state.getCurrent().getResult();
    boolean hasFiles =
        result.getSaved().getBundle().getEntriesCount() > 0 || result.getObservations().hasBlob();
    return state.getPhase() == TaskState.Phase.SUCCEEDED
        || (state.getPhase() == TaskState.Phase.FAILED
            && RunStates.isFinished(run.header())
            && (!hasFiles
                || result.getSaved().getHoldersList().stream()
                    .map(holder -> workers.get(WorkerId.of(holder)))
                    .anyMatch(worker -> worker != null && !worker.getFenced())));
  }

  private static boolean isRequested(BuildResultRequest request, int task, int attemptNumber) {
    return (request.getShardCount() == 0
            || task % request.getShardCount() == request.getShardIndex())
        && (task >= request.getKnownAttemptsCount()
            || request.getKnownAttempts(task) != attemptNumber);
  }

  private void addResult(AttemptId attempt, TaskState state) {
    TaskPlan plan = run.graph().getTask(attempt.getTask());
    AttemptResult result = state.getCurrent().getResult();
    List<FileEntry> outputs = result.getSaved().getBundle().getEntriesList();
    boolean failed = state.getPhase() == TaskState.Phase.FAILED;
    EdgeResult.Builder description =
        results
            .addResultsBuilder()
            .setTask(attempt.getTask())
            .setTaskName(plan.getName())
            .addAllDependencies(plan.getDependenciesList())
            .setEdge(plan.getEdge().toBuilder().clearResponseFileContent())
            .setSkipped(result.getSkipped())
            .setFailed(failed)
            .setOverridden(state.hasOverride())
            .setTouchedByExec(result.getTouchedByExec())
            .setElapsedMs(result.getElapsedMs())
            .addAllOutputs(outputs);
    if (result.getSkipped()) {
      description.setObservations(plan.getPreviousResult().getObservations());
    } else if (result.hasObservations()) {
      description.setObservations(result.getObservations());
      addObservationFile(attempt, result, result.getObservations());
    } else if (result.hasPartialObservations()) {
      description.setPartialObservations(result.getPartialObservations());
      addObservationFile(attempt, result, result.getPartialObservations());
    }
    for (int index = 0; index < outputs.size(); index++) {
      String path = outputs.get(index).getPath();
      if (outputs.get(index).hasFile()
          && (isOutputRequested.test(path) || path.equals(plan.getEdge().getDepfile()))) {
        addFile(attempt, result, Integer.toString(index), outputs.get(index).toBuilder());
      }
    }
    // The status of the run shows the log of a failure.
    if (result.hasLog() && !failed) {
      description.setLogSizeBytes(result.getLog().getSizeBytes());
      addFile(attempt, result, "log", FileEntry.newBuilder().setFile(result.getLog()));
    }
  }

  private void addObservationFile(
      AttemptId attempt, AttemptResult result, ObservationSet observations) {
    if (observations.hasBlob()) {
      addFile(
          attempt, result, "observations", FileEntry.newBuilder().setFile(observations.getBlob()));
    }
  }

  private void addFile(
      AttemptId attempt, AttemptResult result, String suffix, FileEntry.Builder entry) {
    String name = attempt.getTask() + "." + suffix;
    files.add(
        new OutputSelection(
            attempt, result.getSaved().getHoldersList(), entry.setPath(name).build(), name));
  }
}
