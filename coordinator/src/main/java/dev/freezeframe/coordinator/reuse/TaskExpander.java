package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.TaskExpansion;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.workflow.InvalidWorkflowException;
import dev.freezeframe.workflow.PlanVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Creates the tasks that a {@link TaskExpansion} stands for. */
final class TaskExpander {
  private TaskExpander() {}

  /**
   * Returns the tasks that the graph lacks.
   *
   * @throws InvalidWorkflowException if the list is missing or not UTF-8, or a task would be
   *     invalid
   */
  static List<TaskPlan> expandTask(RunFiles files, int task, BuildView view) throws IOException {
    TaskGraph graph = files.getRun().graph();
    TaskPlan plan = graph.getTask(task);
    String path = plan.getEdge().getExpansion().getListFile();
    ByteString list =
        view.findFile(Path.of(files.getBuildDirectory()).resolve(path))
            .orElseThrow(
                () -> new InvalidWorkflowException("task list \"" + path + "\" does not exist"))
            .readContent(files.getBundles());
    if (!list.isValidUtf8()) {
      throw new InvalidWorkflowException("task list \"" + path + "\" is not valid UTF-8");
    }
    List<TaskPlan> added =
        list.toStringUtf8()
            .lines()
            .filter(line -> !line.isEmpty())
            .distinct()
            .map(line -> createTask(plan, line))
            .filter(created -> !graph.hasTask(created.getName()))
            .toList();
    if (!added.isEmpty()) {
      PlanVerifier.verifyAddedTasks(graph.getPlan().toBuilder().build(), added);
    }
    return added;
  }

  private static TaskPlan createTask(TaskPlan expanding, String line) {
    TaskExpansion expansion = expanding.getEdge().getExpansion();
    return expansion.getTemplate().toBuilder()
        .setName(expansion.getTemplate().getName() + line)
        .putEnvironment(expansion.getVariable(), line)
        .clearDependencies()
        .addAllDependencies(expanding.getDependenciesList())
        .clearArtifactInputs()
        .clearReceivers()
        .clearChannelCycle()
        .clearPreviousResult()
        .setPriority(expanding.getPriority())
        .build();
  }
}
