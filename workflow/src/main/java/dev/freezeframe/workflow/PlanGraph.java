package dev.freezeframe.workflow;

import static java.util.stream.Collectors.joining;

import dev.freezeframe.protocol.Digraph;
import dev.freezeframe.protocol.TaskPlan;
import java.util.List;

/** The dependency and channel edges of a plan whose dependencies are acyclic. */
final class PlanGraph {
  private static final int MAX_SHOWN_CYCLE_LENGTH = 50;

  private final List<TaskPlan> tasks;
  private final Digraph dependencies;
  private final Digraph channels;
  private final int[] ranks;
  private final int[] tasksByRank;

  /** The components of the graph in which a task points to its dependencies and its senders. */
  private final int[] dataFlowComponents;

  /** Refuses a dependency cycle. Every task index in {@code tasks} must be in range. */
  PlanGraph(List<TaskPlan> tasks) {
    this.tasks = tasks;
    dependencies = Digraph.fromTasks(tasks, TaskPlan::getDependenciesList);
    channels = Digraph.fromTasks(tasks, TaskPlan::getReceiversList);
    ranks = dependencies.findComponents();
    dataFlowComponents = dependencies.addReversed(channels).findComponents();
    tasksByRank = new int[tasks.size()];
    for (int task = 0; task < tasks.size(); task++) {
      checkNotOnCycle(task);
      tasksByRank[ranks[task]] = task;
    }
  }

  List<TaskPlan> getTasks() {
    return tasks;
  }

  /** Edges lead from a task to the tasks that must succeed first. */
  Digraph getDependencies() {
    return dependencies;
  }

  /** Edges lead from a sender to its receivers. */
  Digraph getChannels() {
    return channels;
  }

  /** Returns the task's position in an order in which each task follows its dependencies. */
  int getRank(int task) {
    return ranks[task];
  }

  int getTaskAtRank(int rank) {
    return tasksByRank[rank];
  }

  /** Returns whether channels and dependencies lead from a channel's receiver to its sender. */
  boolean isFeedbackChannel(int sender, int receiver) {
    return dataFlowComponents[sender] == dataFlowComponents[receiver];
  }

  private void checkNotOnCycle(int task) {
    for (int dependency : dependencies.getSuccessors(task)) {
      if (ranks[dependency] == ranks[task]) {
        String cause = "dependency cycle: " + formatCycle(dependencies.findCycle(task));
        throw new InvalidTaskException(task, tasks.get(task).getName(), "needs", cause);
      }
    }
  }

  private String formatCycle(List<Integer> cycle) {
    String shown =
        cycle.stream()
            .limit(MAX_SHOWN_CYCLE_LENGTH)
            .map(task -> tasks.get(task).getName())
            .collect(joining(" -> "));
    return cycle.size() <= MAX_SHOWN_CYCLE_LENGTH
        ? shown
        : shown + " -> ... (" + (cycle.size() - 1) + " tasks)";
  }
}
