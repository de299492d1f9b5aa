package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** An immutable workflow plan with its reverse edges and an index by task name. */
public final class TaskGraph {
  private final WorkflowPlan plan;
  private final Map<String, Integer> indexesByName;
  private final ReverseEdges dependents;
  private final ReverseEdges senders;

  public TaskGraph(WorkflowPlan plan) {
    this.plan = plan;
    this.indexesByName = HashMap.newHashMap(plan.getTasksCount());
    for (int task = 0; task < plan.getTasksCount(); task++) {
      indexesByName.put(plan.getTasks(task).getName(), task);
    }
    this.dependents = new ReverseEdges(plan.getTasksList(), TaskPlan::getDependenciesList);
    this.senders = new ReverseEdges(plan.getTasksList(), TaskPlan::getReceiversList);
  }

  public WorkflowPlan getPlan() {
    return plan;
  }

  public int getTaskCount() {
    return plan.getTasksCount();
  }

  public boolean hasTask(int task) {
    return task >= 0 && task < getTaskCount();
  }

  public TaskPlan getTask(int task) {
    return plan.getTasks(task);
  }

  /** Returns the index of the named task, or refuses if there is none. */
  public int getTaskIndex(String name) {
    Integer index = indexesByName.get(name);
    if (index == null) {
      throw new RefusalException(
          RefusalException.Code.NOT_FOUND, "the run has no task \"" + name + "\"");
    }
    return index;
  }

  /** Returns the tasks that depend directly on {@code task}. */
  public int[] getDependents(int task) {
    return dependents.getOrigins(task);
  }

  /** Returns the tasks that have a channel to {@code task}. */
  public int[] getSenders(int task) {
    return senders.getOrigins(task);
  }

  /** Edges grouped by their target, in compressed sparse row form. */
  private static final class ReverseEdges {
    private final int[] offsets;
    private final int[] origins;

    ReverseEdges(List<TaskPlan> tasks, Function<TaskPlan, List<Integer>> getTargets) {
      offsets = new int[tasks.size() + 1];
      for (TaskPlan task : tasks) {
        for (int target : getTargets.apply(task)) {
          offsets[target + 1]++;
        }
      }
      for (int task = 0; task < tasks.size(); task++) {
        offsets[task + 1] += offsets[task];
      }
      origins = new int[offsets[tasks.size()]];
      int[] nextOffsets = offsets.clone();
      for (int origin = 0; origin < tasks.size(); origin++) {
        for (int target : getTargets.apply(tasks.get(origin))) {
          origins[nextOffsets[target]++] = origin;
        }
      }
    }

    int[] getOrigins(int target) {
      return Arrays.copyOfRange(origins, offsets[target], offsets[target + 1]);
    }
  }
}
