package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.HoldersChanged;
import dev.freezeframe.protocol.RunClosed;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskPlan;

/** Applies the records that append a task to an open run, and that close the run. */
final class GrowthManager {
  private final ClusterState cluster;
  private final RunManager runs;
  private final AttemptManager attempts;

  GrowthManager(ClusterState cluster, RunManager runs, AttemptManager attempts) {
    this.cluster = cluster;
    this.runs = runs;
    this.attempts = attempts;
  }

  /** Returns the index of the task. A paused run accepts it, and starts it after the resume. */
  long applyAppended(Run run, TaskAppended appended) {
    TaskPlan plan = appended.getTask();
    if (run.getGraph().hasTask(plan.getName())) {
      int task = getRepeatedTask(run, plan);
      if (appended.hasSources()
          && appended
              .getSources()
              .getBundle()
              .getId()
              .equals(run.getGraph().getTask(task).getUploadId())) {
        addHolders(run, appended.getSources());
      }
      return task;
    }
    checkAppend(run, plan);
    if (appended.hasCachedResult()) {
      checkCachedResult(run, appended);
    }
    int task =
        appended.hasSources()
            ? appendWithSources(run, plan, appended.getSources())
            : run.appendTask(plan);
    // Otherwise metrics and profiles would count the time before the append as queueing.
    run.updateAttempt(
        task, attempt -> attempt.setCreatedAtRunningTimeMs(cluster.getRunningTimeMs(run)));
    if (appended.hasCachedResult()) {
      run.updateAttempt(task, attempt -> attempt.setExplanation(appended.getExplanation()));
      attempts.storeSuccess(run, task, appended.getCachedResult());
    }
    return task;
  }

  private static int getRepeatedTask(Run run, TaskPlan plan) {
    int task = run.getGraph().getTaskIndex(plan.getName());
    if (run.getGraph().getTask(task).getAppendFingerprint() != plan.getAppendFingerprint()) {
      throw createRefusal(plan, "run " + run.getId() + " has a different task with that name");
    }
    return task;
  }

  private void checkAppend(Run run, TaskPlan plan) {
    if (RunStates.isFinished(run.getHeader())) {
      throw run.createStateRefusal("append a task");
    }
    if (!run.getHeader().getIsOpen()) {
      throw createRefusal(plan, "run " + run.getId() + " is closed");
    }
    TaskGraph graph = run.getGraph();
    if (plan.getReceiversCount() > 0
        || !plan.getDependenciesList().stream().allMatch(graph::hasTask)) {
      throw createRefusal(plan, "it has channels, or a dependency that does not exist");
    }
    for (String output : plan.getOutputsList()) {
      run.findOverlappingProducer(output)
          .ifPresent(
              other -> {
                throw createRefusal(
                    plan,
                    "output \"%s\" overlaps an output of task \"%s\""
                        .formatted(output, graph.getTaskName(other)));
              });
    }
  }

  private void checkCachedResult(Run run, TaskAppended appended) {
    TaskPlan plan = appended.getTask();
    if (!attempts.isDurable(appended.getCachedResult().getSaved())
        || !RunStates.isRunning(run.getHeader())
        || RunStates.hasBreakpoint(run.getHeader(), plan.getName())) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT,
          "a copy of the cached result was lost, the run is paused, or the task has a breakpoint");
    }
  }

  private int appendWithSources(Run run, TaskPlan plan, SavedBundle sources) {
    String uploadId = sources.getBundle().getId();
    TaskPlan.Builder located = plan.toBuilder().setUploadId(uploadId);
    plan.getSourcesList().forEach(source -> located.putSourceBundleIds(source.getPath(), uploadId));
    int task = run.appendTask(located.build());
    if (run.getGraph().findUploadOwner(uploadId).orElseThrow() == task) {
      run.setTask(task, run.getTask(task).toBuilder().setSources(sources));
    } else {
      addHolders(run, sources);
    }
    Supersession.countGraphChange(run, cluster);
    return task;
  }

  /** The recorded copies may have been lost, and uploaded again. */
  private void addHolders(Run run, SavedBundle sources) {
    RunManager.changeSourceHolders(
        run,
        HoldersChanged.newBuilder()
            .setSourceBundleId(sources.getBundle().getId())
            .addAllAdded(sources.getHoldersList().stream().filter(cluster::isLive).toList())
            .build());
  }

  void applyClosed(Run run, RunClosed closed, long timeMs) {
    int taskCount = run.getGraph().getTaskCount();
    if (closed.hasExpectedTaskCount() && closed.getExpectedTaskCount() != taskCount) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "cannot close run %s: it has %d tasks, and expected_task_count is %d"
              .formatted(run.getId(), taskCount, closed.getExpectedTaskCount()));
    }
    if (run.getHeader().getIsOpen()) {
      run.closeGraph();
      runs.finishIfDone(run, timeMs);
    }
  }

  private static RefusalException createRefusal(TaskPlan plan, String cause) {
    return new RefusalException(
        RefusalException.Code.INVALID_STATE,
        "cannot append task \"%s\": %s".formatted(plan.getName(), cause));
  }
}
