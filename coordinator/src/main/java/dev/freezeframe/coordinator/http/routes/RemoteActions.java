package dev.freezeframe.coordinator.http.routes;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.run.AppendedTask;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.reuse.RemoteResultIndex;
import dev.freezeframe.coordinator.reuse.RemoteResultIndex.FinishedTask;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.storage.RemoteBuildStorage;
import dev.freezeframe.coordinator.storage.SourceUploads;
import dev.freezeframe.protocol.ActionLookup;
import dev.freezeframe.protocol.ActionLookupReply;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.RemoteResult;
import dev.freezeframe.protocol.ResultCursor;
import dev.freezeframe.protocol.ResultPage;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.workflow.AppendPlanner;
import dev.freezeframe.workflow.WorkflowLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Appends the tasks of remote builds, with or without a cached result, and reports their results.
 */
record RemoteActions(
    CoordinatorService service, SourceUploads uploads, RemoteBuildStorage storage) {
  /** The key of the client's digest, and that of the action without its debug session. */
  private static final int MAX_CACHE_KEY_COUNT = 2;

  /** {@code task} has the client's {@code append_fingerprint}, and a name that may be in use. */
  AppendedTask appendAction(RunView run, TaskPlan task, Optional<String> uploadId)
      throws IOException, InterruptedException {
    checkLabels(task.getRequirements().getLabelsMap());
    checkDependencies(run, task);
    // Stand-ins for the dependencies could have equal outputs, which the planner refuses.
    TaskAppended.Builder appended =
        TaskAppended.newBuilder()
            .setTask(
                planTask(run, task.toBuilder().clearDependencies())
                    .addAllDependencies(task.getDependenciesList().stream().distinct().toList()));
    if (task.getSourcesCount() > 0) {
      appended.setSources(
          uploads.getSavedBundle(
              uploadId.orElseThrow(
                  () ->
                      ApiException.createInvalidRequest(
                          "query parameter \"sources\" is required"))));
    }
    int index = appendUnderFreeName(run, appended);
    return new AppendedTask(run.header().getId(), appended.getTask().getName(), index);
  }

  /** An action that no worker can execute would otherwise wait without any sign in its client. */
  private void checkLabels(Map<String, String> labels) throws InterruptedException {
    if (labels.isEmpty()) {
      return;
    }
    Collection<WorkerState> workers = Futures.await(service.getWorkers()).values();
    if (workers.stream()
        .noneMatch(
            worker ->
                worker
                    .getRegistration()
                    .getLabelsMap()
                    .entrySet()
                    .containsAll(labels.entrySet()))) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "no worker has labels for the platform properties " + new TreeMap<>(labels));
    }
  }

  private static void checkDependencies(RunView run, TaskPlan task) {
    for (int dependency : task.getDependenciesList()) {
      if (!run.graph().hasTask(dependency)
          || run.tasks().get(dependency).getPhase() != TaskState.Phase.SUCCEEDED) {
        throw ApiException.createInvalidRequest(
            "dependency index " + dependency + " is not that of a task that has succeeded");
      }
    }
  }

  private static TaskPlan.Builder planTask(RunView run, TaskPlan.Builder task) {
    if (run.tasks().size() >= WorkflowLimits.MAX_TASKS) {
      throw ApiException.createInvalidRequest(
          "the run has reached the limit of %d tasks".formatted(WorkflowLimits.MAX_TASKS));
    }
    return AppendPlanner.planTask(run.graph().getPlan().getSettings(), List.of(), task.build())
        .toBuilder();
  }

  /** Returns the task's index, and leaves its name in {@code appended}. */
  private int appendUnderFreeName(RunView run, TaskAppended.Builder appended)
      throws InterruptedException {
    String runId = run.header().getId();
    String name = appended.getTask().getName();
    long fingerprint = appended.getTask().getAppendFingerprint();
    appended.getTaskBuilder().setName(chooseName(run, name, fingerprint));
    try {
      return Futures.await(service.appendTask(runId, appended.build())).intValue();
    } catch (RefusalException e) {
      String nextName = chooseName(Futures.await(service.getRun(runId)), name, fingerprint);
      if (nextName.equals(appended.getTask().getName())) {
        throw e;
      }
      appended.getTaskBuilder().setName(nextName);
      return Futures.await(service.appendTask(runId, appended.build())).intValue();
    }
  }

  /** A repeated request gets the same name, because the owner of {@code name} never changes. */
  private static String chooseName(RunView run, String name, long fingerprint) {
    return run.graph().hasTask(name)
            && run.graph().getTask(run.graph().getTaskIndex(name)).getAppendFingerprint()
                != fingerprint
        ? name + "#" + HexFormat.of().toHexDigits(fingerprint, 10)
        : name;
  }

  ActionLookupReply lookUpAction(RunView run, ActionLookup lookup) throws InterruptedException {
    if (lookup.getCacheKeysCount() > MAX_CACHE_KEY_COUNT) {
      throw ApiException.createInvalidRequest(
          "a lookup has at most " + MAX_CACHE_KEY_COUNT + " cache_keys");
    }
    for (FinishedTask source : storage.getIndex().findReusableTasks(lookup.getCacheKeysList())) {
      String sourceName = source.getPlan().getName().replaceFirst("#\\p{XDigit}{10}$", "");
      String name = lookup.getNamePrefix() + sourceName.substring(sourceName.lastIndexOf('/') + 1);
      RunView current = run;
      if (!RunStates.hasBreakpoint(run.header(), name) && RunStates.isRunning(run.header())) {
        try {
          int task = appendUnderFreeName(run, createCachedTask(run, lookup, name, source));
          var finished =
              new FinishedTask(Futures.await(service.getRun(run.header().getId())), task);
          return ActionLookupReply.newBuilder().setResult(deliverResult(finished)).build();
        } catch (RefusalException e) {
          if (e.getCode() != RefusalException.Code.CONFLICT) {
            throw e;
          }
          current = Futures.await(service.getRun(run.header().getId()));
        }
      }
      if (RunStates.hasBreakpoint(current.header(), name)
          || RunStates.isFinished(current.header())) {
        break;
      }
      if (!RunStates.isRunning(current.header())) {
        return ActionLookupReply.newBuilder().setPausedEpoch(current.header().getEpoch()).build();
      }
    }
    return ActionLookupReply.getDefaultInstance();
  }

  /** The task has no inputs, and never executes. */
  private TaskAppended.Builder createCachedTask(
      RunView run, ActionLookup lookup, String name, FinishedTask source)
      throws InterruptedException {
    TaskPlan.Builder task =
        TaskPlan.newBuilder()
            .setName(name)
            .setAppendFingerprint(lookup.getFingerprint())
            .setCommand(source.getPlan().getCommand())
            .addAllOutputs(source.getPlan().getOutputsList())
            .addAllNestedOutputs(source.getPlan().getNestedOutputsList());
    List<ByteString> cacheKeys =
        Stream.concat(
                lookup.getCacheKeysList().stream(),
                source.getPlan().getRemoteAction().getCacheKeysList().stream())
            .distinct()
            .limit(MAX_CACHE_KEY_COUNT)
            .toList();
    task.getRemoteActionBuilder()
        .addAllCacheKeys(cacheKeys)
        .setWorkingDirectory(source.getPlan().getRemoteAction().getWorkingDirectory());
    AttemptResult.Builder result =
        AttemptResult.newBuilder()
            .setTermination(source.getResult().getTermination())
            // Bazel passes a test's duration to the action that writes its report.
            .setElapsedMs(source.getResult().getElapsedMs());
    if (source.getResult().hasSaved()) {
      // The task's index is not known yet. Collection needs only the run's ID as the prefix.
      String bundleId =
          run.header().getId() + ".cached." + HexFormat.of().toHexDigits(lookup.getFingerprint());
      result.setSaved(storage.shareBundle(source.getResult().getSaved(), bundleId));
    }
    if (source.getResult().hasLog()) {
      result.setLog(source.getResult().getLog());
    }
    return TaskAppended.newBuilder()
        .setTask(planTask(run, task))
        .setCachedResult(result)
        .setExplanation(
            Explanation.newBuilder()
                .setDecision(Explanation.Decision.CACHED)
                .setReason("run " + source.run().header().getId() + " has the same action"));
  }

  ResultPage awaitResults(RunView before, ResultCursor cursor, Duration timeout)
      throws InterruptedException {
    int taskCount = cursor.getTaskCount();
    if (taskCount < 0
        || taskCount > before.tasks().size()
        || cursor.getUnfinishedTasksList().stream()
            .anyMatch(task -> task < 0 || task >= taskCount)) {
      throw ApiException.createInvalidRequest("the cursor names a task that the run lacks");
    }
    RunView run =
        Futures.await(
            service.awaitResults(
                before.header().getId(),
                taskCount - cursor.getUnfinishedTasksCount(),
                cursor.getEpoch(),
                timeout));
    ResultPage.Builder page = ResultPage.newBuilder().setState(run.header().getState());
    page.getNextBuilder().setTaskCount(run.tasks().size()).setEpoch(run.header().getEpoch());
    IntStream.concat(
            cursor.getUnfinishedTasksList().stream().mapToInt(Integer::intValue),
            IntStream.range(taskCount, run.tasks().size()))
        .forEach(
            task -> {
              TaskState state = run.tasks().get(task);
              if (!RemoteResultIndex.hasResult(state)) {
                page.getNextBuilder().addUnfinishedTasks(task);
              } else if (state.getCurrent().getExplanation().getDecision()
                  != Explanation.Decision.CACHED) {
                page.addResults(deliverResult(new FinishedTask(run, task)));
              }
            });
    if (page.getResultsCount() == 0 && page.getNext().getUnfinishedTasksCount() > 0) {
      page.addAllTasksWithoutInputs(
          selectTasksWithoutInputs(run.header().getId(), page.getNext().getUnfinishedTasksList()));
    }
    return page.build();
  }

  private List<Integer> selectTasksWithoutInputs(String runId, List<Integer> tasks)
      throws InterruptedException {
    RunReport report = Futures.await(service.getReport(runId));
    RunView run = report.run();
    if (!RunStates.isRunning(run.header())) {
      return List.of();
    }
    Map<WorkerId, WorkerState> workers = Futures.await(service.getWorkers());
    List<ActivityReport.Activity> activities = report.scheduling().activities();
    IntPredicate needsInputs =
        task ->
            switch (run.tasks().get(task).getPhase()) {
              case PENDING -> true;
              case ASSIGNED ->
                  task >= activities.size()
                      || activities.get(task) == ActivityReport.Activity.FETCHING_INPUTS;
              case SUCCEEDED, FAILED, UNRECOGNIZED -> false;
            };
    return tasks.stream()
        .filter(task -> needsInputs.test(task) && run.graph().getTask(task).getSourcesCount() > 0)
        .filter(
            task ->
                RemoteBuildStorage.listUnfencedHolders(
                        run.getSourceBundle(run.graph().getTask(task).getUploadId()), workers)
                    .isEmpty())
        .toList();
  }

  private RemoteResult deliverResult(FinishedTask finished) {
    storage.getIndex().addResult(finished);
    AttemptState attempt = finished.run().tasks().get(finished.task()).getCurrent();
    AttemptResult result = attempt.getResult();
    RemoteResult.Builder delivered =
        RemoteResult.newBuilder()
            .setTask(finished.task())
            .setTaskName(finished.getPlan().getName())
            .setTermination(result.getTermination().toBuilder().clearLogTail())
            .addAllOutputs(result.getSaved().getBundle().getEntriesList())
            .addAllNestedOutputs(finished.getPlan().getNestedOutputsList())
            .setWorkingDirectory(finished.getPlan().getRemoteAction().getWorkingDirectory())
            .setWorker(attempt.getWorker().getWorker())
            .setElapsedMs(result.getElapsedMs());
    if (result.hasLog()) {
      delivered.setLog(result.getLog());
    }
    return delivered.build();
  }
}
