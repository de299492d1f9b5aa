package dev.freezeframe.workflow;

import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;

/** Verifies a submitted plan and fills in the fields that the scheduler reads. */
public final class WorkflowPlanner {
  private static final int DEFAULT_MILLI_CPUS = 1000;
  private static final long DEFAULT_DURATION_MS = 1000;

  private WorkflowPlanner() {}

  /**
   * Returns {@code submitted} with the priority, channel cycle and CPU request of every task set.
   *
   * @throws InvalidWorkflowException if the plan is invalid
   */
  public static WorkflowPlan plan(WorkflowPlan submitted) {
    PlanGraph graph = PlanVerifier.verify(submitted);
    long[] priorities = computePriorities(graph);
    int[] channelComponents = graph.getChannels().findComponents();
    int[] componentSizes = new int[channelComponents.length];
    for (int component : channelComponents) {
      componentSizes[component]++;
    }

    WorkflowPlan.Builder planned = submitted.toBuilder();
    for (int index = 0; index < submitted.getTasksCount(); index++) {
      TaskPlan.Builder task = submitted.getTasks(index).toBuilder();
      task.setPriority(priorities[index]).clearChannelCycle();
      if (componentSizes[channelComponents[index]] > 1) {
        task.setChannelCycle(channelComponents[index]);
      }
      if (task.getRequirements().getMilliCpus() == 0) {
        task.setRequirements(task.getRequirements().toBuilder().setMilliCpus(DEFAULT_MILLI_CPUS));
      }
      planned.setTasks(index, task);
    }
    return planned.build();
  }

  /**
   * Returns the longest remaining path from each task in milliseconds, raised where necessary so
   * that a sender is above its receivers. Feedback channels are ignored, which leaves no cycle.
   */
  private static long[] computePriorities(PlanGraph graph) {
    Digraph dependencies = graph.getDependencies();
    Digraph forwardChannels =
        graph
            .getChannels()
            .filterEdges((sender, receiver) -> !graph.isFeedbackChannel(sender, receiver));
    int[] order = dependencies.addReversed(forwardChannels).sortTopologically();

    // Until a task is visited, its element holds the highest priority among its dependents.
    long[] priorities = new long[order.length];
    for (int rank = order.length - 1; rank >= 0; rank--) {
      int task = order[rank];
      priorities[task] += getDurationMs(graph.getTasks().get(task));
      for (int receiver : forwardChannels.getSuccessors(task)) {
        priorities[task] = Math.max(priorities[task], priorities[receiver] + 1);
      }
      for (int dependency : dependencies.getSuccessors(task)) {
        priorities[dependency] = Math.max(priorities[dependency], priorities[task]);
      }
    }
    return priorities;
  }

  private static long getDurationMs(TaskPlan task) {
    return task.hasEstimatedDurationMs()
        ? Math.max(1, task.getEstimatedDurationMs())
        : DEFAULT_DURATION_MS;
  }
}
