package dev.freezeframe.workflow;

import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;

/** Verifies a submitted plan and fills in the fields that the scheduler reads. */
public final class WorkflowPlanner {
  private static final int DEFAULT_MILLI_CPUS = 1000;

  private WorkflowPlanner() {}

  /**
   * Returns {@code submitted} with the priority, channel cycle and CPU request of every task set.
   *
   * @throws InvalidWorkflowException if the plan is invalid
   */
  public static WorkflowPlan planWorkflow(WorkflowPlan submitted) {
    PlanGraph graph = PlanVerifier.verifyPlan(submitted);
    CriticalPaths paths = new CriticalPaths(graph);
    int[] channelComponents = graph.getChannels().findComponents();
    int[] componentSizes = new int[channelComponents.length];
    for (int component : channelComponents) {
      componentSizes[component]++;
    }

    List<TaskPlan> tasks =
        ParallelRanges.mapTasks(
            submitted.getTasksCount(),
            index -> {
              TaskPlan.Builder task = submitted.getTasks(index).toBuilder();
              task.setPriority(paths.getPriority(index))
                  .setCritical(paths.isCritical(index))
                  .clearChannelCycle();
              if (componentSizes[channelComponents[index]] > 1) {
                task.setChannelCycle(channelComponents[index]);
              }
              if (task.getRequirements().getMilliCpus() == 0) {
                task.setRequirements(
                    task.getRequirements().toBuilder().setMilliCpus(DEFAULT_MILLI_CPUS));
              }
              return task.build();
            });
    return WorkflowPlan.newBuilder()
        .setSettings(submitted.getSettings())
        .addAllTasks(tasks)
        .build();
  }
}
