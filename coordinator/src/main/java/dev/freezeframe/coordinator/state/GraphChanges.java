package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The ways in which the existing tasks of a graph change. Each copies the graph. Only the order of
 * writers and the edges from a dyndep file are ever removed.
 */
public final class GraphChanges {
  private GraphChanges() {}

  /** Refuses if {@code task} would wait for itself, in any order of the conflicting writers. */
  public static void checkAcyclic(TaskGraph graph, int task, AddedInputs added) {
    if (added.getDependenciesCount() == 0) {
      return;
    }
    BitSet downstream = graph.findDownstreamTasks(task);
    if (added.getDependenciesList().stream().anyMatch(downstream::get)) {
      downstream = findRequiredDownstreamTasks(graph, task);
    }
    for (int dependency : added.getDependenciesList()) {
      if (downstream.get(dependency)) {
        throw new RefusalException(
            RefusalException.Code.INVALID_STATE,
            "task \"%s\" cannot depend on task \"%s\", which waits for it"
                .formatted(graph.getTaskName(task), graph.getTaskName(dependency)));
      }
    }
  }

  /**
   * Returns {@code task} and the tasks that wait for it in any order of the conflicting writers.
   */
  private static BitSet findRequiredDownstreamTasks(TaskGraph graph, int task) {
    return removeEarlierWriters(graph, graph.findDownstreamTasks(task)).findDownstreamTasks(task);
  }

  /** Returns {@code task}, its ancestors, and the tasks that it cannot be ordered after. */
  public static BitSet findOrderedTasks(TaskGraph graph, int task) {
    BitSet ordered = graph.findAncestors(IntStream.of(task));
    ordered.or(findRequiredDownstreamTasks(graph, task));
    return ordered;
  }

  /** Returns the graph in which {@code task} also has those of the inputs that it lacks. */
  public static TaskGraph addInputs(TaskGraph graph, int task, AddedInputs added) {
    return addInputs(graph, Map.of(task, added));
  }

  public static TaskGraph addInputs(TaskGraph graph, Map<Integer, AddedInputs> addedByTask) {
    WorkflowPlan.Builder plan = graph.getPlan().toBuilder();
    addedByTask.forEach(
        (task, added) -> plan.setTasks(task, extendTask(graph.getTask(task), added)));
    return new TaskGraph(plan.build());
  }

  /**
   * Like {@link #addInputs} for the inputs of verdicts. New dependencies without an artifact input
   * come from a dyndep file, and {@link #removeDyndepDependencies} can remove them again.
   */
  public static TaskGraph addDiscoveredInputs(
      TaskGraph graph, Map<Integer, AddedInputs> addedByTask) {
    WorkflowPlan.Builder plan = graph.getPlan().toBuilder();
    addedByTask.forEach(
        (task, added) -> {
          TaskPlan.Builder extended = extendTask(graph.getTask(task), added);
          if (added.getArtifactInputsCount() == 0) {
            extended.addAllDyndepDependencies(
                findNewElements(
                    added.getDependenciesList(), graph.getTask(task).getDependenciesList()));
          }
          plan.setTasks(task, extended);
        });
    return new TaskGraph(plan.build());
  }

  /** Returns the graph in which {@code tasks} lack the dependencies from their dyndep files. */
  public static TaskGraph removeDyndepDependencies(TaskGraph graph, List<Integer> tasks) {
    WorkflowPlan.Builder plan = graph.getPlan().toBuilder();
    for (int task : tasks) {
      TaskPlan previous = graph.getTask(task);
      plan.setTasks(
          task,
          previous.toBuilder()
              .clearDependencies()
              .addAllDependencies(
                  findNewElements(
                      previous.getDependenciesList(), previous.getDyndepDependenciesList()))
              .clearDyndepDependencies());
    }
    return new TaskGraph(plan.build());
  }

  private static TaskPlan.Builder extendTask(TaskPlan plan, AddedInputs added) {
    return plan.toBuilder()
        .clearDyndepDependencies()
        .addAllDyndepDependencies(
            findNewElements(plan.getDyndepDependenciesList(), added.getDependenciesList()))
        .addAllDependencies(
            findNewElements(added.getDependenciesList(), plan.getDependenciesList()))
        .clearEarlierWriters()
        .addAllEarlierWriters(
            findNewElements(plan.getEarlierWritersList(), added.getDependenciesList()))
        .addAllArtifactInputs(
            findNewElements(added.getArtifactInputsList(), plan.getArtifactInputsList()))
        .addAllSources(findNewElements(added.getSourcesList(), plan.getSourcesList()))
        .putAllSourceBundleIds(added.getSourceBundleIdsMap());
  }

  /**
   * Returns the graph in which {@code task} follows {@code writers}, which are not its ancestors
   * yet.
   */
  public static TaskGraph addEarlierWriters(TaskGraph graph, int task, List<Integer> writers) {
    TaskPlan.Builder extended =
        graph.getTask(task).toBuilder().addAllDependencies(writers).addAllEarlierWriters(writers);
    return new TaskGraph(graph.getPlan().toBuilder().setTasks(task, extended).build());
  }

  /** Returns the graph in which no task follows one of {@code writers} merely for a conflict. */
  public static TaskGraph removeEarlierWriters(TaskGraph graph, BitSet writers) {
    WorkflowPlan.Builder plan = graph.getPlan().toBuilder();
    for (int task = 0; task < graph.getTaskCount(); task++) {
      TaskPlan previous = graph.getTask(task);
      List<Integer> removed =
          previous.getEarlierWritersList().stream().filter(writers::get).toList();
      if (!removed.isEmpty()) {
        plan.setTasks(
            task,
            previous.toBuilder()
                .clearDependencies()
                .addAllDependencies(findNewElements(previous.getDependenciesList(), removed))
                .clearEarlierWriters()
                .addAllEarlierWriters(findNewElements(previous.getEarlierWritersList(), removed)));
      }
    }
    return new TaskGraph(plan.build());
  }

  private static <T> Set<T> findNewElements(List<T> added, List<T> existing) {
    Set<T> difference = new LinkedHashSet<>(added);
    existing.forEach(difference::remove);
    return difference;
  }
}
