package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.PhaseTimes;
import dev.freezeframe.protocol.TaskState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes when a task would start in an undisturbed run on an idle cluster: after the longest
 * chain of its ancestors. It uses what workers have measured, which no step of a wall clock
 * affects, and visits each ancestor once.
 */
final class StartOffsets {
  private final Run run;
  private final Map<Integer, Long> offsetsMsByAncestor = new HashMap<>();

  StartOffsets(Run run) {
    this.run = run;
  }

  /** The task must be assigned, so that the durations of its ancestors are known. */
  long computeOffsetMs(int task) {
    Deque<Integer> stack = new ArrayDeque<>(listUnknownDependencies(task));
    while (!stack.isEmpty()) {
      int ancestor = stack.element();
      List<Integer> unknown =
          offsetsMsByAncestor.containsKey(ancestor) ? List.of() : listUnknownDependencies(ancestor);
      if (unknown.isEmpty()) {
        offsetsMsByAncestor.computeIfAbsent(stack.pop(), this::findLatestEndMs);
      }
      unknown.forEach(stack::push);
    }
    return findLatestEndMs(task);
  }

  private List<Integer> listUnknownDependencies(int task) {
    return run.getGraph().getTask(task).getDependenciesList().stream()
        .filter(dependency -> !offsetsMsByAncestor.containsKey(dependency))
        .toList();
  }

  private long findLatestEndMs(int task) {
    long endMs = 0;
    for (int dependency : run.getGraph().getTask(task).getDependenciesList()) {
      long offsetMs = offsetsMsByAncestor.getOrDefault(dependency, 0L);
      endMs = Math.max(endMs, offsetMs + getDurationMs(run.getTask(dependency)));
    }
    return endMs;
  }

  /** The producer of an early start has no result yet, except from an earlier attempt. */
  private static long getDurationMs(TaskState task) {
    AttemptState attempt = TaskStates.getLatestAttempt(task);
    if (!attempt.hasResult() && task.getEarlierCount() > 0) {
      attempt = task.getEarlierList().getLast();
    }
    PhaseTimes phases = attempt.getResult().getPhaseTimes();
    return attempt.hasWorker()
        ? phases.getInputMs() + attempt.getResult().getElapsedMs() + phases.getSaveMs()
        : 0;
  }
}
