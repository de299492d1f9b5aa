package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.PreviousResult;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.List;

/**
 * Merges the plan of a regenerated manifest into the graph of a run. Tasks are matched by name and
 * keep their indexes, new ones are appended, and one that the plan lacks becomes an isolated phony
 * task.
 */
public final class PlanRevision {
  private static final String REMOVED_PREFIX = "removed ";

  private PlanRevision() {}

  public static TaskGraph mergePlan(TaskGraph graph, TaskGraph revised) {
    int[] indexes = new int[revised.getTaskCount()];
    int taskCount = graph.getTaskCount();
    for (int task = 0; task < indexes.length; task++) {
      String name = revised.getTaskName(task);
      indexes[task] = graph.hasTask(name) ? graph.getTaskIndex(name) : taskCount++;
    }
    TaskPlan[] tasks = new TaskPlan[taskCount];
    for (int task = 0; task < indexes.length; task++) {
      tasks[indexes[task]] =
          translateTask(revised.getTask(task), indexes, revised.getPlan().getSettings());
    }
    for (int task = 0; task < graph.getTaskCount(); task++) {
      if (!revised.hasTask(graph.getTaskName(task))) {
        tasks[task] = createPlaceholder(task, revised);
      }
    }
    return new TaskGraph(
        revised.getPlan().toBuilder().clearTasks().addAllTasks(List.of(tasks)).build());
  }

  /** Returns whether the two tasks do the same if they read the same. */
  public static boolean isSameAction(TaskPlan first, TaskPlan second) {
    return first.getName().equals(second.getName())
        && first.getCommand().equals(second.getCommand())
        && first.getEnvironmentMap().equals(second.getEnvironmentMap())
        && first.getOutputsList().equals(second.getOutputsList())
        && first.getEdge().equals(second.getEdge())
        && first.getRequirements().equals(second.getRequirements())
        && first
            .getPreviousResult()
            .getObservations()
            .equals(second.getPreviousResult().getObservations());
  }

  private static TaskPlan translateTask(TaskPlan task, int[] indexes, WorkflowSettings settings) {
    TaskPlan.Builder translated =
        task.toBuilder()
            .clearDependencies()
            .clearNeeds()
            .clearEarlierWriters()
            .clearDyndepDependencies();
    task.getDependenciesList()
        .forEach(dependency -> translated.addDependencies(indexes[dependency]));
    if (settings.getMergesDyndepDependencies()) {
      task.getDyndepDependenciesList()
          .forEach(dependency -> translated.addDyndepDependencies(indexes[dependency]));
    }
    task.getNeedsList().forEach(needed -> translated.addNeeds(indexes[needed]));
    translated
        .getArtifactInputsBuilderList()
        .forEach(input -> input.setProducer(indexes[input.getProducer()]));
    // The client does not know what the ancestors have written during the run.
    if (task.hasPreviousResult()) {
      translated.getPreviousResultBuilder().clearValid();
    }
    return translated.build();
  }

  /** It gives up its name, which a discovered test may need again. */
  private static TaskPlan createPlaceholder(int task, TaskGraph revised) {
    StringBuilder name = new StringBuilder(REMOVED_PREFIX).append(task);
    while (revised.hasTask(name.toString())) {
      name.append('+');
    }
    return TaskPlan.newBuilder()
        .setName(name.toString())
        .setCommand("true")
        .setEdge(EdgePlan.newBuilder().setPhony(true))
        .setRequirements(Requirements.newBuilder().setMilliCpus(TaskGraph.MILLI_CPUS_PER_SLOT))
        .setPreviousResult(
            PreviousResult.newBuilder().setObservations(ObservationSet.getDefaultInstance()))
        .build();
  }
}
