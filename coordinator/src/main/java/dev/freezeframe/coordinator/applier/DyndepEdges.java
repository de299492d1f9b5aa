package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.GraphChanges;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Removes the edges that came from a dyndep file once that file has a new version. They are removed
 * together, because an old edge could form a cycle with a new one. Each task's next verdict adds
 * those that still hold.
 */
final class DyndepEdges {
  private DyndepEdges() {}

  /** Handles the dyndep files that {@code producer} has just written. */
  static void removeAfterSuccess(Run run, int producer, ClusterState cluster) {
    if (!cluster.followsRule(ReleasedRule.DYNDEP_EDGES_ARE_PERMANENT)
        && !run.getGraph().listDyndepFiles().isEmpty()) {
      removeEdges(
          run,
          run.getTask(producer).getCurrent().getResult().getSaved().getBundle().getEntriesList());
    }
  }

  /** Handles the dyndep files that are sources. Their tasks must be among the restart's readers. */
  static void removeAfterRestart(Run run, RestartCommand restart, ClusterState cluster) {
    if (!cluster.followsRule(ReleasedRule.DYNDEP_EDGES_ARE_PERMANENT)) {
      removeEdges(run, restart.getSources().getSaved().getBundle().getEntriesList());
    }
  }

  private static void removeEdges(Run run, List<FileEntry> changedFiles) {
    Set<String> paths = changedFiles.stream().map(FileEntry::getPath).collect(Collectors.toSet());
    if (run.getGraph().listDyndepFiles().stream().noneMatch(paths::contains)) {
      return;
    }
    List<Integer> tasks =
        IntStream.range(0, run.getGraph().getTaskCount())
            .filter(
                task -> {
                  TaskPlan plan = run.getGraph().getTask(task);
                  return plan.getDyndepDependenciesCount() > 0
                      && paths.contains(plan.getEdge().getDyndep())
                      && run.getTask(task).hasRevalidation();
                })
            .boxed()
            .toList();
    for (int task : tasks) {
      TaskState state = run.getTask(task);
      run.setTask(task, state.toBuilder().setViewVersion(state.getViewVersion() + 1));
    }
    if (!tasks.isEmpty()) {
      run.replaceGraph(GraphChanges.removeDyndepDependencies(run.getGraph(), tasks));
    }
  }
}
