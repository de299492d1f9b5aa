package dev.freezeframe.workflow;

import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import dev.freezeframe.workflow.TaskLinker.LinkedTask;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** A valid workflow file whose source inputs have not been read yet. */
public final class Workflow {
  private final Path directory;
  private final WorkflowSettings settings;
  private final List<LinkedTask> tasks;

  Workflow(Path directory, WorkflowSettings settings, List<LinkedTask> tasks) {
    this.directory = directory;
    this.settings = settings;
    this.tasks = tasks;
  }

  /** Returns the directory that source paths are relative to. */
  public Path getDirectory() {
    return directory;
  }

  public String getName() {
    return settings.getName();
  }

  public int getTaskCount() {
    return tasks.size();
  }

  public boolean hasOutputs() {
    return tasks.stream().anyMatch(task -> task.plan().getOutputsCount() > 0);
  }

  /** Returns the distinct files and directories that tasks read from beside the workflow file. */
  public List<String> getSourcePaths() {
    Set<String> paths = new LinkedHashSet<>();
    tasks.forEach(task -> paths.addAll(task.sourcePaths()));
    return List.copyOf(paths);
  }

  /** Returns the sources that the workflow file names, including those inside others. */
  public Set<String> getNamedSourcePaths() {
    Set<String> paths = new TreeSet<>();
    tasks.forEach(task -> paths.addAll(task.namedSourcePaths()));
    return paths;
  }

  /** Returns the plan to submit, given the entries of the uploaded {@link #getSourcePaths}. */
  public WorkflowPlan toPlan(List<FileEntry> sources) {
    Map<String, FileEntry> entriesByPath = new HashMap<>();
    for (FileEntry entry : sources) {
      entriesByPath.put(entry.getPath(), entry);
    }
    return WorkflowPlan.newBuilder()
        .setSettings(settings)
        .addAllTasks(
            ParallelRanges.mapTasks(
                tasks.size(), index -> addSources(tasks.get(index), entriesByPath)))
        .build();
  }

  private static TaskPlan addSources(LinkedTask task, Map<String, FileEntry> entriesByPath) {
    TaskPlan.Builder builder = task.plan().toBuilder();
    for (String path : task.sourcePaths()) {
      Optional.ofNullable(entriesByPath.get(path)).ifPresent(builder::addSources);
    }
    TaskPlan plan = builder.build();
    // The size is cached, which takes half of the serialization off the calling thread.
    var _ = plan.getSerializedSize();
    return plan;
  }

  /** Applies the coordinator's checks here, where an error can be given a line. */
  void verifyPlan() {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder().setSettings(settings);
    tasks.forEach(task -> plan.addTasks(task.plan()));
    PlanVerifier.verifyExceptFileFlow(plan.build());
  }
}
