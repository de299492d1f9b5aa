package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.TaskPlan;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The ways in which a graph grows during its run. Nothing is ever removed from it. */
public final class GraphChanges {
  private GraphChanges() {}

  /** Refuses if {@code task} would wait for itself, through dependencies or channels. */
  public static void checkAcyclic(TaskGraph graph, int task, AddedInputs added) {
    if (added.getDependenciesCount() == 0) {
      return;
    }
    BitSet downstream = graph.findDownstreamTasks(task);
    for (int dependency : added.getDependenciesList()) {
      if (downstream.get(dependency)) {
        throw new RefusalException(
            RefusalException.Code.INVALID_STATE,
            "task \"%s\" cannot depend on task \"%s\", which waits for it"
                .formatted(graph.getTaskName(task), graph.getTaskName(dependency)));
      }
    }
  }

  /** Returns the graph in which {@code task} also has those of the inputs that it lacks. */
  public static TaskGraph addInputs(TaskGraph graph, int task, AddedInputs added) {
    TaskPlan plan = graph.getTask(task);
    TaskPlan.Builder extended =
        plan.toBuilder()
            .addAllDependencies(subtract(added.getDependenciesList(), plan.getDependenciesList()))
            .addAllArtifactInputs(
                subtract(added.getArtifactInputsList(), plan.getArtifactInputsList()))
            .addAllSources(subtract(added.getSourcesList(), plan.getSourcesList()));
    return new TaskGraph(graph.getPlan().toBuilder().setTasks(task, extended).build());
  }

  /** Returns the graph with those of the tasks whose names are new. */
  public static TaskGraph addTasks(TaskGraph graph, List<TaskPlan> added) {
    List<TaskPlan> newTasks =
        added.stream().filter(task -> !graph.hasTask(task.getName())).toList();
    return new TaskGraph(graph.getPlan().toBuilder().addAllTasks(newTasks).build());
  }

  private static <T> Set<T> subtract(List<T> added, List<T> existing) {
    Set<T> difference = new LinkedHashSet<>(added);
    existing.forEach(difference::remove);
    return difference;
  }
}
