package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.PlanRevision;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.PlanRevised;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;

/**
 * Applies a regenerated manifest like a restart: in a new epoch, with every result stale or
 * superseded.
 */
final class RevisionManager {
  private final ClusterState cluster;

  RevisionManager(ClusterState cluster) {
    this.cluster = cluster;
  }

  void applyRevised(String runId, PlanRevised revised, long timeMs) {
    TaskGraph.Builder staged = cluster.removeStagedPlan(revised.getSubmissionId());
    RunManager.checkStagedCount(staged, revised.getTaskCount());
    Run run = cluster.activateRun(runId);
    if (run.getHeader().getLastScanEpoch() == revised.getScanEpoch()
        && run.getGraph().getPlan().getSettings().equals(revised.getSettings())) {
      // The reply to the first request was lost.
      return;
    }
    EpochEvent restart = getLastRestart(run, revised);
    TaskGraph graph = PlanRevision.mergePlan(run.getGraph(), staged.build(revised.getSettings()));
    SupersessionPlan plan = SupersessionPlan.forRevision(run, graph, cluster);
    EpochEvent.Builder event = RestartManager.describePlan(run, plan);
    if (!cluster.followsRule(ReleasedRule.ATTEMPT_HISTORY_IS_OMITTED)) {
      event.getChangesBuilder().setReplacesPlan(true);
    }
    beginEpoch(
        run,
        restart,
        event
            .setKind(EpochEvent.Kind.RESTART)
            .setTask(restart.getTask())
            .setUser(revised.getUser())
            .setReason("the manifest was regenerated")
            .setTimeMs(timeMs));
    BitSet mustExecute = findTasksThatMustExecute(run, graph);
    Supersession.applyPlan(run, plan, cluster);
    // No task is ready while the graph changes, since the scheduler orders those by their plans.
    for (int task = 0; task < run.getGraph().getTaskCount(); task++) {
      TaskState state = run.getTask(task);
      run.setTask(
          task,
          state.toBuilder()
              .clearOverride()
              .setRevalidation(
                  state.getRevalidation().toBuilder().setMustExecute(mustExecute.get(task)))
              .setViewVersion(state.getViewVersion() + 1));
    }
    run.setHeader(
        run.getHeader().toBuilder()
            .addSourceBundles(0, revised.getSources())
            .clearSourceOverrides()
            .setLastScanEpoch(revised.getScanEpoch())
            .setSupersessionCount(run.getHeader().getSupersessionCount() + 1));
    run.replaceGraph(graph);
  }

  /**
   * Returns the unfinished tasks that may reuse no result, as after a restart. A task that {@code
   * revised} lacks has become phony, and has nothing to execute.
   */
  private static BitSet findTasksThatMustExecute(Run run, TaskGraph revised) {
    BitSet tasks = new BitSet();
    for (int task = 0; task < run.getGraph().getTaskCount(); task++) {
      TaskState state = run.getTask(task);
      tasks.set(
          task,
          state.getPhase() != TaskState.Phase.SUCCEEDED
              && (!state.hasRevalidation() || state.getRevalidation().getMustExecute())
              && !revised.getTask(task).getEdge().getPhony());
    }
    return tasks;
  }

  private static EpochEvent getLastRestart(Run run, PlanRevised revised) {
    if (run.getHeader().getState() == RunHeader.State.CANCELLED) {
      throw run.createStateRefusal("revise the plan");
    }
    return run.createView().history().reversed().stream()
        .filter(event -> event.getKind() == EpochEvent.Kind.RESTART)
        .findFirst()
        .filter(event -> event.getEpoch() <= revised.getScanEpoch())
        .orElseThrow(
            () ->
                RefusalException.createStaleEpoch(
                    "expected the last restart in or before epoch " + revised.getScanEpoch(),
                    run.getCurrentEvent()));
  }

  /** Ends a pause that an attempt of the old manifest has caused since {@code restart}. */
  private static void beginEpoch(Run run, EpochEvent restart, EpochEvent.Builder event) {
    long pauseEpoch = run.getHeader().getPause().getFirstEpoch();
    boolean isPauseObsolete =
        pauseEpoch > restart.getEpoch()
            && run.createView().getEvent(new Epoch(pauseEpoch)).getKind()
                == EpochEvent.Kind.BREAKPOINT;
    if (run.getHeader().hasPause() && !isPauseObsolete) {
      EpochManager.beginPausedEpoch(run, event);
    } else {
      run.beginEpoch(
          run.getHeader().toBuilder()
              .setState(RunHeader.State.RUNNING)
              .clearPause()
              .clearSteppingTask(),
          event);
    }
  }
}
