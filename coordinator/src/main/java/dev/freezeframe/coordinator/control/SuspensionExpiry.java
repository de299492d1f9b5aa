package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Supersedes suspended attempts whose memory, pool slots or job slots may be what keeps their
 * ancestors from starting. The same goes for those that keep a drain from ending.
 */
final class SuspensionExpiry implements StateListener {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ClusterState cluster;
  private final Proposals proposals;
  private final ControlThread thread;
  private final Set<Run> watchedRuns = new HashSet<>();

  /** The runs that were starved at their last check, and have not assigned a task since. */
  private final Set<Run> starvedRuns = new HashSet<>();

  SuspensionExpiry(ClusterState cluster, Proposals proposals, ControlThread thread) {
    this.cluster = cluster;
    this.proposals = proposals;
    this.thread = thread;
  }

  @Override
  public void onRunAdded(Run run) {
    if (!run.hasSuspendedTasks() || !RunStates.isRunning(run.getHeader())) {
      starvedRuns.remove(run);
    } else if (watchedRuns.add(run)) {
      thread.schedule(CHECK_INTERVAL, () -> checkRun(run));
    }
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    onRunAdded(run);
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    if (!starvedRuns.isEmpty() && previous.getPhase() == TaskState.Phase.PENDING) {
      starvedRuns.remove(run);
    }
  }

  private void checkRun(Run run) {
    watchedRuns.remove(run);
    int[] holders = run.listSuspendedTasks().filter(task -> isObstacle(run, task)).toArray();
    if (holders.length == 0 || !isStarved(run, holders)) {
      starvedRuns.remove(run);
    } else if (!starvedRuns.add(run)) {
      for (int task : holders) {
        proposals.propose(
            LogRecord.newBuilder()
                .setRun(run.getId())
                .setSuspensionExpired(run.getCurrentAttempt(task)));
      }
    }
    onRunAdded(run);
  }

  private boolean isObstacle(Run run, int task) {
    return holdsResources(run.getGraph(), task)
        || cluster.isDrained(WorkerId.of(run.getTask(task).getCurrent().getWorker()));
  }

  private static boolean holdsResources(TaskGraph graph, int task) {
    Requirements requirements = graph.getRequirements(task);
    return requirements.getMemoryBytes() > 0
        || requirements.hasPool()
        || graph.getPlan().getSettings().getMaxJobCount() > 0;
  }

  /** An assigned ancestor with channels may itself be waiting for a task that cannot start. */
  private static boolean isStarved(Run run, int[] holders) {
    TaskGraph graph = run.getGraph();
    return IntStream.range(0, graph.getTaskCount()).anyMatch(run::isReady)
        && graph.findAncestors(Arrays.stream(holders)).stream()
            .noneMatch(
                task ->
                    run.getTask(task).getPhase() == TaskState.Phase.ASSIGNED
                        && !graph.hasChannels(task));
  }
}
