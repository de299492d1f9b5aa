package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.List;

/** An immutable {@link WorkflowPlan} whose tasks are shared with later versions of its graph. */
public final class RunPlan {
  private final WorkflowSettings settings;
  private final List<TaskPlan> tasks;

  RunPlan(WorkflowSettings settings, List<TaskPlan> tasks) {
    this.settings = settings;
    this.tasks = tasks;
  }

  public WorkflowSettings getSettings() {
    return settings;
  }

  public List<TaskPlan> getTasksList() {
    return tasks;
  }

  /** Copies the list of tasks. */
  public WorkflowPlan.Builder toBuilder() {
    return WorkflowPlan.newBuilder().setSettings(settings).addAllTasks(tasks);
  }
}
