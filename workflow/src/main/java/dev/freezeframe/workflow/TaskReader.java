package dev.freezeframe.workflow;

import dev.freezeframe.protocol.OnPause;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.workflow.Node.Field;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the keys of one task. */
final class TaskReader {
  private static final String TASK_KEYS =
      "run, inputs, outputs, needs, sends_to, env, host_paths, timeout, retries, cache, speculate, on_pause, resources or estimated_duration";

  private final FieldReader reader;
  private final Set<String> taskIds;

  TaskReader(FieldReader reader, Set<String> taskIds) {
    this.reader = reader;
    this.taskIds = taskIds;
  }

  TaskDefinition readTask(Field task) {
    Map<String, Field> fields = reader.readMapping(task, "key");
    TaskPlan.Builder plan = TaskPlan.newBuilder().setName(task.key());
    for (Field field : fields.values()) {
      switch (field.key()) {
        case "run" ->
            plan.setCommand(FieldReader.isNull(field.value()) ? "" : reader.readText(field));
        case "outputs" -> readOutputs(field, plan);
        case "env" -> plan.putAllEnvironment(reader.readTextMapping(field));
        case "host_paths" -> reader.readList(field).forEach(item -> plan.addHostPaths(item.text()));
        case "timeout" -> readMs(field).ifPresent(plan::setTimeoutMs);
        case "estimated_duration" -> readMs(field).ifPresent(plan::setEstimatedDurationMs);
        case "retries" -> readOptional(field, Quantities::parseCount).ifPresent(plan::setRetries);
        case "cache" -> readOptional(field, TaskReader::parseBoolean).ifPresent(plan::setCacheable);
        case "on_pause" ->
            readOptional(field, TaskReader::parseOnPause).ifPresent(plan::setOnPause);
        case "speculate" ->
            readOptional(field, TaskReader::parseBoolean).ifPresent(plan::setSpeculate);
        case "resources" -> plan.setRequirements(readRequirements(field));
        case "inputs", "needs", "sends_to" -> {}
        default -> throw reader.createUnknownKeyError(field, TASK_KEYS);
      }
    }
    if (!fields.containsKey("run")) {
      throw reader.createError(
          task.line(),
          "task " + Diagnostics.quoteValue(task.key()) + ": missing required key \"run\"");
    }
    return new TaskDefinition(
        plan.build(),
        readList(fields.get("inputs")),
        readTaskIds(fields.get("needs")),
        readTaskIds(fields.get("sends_to")));
  }

  private void readOutputs(Field field, TaskPlan.Builder plan) {
    Set<String> outputs = new LinkedHashSet<>();
    for (Node.Scalar item : reader.readList(field)) {
      outputs.add(reader.readPath(item));
    }
    plan.addAllOutputs(WorkflowPaths.removeNested(outputs));
    plan.getOutputsList().forEach(outputs::remove);
    plan.addAllNestedOutputs(outputs);
  }

  private Requirements readRequirements(Field resources) {
    Requirements.Builder requirements = Requirements.newBuilder();
    for (Field field : reader.readMapping(resources, "key").values()) {
      switch (field.key()) {
        case "cpus" ->
            readOptional(field, TaskReader::parseCpus).ifPresent(requirements::setMilliCpus);
        case "memory" ->
            readOptional(field, Quantities::parseBytes).ifPresent(requirements::setMemoryBytes);
        case "labels" -> requirements.putAllLabels(reader.readTextMapping(field));
        case "pool" -> readOptional(field, Function.identity()).ifPresent(requirements::setPool);
        default -> throw reader.createUnknownKeyError(field, "cpus, memory, labels or pool");
      }
    }
    return requirements.build();
  }

  private static int parseCpus(String text) {
    long milliCpus = Quantities.parseMilliCpus(text);
    if (milliCpus < 1 || milliCpus > WorkflowLimits.MAX_MILLI_CPUS) {
      throw new IllegalArgumentException(
          text + " is outside the limits of 0.001 to " + WorkflowLimits.MAX_MILLI_CPUS / 1000);
    }
    return (int) milliCpus;
  }

  private static OnPause parseOnPause(String text) {
    return switch (text) {
      case "continue" -> OnPause.ON_PAUSE_CONTINUE;
      case "rerun" -> OnPause.ON_PAUSE_RERUN;
      default ->
          throw new IllegalArgumentException(
              Diagnostics.quoteValue(text) + " is neither continue nor rerun");
    };
  }

  private static boolean parseBoolean(String text) {
    return switch (text) {
      case "true", "True", "TRUE" -> true;
      case "false", "False", "FALSE" -> false;
      default ->
          throw new IllegalArgumentException(
              Diagnostics.quoteValue(text) + " is neither true nor false");
    };
  }

  private Optional<Long> readMs(Field field) {
    return readOptional(field, Quantities::parseDuration).map(Duration::toMillis);
  }

  private <T> Optional<T> readOptional(Field field, Function<String, T> parser) {
    return FieldReader.isNull(field.value())
        ? Optional.empty()
        : Optional.of(reader.readValue(field, parser));
  }

  private List<Node.Scalar> readTaskIds(@Nullable Field field) {
    if (field != null
        && field.value() instanceof Node.Scalar scalar
        && scalar.isNull()
        && !scalar.text().isEmpty()
        && taskIds.contains(scalar.text())) {
      throw reader.createError(
          field.line(),
          "%s is ambiguous, because a task has that ID; write [\"%1$s\"] for the task or [] for none"
              .formatted(scalar.text()));
    }
    return readList(field);
  }

  private List<Node.Scalar> readList(@Nullable Field field) {
    return field == null ? List.of() : reader.readList(field);
  }
}
