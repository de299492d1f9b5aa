package dev.freezeframe.workflow;

import dev.freezeframe.protocol.Digraph;
import dev.freezeframe.protocol.FanIn;
import dev.freezeframe.protocol.TaskPlan;
import java.util.Arrays;
import java.util.List;

/** The longest paths through a plan's tasks, in estimated milliseconds. */
final class CriticalPaths {
  private static final long DEFAULT_DURATION_MS = 1000;

  /** Estimates are inexact, so a path counts as critical from this fraction of the longest. */
  private static final double MIN_CRITICAL_LENGTH_FRACTION = 0.5;

  /** A critical task competes with its worker for the CPU, so many of them would delay a freeze. */
  private static final double MAX_CRITICAL_TASK_FRACTION = 0.02;

  /** A task that is not critical can take this many times its estimate on a busy machine. */
  private static final int MAX_SLOWDOWN_FACTOR = 4;

  /** The part of its estimate that a task with a high fan-in saves by the prefetch of one input. */
  private static final long PREFETCH_SAVING_MS = 1;

  private static final double MAX_PREFETCH_SAVING_FRACTION = 0.75;

  private final List<TaskPlan> tasks;
  private final long[] priorities;

  /** The longest path through each task if that task alone is slowed down. */
  private final long[] slowedPathLengthsMs;

  private final long criticalThresholdMs;

  CriticalPaths(PlanGraph graph) {
    tasks = graph.getTasks();
    Digraph dependencies = graph.getDependencies();
    // Without feedback channels there is no cycle.
    Digraph forwardChannels =
        graph
            .getChannels()
            .filterEdges((sender, receiver) -> !graph.isFeedbackChannel(sender, receiver));
    int[] order = dependencies.addReversed(forwardChannels).sortTopologically();
    priorities = computePriorities(order, dependencies, forwardChannels);
    long[] startTimesMs = computeEarliestStartTimesMs(order, dependencies);
    slowedPathLengthsMs = new long[order.length];
    Arrays.setAll(
        slowedPathLengthsMs,
        task ->
            startTimesMs[task]
                + priorities[task]
                + (MAX_SLOWDOWN_FACTOR - 1) * getDurationMs(task));
    criticalThresholdMs =
        computeCriticalThresholdMs(slowedPathLengthsMs, Arrays.stream(priorities).max().orElse(0));
  }

  /**
   * Returns the longest remaining path from the task, raised where necessary so that a sender is
   * above its receivers.
   */
  long getPriority(int task) {
    return priorities[task];
  }

  boolean isCritical(int task) {
    return tasks.get(task).hasEstimatedDurationMs()
        && slowedPathLengthsMs[task] > criticalThresholdMs;
  }

  private long[] computePriorities(int[] order, Digraph dependencies, Digraph forwardChannels) {
    // Until a task is visited, its element holds the highest priority among its dependents.
    long[] remainingMs = new long[order.length];
    for (int rank = order.length - 1; rank >= 0; rank--) {
      int task = order[rank];
      remainingMs[task] += getDurationMs(task);
      for (int receiver : forwardChannels.getSuccessors(task)) {
        remainingMs[task] = Math.max(remainingMs[task], remainingMs[receiver] + 1);
      }
      for (int dependency : dependencies.getSuccessors(task)) {
        remainingMs[dependency] = Math.max(remainingMs[dependency], remainingMs[task]);
      }
    }
    return remainingMs;
  }

  private long[] computeEarliestStartTimesMs(int[] order, Digraph dependencies) {
    long[] startTimesMs = new long[order.length];
    for (int task : order) {
      for (int dependency : dependencies.getSuccessors(task)) {
        startTimesMs[task] =
            Math.max(startTimesMs[task], startTimesMs[dependency] + getDurationMs(dependency));
      }
    }
    return startTimesMs;
  }

  private static long computeCriticalThresholdMs(long[] pathLengthsMs, long longestPathMs) {
    long minLengthMs = (long) (longestPathMs * MIN_CRITICAL_LENGTH_FRACTION);
    long[] candidates =
        Arrays.stream(pathLengthsMs).filter(lengthMs -> lengthMs > minLengthMs).sorted().toArray();
    int excessCount = candidates.length - (int) (pathLengthsMs.length * MAX_CRITICAL_TASK_FRACTION);
    return excessCount > 0 ? candidates[excessCount - 1] : minLengthMs;
  }

  /**
   * Prefetching is on no path. Counting it would put thousands of producers ahead of longer paths.
   */
  private long getDurationMs(int task) {
    TaskPlan plan = tasks.get(task);
    if (!plan.hasEstimatedDurationMs()) {
      return DEFAULT_DURATION_MS;
    }
    long estimateMs = Math.max(1, plan.getEstimatedDurationMs());
    long savingMs =
        FanIn.isHigh(plan) && !plan.hasEdge()
            ? plan.getArtifactInputsCount() * PREFETCH_SAVING_MS
            : 0;
    return estimateMs - Math.min(savingMs, (long) (estimateMs * MAX_PREFETCH_SAVING_FRACTION));
  }
}
