package dev.freezeframe.coordinator.profile;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.PhaseTimes;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Estimates the durations of a workflow's tasks from its retained runs. */
public final class DurationEstimator {
  /** The median of this many runs ignores one outlier, and follows a change after two runs. */
  public static final int MAX_RUN_COUNT = 3;

  /** Tasks that differ only by noise get equal estimates, and so keep the order of the file. */
  private static final long RESOLUTION_MS = 250;

  private static final int SAMPLED_TASK_COUNT = 8;

  private DurationEstimator() {}

  /** Unrelated workflows can have the same name, so half of a sample of task IDs must match too. */
  public static boolean isSameWorkflow(WorkflowPlan plan, TaskGraph earlier) {
    return earlier.getPlan().getSettings().getName().equals(plan.getSettings().getName())
        && IntStream.range(0, SAMPLED_TASK_COUNT)
                .mapToObj(
                    index ->
                        plan.getTasks(index * plan.getTasksCount() / SAMPLED_TASK_COUNT).getName())
                .filter(earlier::hasTask)
                .count()
            >= SAMPLED_TASK_COUNT / 2;
  }

  /** Returns {@code plan} with an estimate for each task that has none and has executed before. */
  public static WorkflowPlan addEstimates(WorkflowPlan plan, List<RunView> earlierRuns) {
    return earlierRuns.isEmpty()
        ? plan
        : plan.toBuilder()
            .clearTasks()
            .addAllTasks(
                plan.getTasksList().parallelStream()
                    .map(task -> addEstimate(task, earlierRuns))
                    .toList())
            .build();
  }

  private static TaskPlan addEstimate(TaskPlan task, List<RunView> earlierRuns) {
    if (task.hasEstimatedDurationMs()) {
      return task;
    }
    long[] durationsMs =
        earlierRuns.stream()
            .flatMapToLong(run -> findDurationMs(run, task.getName()).stream())
            .sorted()
            .toArray();
    if (durationsMs.length == 0) {
      return task;
    }
    long medianMs = durationsMs[durationsMs.length / 2];
    return task.toBuilder()
        .setEstimatedDurationMs((medianMs / RESOLUTION_MS + 1) * RESOLUTION_MS)
        .build();
  }

  /** The wait for messages is left out, since it is the time of the senders. */
  private static OptionalLong findDurationMs(RunView run, String taskName) {
    if (!run.graph().hasTask(taskName)) {
      return OptionalLong.empty();
    }
    TaskState state = run.tasks().get(run.graph().getTaskIndex(taskName));
    AttemptResult result = state.getCurrent().getResult();
    PhaseTimes phases = result.getPhaseTimes();
    return state.getPhase() == TaskState.Phase.SUCCEEDED
            && (state.getCurrent().hasWorker() || result.getElapsedMs() > 0)
        ? OptionalLong.of(
            phases.getInputMs()
                + Math.max(0, result.getElapsedMs() - phases.getReceiveWaitMs())
                + phases.getSaveMs())
        : OptionalLong.empty();
  }
}
