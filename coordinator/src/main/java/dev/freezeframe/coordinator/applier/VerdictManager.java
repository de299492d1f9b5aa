package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.GraphChanges;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.InputsDiscovered;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.Verdict;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Applies the verdicts on tasks that await revalidation. A paused run refuses them. */
public final class VerdictManager {
  private final ClusterState cluster;
  private final AttemptManager attempts;
  private final RunManager runs;

  public VerdictManager(ClusterState cluster, AttemptManager attempts, RunManager runs) {
    this.cluster = cluster;
    this.attempts = attempts;
    this.runs = runs;
  }

  public void applyVerdict(Run run, Verdict verdict, long timeMs) {
    int task = verdict.getAttempt().getTask();
    if (!isApplicable(run, verdict)) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT,
          "task "
              + task
              + " awaits no verdict on version "
              + verdict.getViewVersion()
              + " of its files");
    }
    if (verdict.getAddedTasksCount() > 0) {
      verdict.getAddedTasksList().stream()
          .filter(added -> !run.getGraph().hasTask(added.getName()))
          .toList()
          .forEach(run::appendTask);
      Supersession.countGraphChange(run, cluster);
    }
    switch (verdict.getKindCase()) {
      case DECIDED -> applyDecision(run, task, verdict);
      case ADDED_INPUTS -> addInputs(run, task, verdict.getAddedInputs(), timeMs);
      case FAILURE_MESSAGE -> failTask(run, task, verdict.getFailureMessage(), timeMs);
      case KIND_NOT_SET -> throw new IllegalStateException("verdict of unknown kind: " + verdict);
    }
    runs.finishIfDone(run, timeMs);
  }

  /** Applies those of the verdicts that {@link #applyVerdict} would not refuse. */
  public void applyDiscoveredInputs(Run run, InputsDiscovered discovered, long timeMs) {
    Map<Integer, AddedInputs> addedByTask = new LinkedHashMap<>();
    discovered.getVerdictsList().stream()
        .filter(verdict -> isApplicable(run, verdict))
        .forEach(
            verdict -> addedByTask.put(verdict.getAttempt().getTask(), verdict.getAddedInputs()));
    TaskGraph extended = extendGraph(run, addedByTask);
    if (addedByTask.keySet().stream().noneMatch(extended::isOnDependencyCycle)) {
      addedByTask.keySet().forEach(task -> Supersession.invalidateView(run, task, cluster));
      run.replaceGraph(extended);
      // A new dependency may be a task that waits for a failed one.
      runs.finishIfDone(run, timeMs);
      return;
    }
    for (Verdict verdict : discovered.getVerdictsList()) {
      if (isApplicable(run, verdict)) {
        applyVerdict(run, verdict, timeMs);
      }
    }
  }

  private static boolean isApplicable(Run run, Verdict verdict) {
    int task = verdict.getAttempt().getTask();
    TaskState state = run.getTask(task);
    return state.getCurrent().getNumber() == verdict.getAttempt().getNumber()
        && run.isVerdictDue(task)
        && state.getViewVersion() == verdict.getViewVersion()
        && RunStates.mayAdvance(run.getHeader(), task);
  }

  private void applyDecision(Run run, int task, Verdict verdict) {
    Explanation explanation = verdict.getDecided();
    switch (explanation.getDecision()) {
      case EXECUTED -> startAttempt(run, task, explanation);
      case RESTORED -> restoreResult(run, task, verdict);
      case UP_TO_DATE -> {
        startAttempt(run, task, explanation);
        attempts.storeSuccess(
            run, task, TaskStates.getPreviousResult(run.getGraph().getTask(task)));
      }
      case CACHED -> {
        Optional<String> obstacle = findCacheObstacle(run, task, verdict.getCachedResult());
        if (obstacle.isEmpty()) {
          startAttempt(run, task, explanation);
          attempts.storeSuccess(run, task, verdict.getCachedResult());
        } else {
          startAttempt(run, task, Explanation.newBuilder().setReason(obstacle.get()).build());
        }
      }
      case UNRECOGNIZED -> throw new IllegalStateException("unknown decision: " + verdict);
    }
  }

  /** Returns what has invalidated a cache hit since the start of its lookup. */
  private Optional<String> findCacheObstacle(Run run, int task, AttemptResult cached) {
    if (!attempts.isDurable(cached.getSaved())) {
      return Optional.of("a copy of the cached result was lost");
    }
    return cluster.followsRule(ReleasedRule.CACHE_IGNORES_DEBUGGER)
        ? Optional.empty()
        : RunStates.findDebuggerInterest(run.getHeader(), run.getGraph().getTaskName(task));
  }

  private void restoreResult(Run run, int task, Verdict verdict) {
    TaskState state = run.getTask(task);
    AttemptState stale = state.getRevalidation().getStale();
    boolean isRestored = !state.getRevalidation().getChecksReads();
    AttemptState.Builder kept =
        isRestored
            ? stale.toBuilder().setExplanation(verdict.getDecided())
            : stale.toBuilder().addAllReadPathIds(verdict.getReadPathIdsList());
    run.setTask(task, state.toBuilder().clearRevalidation().setCurrent(kept));
    attempts.storeSuccess(run, task, stale.getResult(), isRestored);
  }

  /** Supersedes the stale result, if there is one, and makes the task ready. */
  private void startAttempt(Run run, int task, Explanation explanation) {
    if (TaskStates.isStale(run.getTask(task))) {
      Supersession.supersedeWithConsumers(
          run, List.of(task), AttemptState.SupersessionCause.INPUTS_CHANGED, cluster);
    }
    TaskState.Builder next = run.getTask(task).toBuilder().clearRevalidation();
    next.getCurrentBuilder().setExplanation(explanation);
    run.setTask(task, next);
  }

  private void addInputs(Run run, int task, AddedInputs added, long timeMs) {
    try {
      GraphChanges.checkAcyclic(run.getGraph(), task, added);
    } catch (RefusalException cycle) {
      // An order from reads can only be outdated, and the next verdict sees the present graph.
      if (added.getArtifactInputsCount() == 0) {
        failTask(run, task, String.valueOf(cycle.getMessage()), timeMs);
      }
      return;
    }
    Supersession.invalidateView(run, task, cluster);
    WriteConflicts.revokeOpposingOrder(run, task, added);
    run.replaceGraph(extendGraph(run, Map.of(task, added)));
  }

  private TaskGraph extendGraph(Run run, Map<Integer, AddedInputs> addedByTask) {
    return cluster.followsRule(ReleasedRule.DYNDEP_EDGES_ARE_PERMANENT)
        ? GraphChanges.addInputs(run.getGraph(), addedByTask)
        : GraphChanges.addDiscoveredInputs(run.getGraph(), addedByTask);
  }

  private void failTask(Run run, int task, String message, long timeMs) {
    startAttempt(run, task, Explanation.newBuilder().setReason(message).build());
    Termination.Builder termination =
        Termination.newBuilder().setCause(Termination.Cause.SETUP_FAILED).setMessage(message);
    attempts.storeFailure(
        run, task, AttemptResult.newBuilder().setTermination(termination).build(), timeMs);
  }
}
