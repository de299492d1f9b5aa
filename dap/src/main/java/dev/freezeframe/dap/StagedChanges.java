package dev.freezeframe.dap;

import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.client.session.DebugSession;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.submission.TaskRestart;
import dev.freezeframe.workflow.TaskOutline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;

/** The changes that the next "Restart Frame" of each task applies. Thread-safe. */
final class StagedChanges {
  private final WorkflowSource source;
  private final Map<String, String> commandsByTask = new HashMap<>();
  private final Map<String, Map<String, String>> environmentsByTask = new HashMap<>();
  private final Map<String, Path> sources = new HashMap<>();

  /** The definitions that earlier restarts took from the workflow file. */
  private final Map<String, Definition> appliedDefinitions = new HashMap<>();

  /** The parts of a task that a restart can change. */
  private record Definition(String command, Map<String, String> environment) {
    static Definition of(TaskOutline outline) {
      return new Definition(outline.command(), outline.environment());
    }
  }

  StagedChanges(WorkflowSource source) {
    this.source = source;
  }

  synchronized void stageCommand(String task, String command) {
    commandsByTask.put(task, command);
  }

  synchronized void stageVariable(String task, String name, String value) {
    environmentsByTask.computeIfAbsent(task, _ -> new HashMap<>()).put(name, value);
  }

  synchronized void stageSource(String path, String localFile) {
    sources.put(path, source.resolvePath(localFile));
  }

  synchronized String formatChanges(String task) {
    StringJoiner changes = new StringJoiner(", ");
    if (commandsByTask.containsKey(task)) {
      changes.add("command " + commandsByTask.get(task));
    }
    environmentsByTask
        .getOrDefault(task, Map.of())
        .forEach((name, value) -> changes.add("env " + name + "=" + value));
    sources.keySet().forEach(path -> changes.add("source " + path));
    return changes.toString();
  }

  /** Applies the task's edits in the workflow file, and the staged values over them. */
  synchronized void restartTask(DebugSession session, String task)
      throws IOException, InterruptedException {
    Optional<Definition> saved = source.readSavedTask(task).map(Definition::of);
    String command = null;
    Map<String, String> environment = new HashMap<>();
    if (saved.isPresent()) {
      Definition applied = findAppliedDefinition(session, task).orElse(saved.get());
      command = saved.get().command().equals(applied.command()) ? null : saved.get().command();
      environment = findChangedVariables(applied, saved.get());
    }
    environment.putAll(environmentsByTask.getOrDefault(task, Map.of()));
    session.restartTask(
        new TaskRestart(
            task,
            commandsByTask.getOrDefault(task, command),
            environment,
            Map.copyOf(sources),
            false));

    saved.ifPresent(definition -> appliedDefinitions.put(task, definition));
    commandsByTask.remove(task);
    environmentsByTask.remove(task);
    sources.clear();
  }

  /**
   * Returns the definition with which the saved one is compared. That of the run reveals an edit
   * that preceded the session, but if it includes an override, the comparison would undo that
   * override.
   */
  private Optional<Definition> findAppliedDefinition(DebugSession session, String task) {
    if (appliedDefinitions.containsKey(task)) {
      return Optional.of(appliedDefinitions.get(task));
    }
    if (session.getLatestStatus().overrides().stream()
        .anyMatch(override -> task.equals(override.task()))) {
      return source.findOriginalTask(task).map(Definition::of);
    }
    TaskInspection submitted =
        new TaskInspector(session.getClient(), session.getRun()).inspectTask(task);
    return Optional.of(new Definition(submitted.command(), submitted.env()));
  }

  private static Map<String, String> findChangedVariables(Definition applied, Definition saved) {
    for (String name : applied.environment().keySet()) {
      if (!saved.environment().containsKey(name)) {
        throw new IllegalArgumentException(
            "a restart cannot remove the variable " + name + "; give it an empty value instead");
      }
    }
    Map<String, String> changed = new HashMap<>(saved.environment());
    changed.entrySet().removeAll(applied.environment().entrySet());
    return changed;
  }
}
