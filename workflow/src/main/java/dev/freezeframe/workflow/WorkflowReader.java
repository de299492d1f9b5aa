package dev.freezeframe.workflow;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import dev.freezeframe.workflow.Node.Field;
import dev.freezeframe.workflow.TaskLinker.LinkedTask;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Reads a workflow file: JSON if its name ends in {@code .json}, and YAML otherwise. */
public final class WorkflowReader {
  private static final Set<String> TOP_LEVEL_KEYS = Set.of("name", "tasks", "pools", "$schema");

  /** Top-level keys with this prefix are ignored, so that they can hold YAML anchors. */
  private static final String EXTENSION_PREFIX = "x-";

  private final Path file;
  private final FieldReader reader;
  private final Map<String, Field> topLevelFields;
  private final List<Field> taskFields;
  private final Set<String> taskIds;

  private WorkflowReader(Path file) throws IOException {
    this.file = file;
    reader = new FieldReader(file);
    Node root = parseDocument(file);
    topLevelFields = reader.readMapping(new Field("workflow", root.line(), root), "key");
    for (Field field : topLevelFields.values()) {
      if (!TOP_LEVEL_KEYS.contains(field.key()) && !field.key().startsWith(EXTENSION_PREFIX)) {
        throw reader.createUnknownKeyError(
            field, "name, tasks, pools or a key that begins with x-");
      }
    }
    Field tasks = topLevelFields.get("tasks");
    if (tasks == null) {
      throw reader.createError(root.line(), "missing required key \"tasks\"");
    }
    Map<String, Field> tasksById = reader.readMapping(tasks, "task");
    taskFields = List.copyOf(tasksById.values());
    taskIds = tasksById.keySet();
    if (taskFields.isEmpty() || taskFields.size() > WorkflowLimits.MAX_TASKS) {
      throw reader.createError(
          tasks.line(),
          "the workflow has %d tasks, outside the limits of 1 to %d"
              .formatted(taskFields.size(), WorkflowLimits.MAX_TASKS));
    }
  }

  /**
   * Reads and validates {@code file}.
   *
   * @throws InvalidWorkflowException with the file, line and cause of the first error
   */
  public static Workflow read(Path file) throws IOException {
    WorkflowReader reader = new WorkflowReader(file);
    try {
      return reader.readWorkflow();
    } catch (InvalidTaskException e) {
      throw new InvalidWorkflowException(file, reader.findLine(e), e.getMessage());
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /** Returns an outline of each task, without resolving inputs or references to other tasks. */
  public static List<TaskOutline> readOutlines(Path file) throws IOException {
    WorkflowReader reader = new WorkflowReader(file);
    TaskReader taskReader = reader.createTaskReader();
    return ParallelRanges.mapTasks(
        reader.taskFields.size(), index -> readOutline(taskReader, reader.taskFields.get(index)));
  }

  private TaskReader createTaskReader() {
    return new TaskReader(reader, taskIds);
  }

  private static TaskOutline readOutline(TaskReader taskReader, Field task) {
    TaskPlan plan = taskReader.readTask(task).plan();
    int lastLine = Math.max(task.line(), task.value().lastLine());
    return new TaskOutline(
        task.key(), task.line(), lastLine, plan.getCommand(), plan.getEnvironmentMap());
  }

  private static Node parseDocument(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new InvalidWorkflowException(
          file + ": expected a workflow file, but found a directory");
    }
    checkFileSize(file, Files.size(file));
    byte[] content;
    try (InputStream input = Files.newInputStream(file)) {
      content = input.readNBytes(WorkflowLimits.MAX_FILE_BYTES + 1);
    }
    // The size of a pipe is known only after reading it.
    checkFileSize(file, content.length);
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".json")
        ? JsonDocumentParser.parseText(file, content)
        : ParallelYamlParser.tryParse(file, content)
            .orElseGet(() -> YamlDocumentParser.parseText(file, content));
  }

  private static void checkFileSize(Path file, long sizeBytes) {
    if (sizeBytes > WorkflowLimits.MAX_FILE_BYTES) {
      throw new InvalidWorkflowException(
          file,
          1,
          "the file exceeds the limit of " + (WorkflowLimits.MAX_FILE_BYTES >> 20) + " MiB");
    }
  }

  private Workflow readWorkflow() {
    WorkflowSettings settings = readSettings();
    TaskReader taskReader = createTaskReader();
    List<TaskDefinition> definitions =
        ParallelRanges.mapTasks(
            taskFields.size(), index -> taskReader.readTask(taskFields.get(index)));
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    TaskLinker linker = new TaskLinker(reader, directory, definitions);
    List<LinkedTask> tasks = ParallelRanges.mapTasks(definitions.size(), linker::linkTask);
    Workflow workflow = new Workflow(directory, settings, tasks);
    workflow.verifyPlan();
    return workflow;
  }

  private WorkflowSettings readSettings() {
    WorkflowSettings.Builder settings = WorkflowSettings.newBuilder();
    Field name = topLevelFields.get("name");
    settings.setName(
        name == null || FieldReader.isNull(name.value())
            ? file.getFileName().toString().replaceFirst("(?<=.)\\.[^.]*$", "")
            : reader.readValue(name, WorkflowReader::parseName));
    Field pools = topLevelFields.get("pools");
    if (pools != null) {
      for (Field pool : reader.readMapping(pools, "pool").values()) {
        settings.putPoolDepths(pool.key(), reader.readValue(pool, WorkflowReader::parsePoolDepth));
      }
    }
    return settings.build();
  }

  private static String parseName(String text) {
    WorkflowLimits.checkText("the name", text, WorkflowLimits.MAX_NAME_BYTES);
    return text;
  }

  private static int parsePoolDepth(String text) {
    int depth = Quantities.parseCount(text);
    if (depth == 0) {
      throw new IllegalArgumentException("the depth of a pool must be at least 1");
    }
    return depth;
  }

  private int findLine(InvalidTaskException error) {
    Field task = taskFields.get(error.getTaskIndex());
    return reader.readMapping(task, "key").getOrDefault(error.getKey(), task).line();
  }
}
