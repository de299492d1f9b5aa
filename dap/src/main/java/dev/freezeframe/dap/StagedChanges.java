package dev.freezeframe.dap;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.session.DebugSession;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.submission.TaskRestart;
import dev.freezeframe.workflow.TaskOutline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The changes that the next "Restart Frame" of each task applies. Thread-safe. */
final class StagedChanges {
  private final WorkflowSource source;
  private final EditorConnection editor;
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

  StagedChanges(WorkflowSource source, EditorConnection editor) {
    this.editor = editor;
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
      Definition applied = findAppliedDefinition(session, task, saved.get());
      command = saved.get().command().equals(applied.command()) ? null : saved.get().command();
      environment = findChangedVariables(applied, saved.get());
    }
    environment.putAll(environmentsByTask.getOrDefault(task, Map.of()));
    try {
      session.restartTask(
          new TaskRestart(
              task,
              commandsByTask.getOrDefault(task, command),
              environment,
              Map.copyOf(sources),
              false));
    } catch (ClientException e) {
      if (sources.isEmpty() || !e.getError().hasCode(ErrorCode.INVALID_REQUEST)) {
        throw e;
      }
      throw discardSources(e);
    } catch (IOException e) {
      throw discardSources(e);
    }

    saved.ifPresent(definition -> appliedDefinitions.put(task, definition));
    commandsByTask.remove(task);
    environmentsByTask.remove(task);
    sources.clear();
  }

  /** A source that cannot be applied would otherwise fail every later restart. */
  private IOException discardSources(Exception cause) {
    String paths = String.join(", ", sources.keySet());
    sources.clear();
    return new IOException(
        "cannot apply the sources (%s). They are no longer staged: %s"
            .formatted(cause.getMessage(), paths));
  }

  /**
   * Returns the definition with which the saved one is compared. That of the run reveals an edit
   * that preceded the session. An overridden part that nobody has edited in the file counts as
   * applied, because the comparison would otherwise undo the override.
   */
  private Definition findAppliedDefinition(DebugSession session, String task, Definition saved) {
    if (appliedDefinitions.containsKey(task)) {
      return appliedDefinitions.get(task);
    }
    Definition original = source.findOriginalTask(task).map(Definition::of).orElse(saved);
    TaskInspection current =
        new TaskInspector(session.getClient(), session.getRun()).inspectTask(task);
    String command = current.command();
    Map<String, String> environment = new HashMap<>(current.env());
    for (RunStatus.AppliedOverride override : session.getLatestStatus().overrides()) {
      if (!task.equals(override.task())) {
        continue;
      }
      if (isUnedited(saved.command(), original.command(), override.submittedCommand())) {
        reportKeptOverride(task, "the command", command, saved.command());
        command = saved.command();
      }
      Map<String, String> submitted = requireNonNullElse(override.submittedEnv(), Map.of());
      for (String name : requireNonNullElse(override.env(), Map.<String, String>of()).keySet()) {
        String savedValue = saved.environment().get(name);
        if (isUnedited(savedValue, original.environment().get(name), submitted.get(name))) {
          reportKeptOverride(task, "the variable " + name, environment.get(name), savedValue);
          environment.compute(name, (_, _) -> savedValue);
        }
      }
    }
    return new Definition(command, environment);
  }

  private static boolean isUnedited(
      @Nullable String saved, @Nullable String original, @Nullable String submitted) {
    return Objects.equals(saved, original) && Objects.equals(saved, submitted);
  }

  /** An edit that was reverted before the session cannot be told from no edit. */
  private void reportKeptOverride(
      String task, String part, @Nullable String current, @Nullable String saved) {
    if (!Objects.equals(current, saved)) {
      editor.printLines(
          List.of(
              "An earlier restart of %s set %s to: %s".formatted(task, part, current),
              "That stays unless you set another value. The workflow file has "
                  + (saved == null ? "none." : "the submitted one.")));
    }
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
