package dev.freezeframe.coordinator.warmup;

import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.stream.IntStream;

/** A workflow with sources, artifacts and channels, in which half of the tasks never end. */
final class ScriptedPlan {
  private static final int SHA256_BYTES = 32;

  /** The last task of each group reads the outputs of the group's other finishing tasks. */
  private static final int GROUP_SIZE = 10;

  private ScriptedPlan() {}

  static WorkflowPlan createPlan(int taskCount) {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    for (int task = 0; task < taskCount; task++) {
      plan.addTasks(createTask(task));
    }
    return plan.build();
  }

  static boolean isFinishingTask(int task) {
    return task % 2 == 1;
  }

  static String formatOutputPath(int task) {
    return "outputs/" + task;
  }

  static FileEntry.Builder createFile(String path) {
    return FileEntry.newBuilder()
        .setPath(path)
        .setFile(Digests.createDigest(new byte[SHA256_BYTES], path.length()));
  }

  private static TaskPlan.Builder createTask(int task) {
    TaskPlan.Builder plan =
        TaskPlan.newBuilder()
            .setName("task-" + task)
            .setCommand("true")
            .addSources(createFile("sources/" + task))
            .addOutputs(formatOutputPath(task))
            .setRequirements(Requirements.newBuilder().setMilliCpus(1));
    if (task > 0 && !isFinishingTask(task)) {
      plan.addReceivers(task / 2);
    }
    if (task % GROUP_SIZE == GROUP_SIZE - 1) {
      IntStream.range(task + 1 - GROUP_SIZE, task)
          .filter(ScriptedPlan::isFinishingTask)
          .forEach(
              producer ->
                  plan.addDependencies(producer)
                      .addArtifactInputsBuilder()
                      .setProducer(producer)
                      .setPath(formatOutputPath(producer)));
    }
    return plan;
  }
}
