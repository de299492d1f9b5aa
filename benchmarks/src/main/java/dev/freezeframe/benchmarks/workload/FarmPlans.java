package dev.freezeframe.benchmarks.workload;

import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import java.util.stream.IntStream;

/** Plans whose tasks succeed at once or never end, on simulated and on real workers. */
public final class FarmPlans {
  private static final int COMPILES_PER_GROUP = 16;
  private static final int TESTS_PER_GROUP = 3;
  private static final int TASKS_PER_GROUP = COMPILES_PER_GROUP + 1 + TESTS_PER_GROUP;
  private static final Requirements ONE_CPU = Requirements.newBuilder().setMilliCpus(1000).build();

  private FarmPlans() {}

  /**
   * Returns a root, and groups of compiles, a link and tests, with about {@code taskCount} tasks.
   */
  public static WorkflowPlan createBuild(String name, int taskCount) {
    WorkflowPlan.Builder plan = createPlan(name);
    int root = addTask(plan, "root", "config.h", List.of());
    for (int group = 0; group < Math.ceilDiv(taskCount - 1, TASKS_PER_GROUP); group++) {
      String prefix = group + "-";
      String directory = group + "/";
      List<Integer> compiles =
          IntStream.range(0, COMPILES_PER_GROUP)
              .mapToObj(
                  index ->
                      addTask(
                          plan,
                          "compile/" + directory + index,
                          "object-" + prefix + index + ".o",
                          List.of(root)))
              .toList();
      int link = addTask(plan, "link/" + group, "binary-" + group, compiles);
      for (int index = 0; index < TESTS_PER_GROUP; index++) {
        addTask(plan, "test/" + directory + index, "log-" + prefix + index, List.of(link));
      }
    }
    return plan.build();
  }

  public static WorkflowPlan createEndlessTasks(String name, int taskCount) {
    WorkflowPlan.Builder plan = createPlan(name);
    for (int index = 0; index < taskCount; index++) {
      plan.addTasksBuilder()
          .setName("live/" + index)
          .setCommand("exec sleep infinity # runs_until_stop")
          .setRequirements(ONE_CPU);
    }
    return plan.build();
  }

  private static WorkflowPlan.Builder createPlan(String name) {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    plan.getSettingsBuilder().setName(name);
    return plan;
  }

  private static int addTask(
      WorkflowPlan.Builder plan, String name, String output, List<Integer> producers) {
    TaskPlan.Builder task =
        TaskPlan.newBuilder()
            .setName(name)
            .setCommand("echo $FREEZEFRAME_RUN %s > %s".formatted(name, output))
            .addOutputs(output)
            .addAllDependencies(producers)
            .setRequirements(ONE_CPU);
    for (int producer : producers) {
      task.addArtifactInputs(
          ArtifactInput.newBuilder()
              .setProducer(producer)
              .setPath(plan.getTasks(producer).getOutputs(0)));
    }
    return plan.addTasks(task).getTasksCount() - 1;
  }
}
