package dev.freezeframe.simulator;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A workflow and the programs of its tasks.
 *
 * @param scripts returns the program of an attempt when it is launched
 */
record Workload(
    List<TaskPlan> tasks,
    Map<String, Integer> poolDepths,
    RunCreated options,
    Function<AttemptId, List<Instruction>> scripts) {
  /** A consumer of such an output waits five seconds for a slot on one of its holders. */
  static final long DECLARED_OUTPUT_BYTES = 500_000_000;

  private static final String TASK_NAME_PREFIX = "task-";

  /**
   * A workflow of one-slot tasks without channels is submitted as a Ninja build, whose tasks
   * workers may queue.
   */
  WorkflowPlan createPlan() {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder().addAllTasks(tasks);
    for (TaskPlan.Builder task : plan.getTasksBuilderList()) {
      for (int producer : task.getDependenciesList()) {
        task.addArtifactInputsBuilder().setProducer(producer).setPath("output");
      }
    }
    plan.getSettingsBuilder().putAllPoolDepths(poolDepths);
    if (!options.hasSources()
        && tasks.stream()
            .allMatch(
                task ->
                    task.getReceiversCount() == 0
                        && task.getRequirements().getMilliCpus() == 1000)) {
      plan.getSettingsBuilder().setWorkspace(BuildWorkspace.getDefaultInstance());
    }
    return plan.build();
  }

  static String getTaskName(int task) {
    return TASK_NAME_PREFIX + task;
  }

  static int getTaskIndex(String name) {
    return Integer.parseInt(name.substring(TASK_NAME_PREFIX.length()));
  }

  /**
   * Starts the plan of a task that takes one slot and is placed before those with higher indexes.
   */
  static TaskPlan.Builder createTask(int task) {
    return TaskPlan.newBuilder()
        .setName(getTaskName(task))
        .setPriority(1000L - task)
        .setRequirements(Requirements.newBuilder().setMilliCpus(1000));
  }
}
