package dev.freezeframe.workflow;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.RemoteAction;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Verifies the plans and the tasks of open runs, which grow by single tasks. */
public final class AppendPlanner {
  private AppendPlanner() {}

  /** Like {@link WorkflowPlanner#planWorkflow}, but {@code submitted} may have no task. */
  public static WorkflowPlan planOpenWorkflow(WorkflowPlan submitted) {
    if (submitted.getSettings().hasWorkspace()) {
      throw new InvalidWorkflowException("a Ninja build cannot be open");
    }
    if (submitted.getTasksCount() > 0) {
      return WorkflowPlanner.planWorkflow(submitted);
    }
    WorkflowPlanner.planWorkflow(
        submitted.toBuilder().addTasks(createStandIn(submitted.getSettings(), "task")).build());
    return submitted;
  }

  /**
   * Returns {@code task} with the fields that the scheduler reads. It is verified as the last task
   * of a plan that otherwise has only its dependencies, so the size of {@code existing} is
   * irrelevant.
   *
   * @throws InvalidWorkflowException if it cannot follow {@code existing}
   */
  public static TaskPlan planTask(
      WorkflowSettings settings, List<TaskPlan> existing, TaskPlan task) {
    checkAppendable(existing, task);
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder().setSettings(settings);
    Map<Integer, Integer> localIndexes = new HashMap<>();
    for (int dependency : task.getDependenciesList()) {
      if (localIndexes.putIfAbsent(dependency, plan.getTasksCount()) == null) {
        TaskPlan producer = existing.get(dependency);
        plan.addTasks(
            createStandIn(settings, producer.getName()).addAllOutputs(producer.getOutputsList()));
      }
    }
    TaskPlan.Builder local = task.toBuilder().clearDependencies().clearNeeds();
    task.getDependenciesList()
        .forEach(index -> local.addDependencies(requireNonNull(localIndexes.get(index))));
    task.getNeedsList().forEach(index -> local.addNeeds(getLocalIndex(localIndexes, task, index)));
    local
        .getArtifactInputsBuilderList()
        .forEach(
            input -> input.setProducer(getLocalIndex(localIndexes, task, input.getProducer())));
    TaskPlan planned =
        WorkflowPlanner.planWorkflow(plan.addTasks(local).build()).getTasksList().getLast();
    return task.toBuilder()
        .setRequirements(planned.getRequirements())
        .setPriority(planned.getPriority())
        .clearCritical()
        .clearChannelCycle()
        .build();
  }

  private static void checkAppendable(List<TaskPlan> existing, TaskPlan task) {
    if (task.getReceiversCount() > 0) {
      throw createRefusal(task, "an appended task cannot have channels");
    }
    if (task.hasEdge()
        || task.hasPreviousResult()
        || task.getEarlierWritersCount() + task.getDyndepDependenciesCount() > 0) {
      throw createRefusal(task, "an appended task cannot be an edge of a Ninja build");
    }
    for (int dependency : task.getDependenciesList()) {
      if (dependency < 0 || dependency >= existing.size()) {
        throw createRefusal(
            task,
            "dependency index %d is not below the run's task count of %d"
                .formatted(dependency, existing.size()));
      }
    }
  }

  private static int getLocalIndex(Map<Integer, Integer> localIndexes, TaskPlan task, int index) {
    Integer localIndex = localIndexes.get(index);
    if (localIndex == null) {
      throw createRefusal(task, "task index " + index + " is not among its dependencies");
    }
    return localIndex;
  }

  private static TaskPlan.Builder createStandIn(WorkflowSettings settings, String name) {
    TaskPlan.Builder task = TaskPlan.newBuilder().setName(name).setCommand("true");
    return settings.getIsRemoteBuild()
        ? task.setRemoteAction(RemoteAction.getDefaultInstance())
        : task;
  }

  private static InvalidWorkflowException createRefusal(TaskPlan task, String cause) {
    return new InvalidWorkflowException(
        "task " + Diagnostics.quoteValue(task.getName()) + ": " + cause);
  }
}
