package dev.freezeframe.coordinator.scheduler;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Predicts which tasks of a run are short enough to queue on a worker, from the recent durations in
 * their group. A queued attempt cannot move to another worker, so it must not end up behind a long
 * one.
 */
final class ShortTasks {
  /**
   * Beyond this, the gap between two edges on a slot is negligible, and a queue delays urgent ones.
   */
  private static final double MAX_EDGE_DURATION_MS = 1000;

  /** Below this, a commit per task costs about as much as the task. */
  private static final double MAX_WORKFLOW_TASK_DURATION_MS = 25;

  /** A workflow's group gets from here below its limit after about 60 trivial tasks. */
  private static final double INITIAL_DURATION_MS = 1000;

  /** The weight of the latest task in the mean of its group. */
  private static final double SMOOTHING_FACTOR = 1.0 / 16;

  private static final String NAME_SEPARATORS = "-_./:";

  private final IntFunction<String> groupFunction;
  private final double maxDurationMs;
  private final boolean toleratesLongTasks;
  private final Map<String, Double> meanDurationsMs = new HashMap<>();

  /** The assigned tasks that were not known to be short when they were assigned. */
  private final BitSet assignedLongTasks = new BitSet();

  private ShortTasks(
      IntFunction<String> groupFunction, double maxDurationMs, boolean toleratesLongTasks) {
    this.groupFunction = groupFunction;
    this.maxDurationMs = maxDurationMs;
    this.toleratesLongTasks = toleratesLongTasks;
  }

  /** All edges are one group. */
  static ShortTasks createForNinjaBuild() {
    return new ShortTasks(_ -> "", MAX_EDGE_DURATION_MS, /* toleratesLongTasks= */ true);
  }

  /** A workflow mixes tasks of milliseconds and of hours, so they are grouped by name. */
  static ShortTasks createForWorkflow(IntFunction<String> taskNames) {
    return new ShortTasks(
        task -> getGroup(taskNames.apply(task)),
        MAX_WORKFLOW_TASK_DURATION_MS,
        /* toleratesLongTasks= */ false);
  }

  /** Returns {@code name} up to its last separator, or if it has none, without its final digits. */
  private static String getGroup(String name) {
    for (int index = name.length() - 1; index > 0; index--) {
      if (NAME_SEPARATORS.indexOf(name.charAt(index)) >= 0) {
        return name.substring(0, index);
      }
    }
    int length = name.length();
    while (length > 0 && Character.isDigit(name.charAt(length - 1))) {
      length--;
    }
    return name.substring(0, length);
  }

  void recordDuration(int task, long durationMs) {
    String group = groupFunction.apply(task);
    double meanMs = meanDurationsMs.getOrDefault(group, INITIAL_DURATION_MS);
    meanDurationsMs.put(group, meanMs + SMOOTHING_FACTOR * ((double) durationMs - meanMs));
  }

  void setAssigned(int task, boolean isAssigned) {
    assignedLongTasks.set(task, isAssigned && !toleratesLongTasks && !isShort(task));
  }

  boolean isQueueable(int task) {
    return assignedLongTasks.isEmpty() && isShort(task);
  }

  private boolean isShort(int task) {
    return meanDurationsMs.getOrDefault(groupFunction.apply(task), INITIAL_DURATION_MS)
        < maxDurationMs;
  }
}
