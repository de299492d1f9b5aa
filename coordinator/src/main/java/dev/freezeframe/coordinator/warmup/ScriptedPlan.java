package dev.freezeframe.coordinator.warmup;

import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A workflow with sources, artifacts and channels, in which half of the tasks never end. */
final class ScriptedPlan {
  private static final int SHA256_BYTES = 32;

  /** The last task of each group reads the outputs of the group's other finishing tasks. */
  private static final int GROUP_SIZE = 10;

  /** The attempts of one worker, whose outputs are saved on {@code holders}. */
  record WorkerScript(List<Incarnation> holders) implements ScriptedWorker.Script {
    @Override
    public Optional<AttemptResult> findResult(AttemptId attempt) {
      if (!isFinishingTask(attempt.getTask())) {
        return Optional.empty();
      }
      Bundle.Builder bundle =
          Bundle.newBuilder()
              .setId(Identifiers.toBundleId(attempt))
              .addEntries(createFile(formatOutputPath(attempt.getTask())));
      return Optional.of(
          AttemptResult.newBuilder()
              .setTermination(Termination.newBuilder().setExitCode(0))
              .setSaved(SavedBundle.newBuilder().setBundle(bundle).addAllHolders(holders))
              .build());
    }

    @Override
    public List<Integer> listConsumedSenders() {
      return List.of(0);
    }
  }

  private ScriptedPlan() {}

  static WorkflowPlan createPlan(int taskCount) {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    for (int task = 0; task < taskCount; task++) {
      plan.addTasks(createTask(task));
    }
    return plan.build();
  }

  private static boolean isFinishingTask(int task) {
    return task % 2 == 1;
  }

  private static String formatOutputPath(int task) {
    return "outputs/" + task;
  }

  private static FileEntry.Builder createFile(String path) {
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
