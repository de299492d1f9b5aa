package dev.freezeframe.workflow;

import static dev.freezeframe.workflow.PlanVerifier.checkCondition;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks what the coordinator and the workers assume about the plan of a Ninja build. */
final class WorkspaceVerifier {
  /** Each root is one mount in every sandbox. */
  private static final int MAX_ROOTS = 64;

  private WorkspaceVerifier() {}

  static void verifyWorkspace(WorkflowPlan plan) {
    try {
      checkRoots(plan.getSettings().getWorkspace());
    } catch (IllegalArgumentException e) {
      throw new InvalidWorkflowException(requireNonNull(e.getMessage()));
    }
    for (int index = 0; index < plan.getTasksCount(); index++) {
      TaskPlan task = plan.getTasks(index);
      try {
        checkTask(task, index);
      } catch (IllegalArgumentException e) {
        throw new InvalidTaskException(
            index, task.getName(), "inputs", requireNonNull(e.getMessage()));
      }
    }
  }

  private static void checkRoots(BuildWorkspace workspace) {
    List<String> paths = workspace.getRootsList().stream().map(FileEntry::getPath).toList();
    checkCondition(
        paths.size() <= MAX_ROOTS, "a build may have at most " + MAX_ROOTS + " source directories");
    for (FileEntry root : workspace.getRootsList()) {
      checkDirectory(root.getPath(), paths);
      checkCondition(
          root.hasDirectory(),
          "root " + Diagnostics.quoteValue(root.getPath()) + " is not a directory");
    }
    checkDirectory(workspace.getBuildDirectory(), paths);
  }

  private static void checkDirectory(String path, List<String> roots) {
    String subject = "directory " + Diagnostics.quoteValue(path);
    checkCondition(
        path.length() > 1 && path.equals(Path.of("/").resolve(path).normalize().toString()),
        subject + " is not a normalized absolute path below /");
    checkCondition(
        roots.stream().filter(root -> FileTrees.isWithin(path, root)).count() == 1,
        subject + " is not inside exactly one root");
  }

  private static void checkTask(TaskPlan task, int index) {
    Set<Integer> dependencies = new HashSet<>(task.getDependenciesList());
    checkCondition(
        dependencies.stream().allMatch(dependency -> dependency < index),
        "the task precedes one of its dependencies");
    checkCondition(
        task.getArtifactInputsList().stream()
            .allMatch(input -> dependencies.contains(input.getProducer())),
        "the producer of an input is not a dependency");
    task.getOutputsList()
        .forEach(
            output -> WorkflowLimits.checkText("an output", output, WorkflowLimits.MAX_PATH_BYTES));
    WorkflowLimits.checkText(
        "the response file",
        task.getEdge().getResponseFileContent(),
        WorkflowLimits.MAX_COMMAND_BYTES);
  }
}
