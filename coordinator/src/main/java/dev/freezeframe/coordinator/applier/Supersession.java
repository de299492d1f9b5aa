package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Revalidation;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.UnreapedAttempt;
import dev.freezeframe.protocol.WorkerId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;

/** The one way in which an attempt is undone, whether by restart, retry, loss or cancellation. */
public final class Supersession {
  /** Records before format version 3 dropped the oldest attempt beyond this count. */
  private static final int MAX_EARLIER_ATTEMPTS = 20;

  /** Bounds what each superseded attempt adds to the state. */
  private static final int MAX_FORMER_OUTPUT_COUNT = 16;

  private Supersession() {}

  /** Supersedes {@code roots} and everything that may have consumed from them. */
  public static void supersedeWithConsumers(
      Run run,
      Collection<Integer> roots,
      AttemptState.SupersessionCause cause,
      ClusterState cluster) {
    applyPlan(run, SupersessionPlan.forTasks(run, roots, cause, cluster), cluster);
  }

  /** Like {@link #supersedeWithConsumers}, but keeps the receivers that can await a replay. */
  static void supersedeForReplay(
      Run run,
      Collection<Integer> roots,
      AttemptState.SupersessionCause cause,
      ClusterState cluster) {
    applyPlan(run, SupersessionPlan.forReplay(run, roots, cause, cluster), cluster);
  }

  /** Hides the result of {@code task}, which has gained a dependency, until its next verdict. */
  public static void invalidateView(Run run, int task, ClusterState cluster) {
    Suspension.supersedeDescendants(run, task, cluster);
    applyPlan(run, SupersessionPlan.forChangedView(run, task, cluster), cluster);
  }

  static void applyPlan(Run run, SupersessionPlan plan, ClusterState cluster) {
    boolean undoesVisibleAttempt =
        plan.listAffectedTasks()
            .anyMatch(task -> run.getTask(task).getPhase() != TaskState.Phase.PENDING);
    BitSet awaitedTasks = new BitSet();
    if (!plan.replays.isEmpty()) {
      awaitedTasks.or(Replays.findAwaitedTasks(run));
      Replays.releaseUnawaitedReplays(run, awaitedTasks);
    }
    // The timeouts of such a receiver need not allow for two executions of another task.
    plan.findWaitingReceivers().stream()
        .forEach(
            task ->
                run.updateAttempt(
                    task,
                    attempt -> attempt.setUpstreamRerunCount(attempt.getUpstreamRerunCount() + 1)));
    plan.suspended.stream().forEach(task -> SpeculationManager.discardDuplicate(run, task));
    plan.suspended.stream()
        .forEach(
            task ->
                run.updateAttempt(
                    task,
                    attempt ->
                        attempt
                            .setSuspended(true)
                            .setExplanation(
                                Explanation.newBuilder()
                                    .setReason("it continues if its inputs turn out identical"))));
    plan.superseded.stream()
        .forEach(task -> replaceAttempt(run, task, plan.getCause(task), cluster));
    plan.revokedReplays.stream()
        .forEach(
            task ->
                run.updateAttempt(task, attempt -> attempt.clearIsReplay().clearFollowedAttempt()));
    Replays.beginReplays(run, plan.replays, plan.keptReceivers, awaitedTasks);
    Suspension.continueReceivers(run);
    plan.stale.stream().forEach(task -> markStale(run, task));
    if (undoesVisibleAttempt) {
      countSupersession(run, plan.superseded::get);
    }
  }

  /** Also removes the breakpoint hits of the superseded tasks. */
  private static void countSupersession(Run run, IntPredicate isSuperseded) {
    RunHeader header = run.getHeader();
    run.setHeader(
        header.toBuilder()
            .setSupersessionCount(header.getSupersessionCount() + 1)
            .clearHits()
            .addAllHits(
                header.getHitsList().stream()
                    .filter(hit -> !isSuperseded.test(hit.getAttempt().getTask()))
                    .toList()));
  }

  /** Outdates the readers that a concurrent restart has computed from the previous graph. */
  static void countGraphChange(Run run, ClusterState cluster) {
    if (!cluster.followsRule(ReleasedRule.GRAPH_CHANGE_IS_NOT_COUNTED)) {
      RunHeader header = run.getHeader();
      run.setHeader(header.toBuilder().setSupersessionCount(header.getSupersessionCount() + 1));
    }
  }

  /** Supersedes the attempts of those {@code workers} that have been fenced or restarted since. */
  public static void supersedeLostAttempts(
      Run run, Collection<WorkerId> workers, ClusterState cluster) {
    List<Integer> lostTasks = new ArrayList<>();
    for (WorkerId worker : workers) {
      run.getPlacements(worker)
          .forEach(
              (task, placement) -> {
                if (placement.disposition() == Assignment.Disposition.EXECUTE
                    && !cluster.isLive(placement.incarnation())) {
                  lostTasks.add(task);
                }
              });
    }

    supersedeForReplay(
        run,
        lostTasks.stream().filter(task -> !run.getTask(task).hasDuplicate()).toList(),
        AttemptState.SupersessionCause.WORKER_LOST,
        cluster);
    for (int task : lostTasks) {
      // That supersession may have discarded the duplicate.
      if (run.getTask(task).hasDuplicate()) {
        SpeculationManager.promoteDuplicate(
            run, task, AttemptState.SupersessionCause.WORKER_LOST, cluster);
      }
    }
  }

  /**
   * Supersedes every attempt that is still assigned in a run that has ended, and changes no
   * finished task. {@code steps} gets the change of each task, grouped by worker.
   */
  static void supersedeLiveAttempts(Run run, ClusterState cluster, Executor steps) {
    IntPredicate isLive = task -> run.getTask(task).getPhase() == TaskState.Phase.ASSIGNED;
    if (cluster.followsRule(ReleasedRule.END_OF_RUN_UNDOES_CONSUMERS)) {
      List<Integer> liveTasks = run.getPlacedTasks().stream().filter(isLive::test).toList();
      applyPlan(run, planEndBeforeVersion3(run, liveTasks, cluster), cluster);
    } else if (run.getLiveAttemptCount() > 0) {
      countSupersession(run, isLive);
      for (WorkerId worker : List.copyOf(run.getWorkers())) {
        for (int task : run.getPlacements(worker).keySet()) {
          steps.execute(
              () -> {
                if (isLive.test(task)) {
                  replaceAttempt(run, task, AttemptState.SupersessionCause.RUN_ENDED, cluster);
                }
              });
        }
      }
    }
  }

  /** Such a record also undoes the finished consumers, and strips the failed ones. */
  private static SupersessionPlan planEndBeforeVersion3(
      Run run, List<Integer> liveTasks, ClusterState cluster) {
    SupersessionPlan plan =
        SupersessionPlan.forTasks(
            run, liveTasks, AttemptState.SupersessionCause.RUN_ENDED, cluster);
    // A failed consumer loses its messages but stays failed, since it explains the end of the run.
    IntPredicate hasFailed = task -> run.getTask(task).getPhase() == TaskState.Phase.FAILED;
    run.getTasksWithDiagnostics()
        .filter(hasFailed)
        .forEach(
            task -> {
              if (plan.superseded.get(task)) {
                plan.superseded.clear(task);
                run.updateAttempt(task, Supersession::removeOutputs);
              }
            });
    return plan;
  }

  private static void markStale(Run run, int task) {
    TaskState state = run.getTask(task);
    TaskState.Builder next = state.toBuilder().setViewVersion(state.getViewVersion() + 1);
    if (state.getPhase() == TaskState.Phase.SUCCEEDED) {
      next.setPhase(TaskState.Phase.PENDING)
          .setCurrent(AttemptState.newBuilder().setNumber(state.getCurrent().getNumber()))
          .setRevalidation(Revalidation.newBuilder().setStale(state.getCurrent()));
    }
    run.setTask(task, next);
  }

  private static void replaceAttempt(
      Run run, int task, AttemptState.SupersessionCause cause, ClusterState cluster) {
    SpeculationManager.discardDuplicate(run, task);
    TaskState state = run.getTask(task);
    AttemptState attempt = TaskStates.getLatestAttempt(state);
    TaskState.Builder next = state.toBuilder().clearRevalidation();
    if (TaskStates.extendsGraph(run.getGraph().getTask(task))) {
      next.setRevalidation(Revalidation.newBuilder().setMustExecute(true))
          .setViewVersion(state.getViewVersion() + 1);
    }
    if (TaskStates.hasStarted(state)) {
      long nowMs = cluster.getRunningTimeMs(run);
      AttemptState.Builder superseded =
          removeOutputs(
              attempt.toBuilder()
                  .clearSandboxRetained()
                  .clearUncommittedInputs()
                  .clearSuspended()
                  .clearReplacedSources()
                  .clearAwaitedReplays());
      if (run.hasSuspendedTasks()
          && !state.getRevalidation().getChecksReads()
          && (state.getPhase() == TaskState.Phase.SUCCEEDED || TaskStates.isStale(state))) {
        next.setSupersededOutputs(Suspension.normalizeOutputs(attempt.getResult()));
      }
      List<FileEntry> outputs = attempt.getResult().getSaved().getBundle().getEntriesList();
      if (!cluster.followsRule(ReleasedRule.ATTEMPT_HISTORY_IS_OMITTED)
          && attempt.hasResult()
          && outputs.size() <= MAX_FORMER_OUTPUT_COUNT) {
        superseded.setFormerOutputs(
            Directory.newBuilder()
                .addAllEntries(outputs.stream().map(Supersession::removeContent).toList()));
      }
      if (!attempt.hasResult()) {
        superseded.setEndedAtRunningTimeMs(nowMs);
      }
      // Replicas must agree whether they have replayed an older record or loaded its snapshot.
      if (!cluster.followsRule(ReleasedRule.EARLIER_ATTEMPTS_ARE_TRUNCATED)) {
        superseded.setSupersessionCause(cause);
      }
      next.setPhase(TaskState.Phase.PENDING)
          .setCurrent(
              AttemptState.newBuilder()
                  .setNumber(TaskStates.getNextAttemptNumber(state))
                  .setCreatedAtRunningTimeMs(nowMs))
          .addEarlier(superseded);
    }
    if (cluster.followsRule(ReleasedRule.EARLIER_ATTEMPTS_ARE_TRUNCATED)
        && next.getEarlierCount() > MAX_EARLIER_ATTEMPTS) {
      next.removeEarlier(0);
    }
    if (state.getPhase() == TaskState.Phase.ASSIGNED && cluster.isLive(attempt.getWorker())) {
      next.setUnreaped(createUnreapedAttempt(run, attempt));
    }
    run.setTask(task, next);
  }

  static UnreapedAttempt createUnreapedAttempt(Run run, AttemptState attempt) {
    return UnreapedAttempt.newBuilder()
        .setNumber(attempt.getNumber())
        .setWorker(attempt.getWorker())
        .setEpoch(run.getHeader().getEpoch())
        .build();
  }

  static FileEntry removeContent(FileEntry entry) {
    return entry.toBuilder().clearInlineContent().clearPacked().clearModifiedTimeNs().build();
  }

  /** Drops every reference to the attempt's outputs and messages, so nothing can hand them out. */
  private static AttemptState.Builder removeOutputs(AttemptState.Builder attempt) {
    if (attempt.hasResult()) {
      Bundle.Builder bundle =
          attempt
              .clearReadPathIds()
              .getResultBuilder()
              .clearEndpoint()
              .clearObservations()
              .clearPartialObservations()
              .getSavedBuilder()
              .getBundleBuilder()
              .clearEntries()
              .clearBlobs();
      if (attempt.getResult().hasLog()) {
        bundle.addBlobs(attempt.getResult().getLog());
      }
    }
    return attempt;
  }
}
