package dev.freezeframe.faults.load;

import static java.util.stream.Collectors.joining;

import dev.freezeframe.api.Json;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.ninja.manifest.NinjaPaths;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A deterministic project, as a workflow and as a Ninja manifest. Its consumers record heartbeats,
 * and read the producer's value before and after those.
 */
final class FrozenRestartProject {
  /** The task's name is also the path of its output. */
  private record Task(String name, String command, List<String> inputs, String expectedOutput) {}

  static final String PRODUCER = "producer";
  static final String CONSUMER_GLOB = "consumer-*";
  static final String LINK = "link";
  static final String MANIFEST_INPUT = "manifest.in";

  private static final List<String> CONSUMERS = Workloads.createNames("consumer", 4);
  private static final int TICK_COUNT = 40;

  private final List<Task> tasks = new ArrayList<>();

  /**
   * The producer writes {@code value}, unless a restart sets the variable VALUE. No task depends on
   * {@code independentTask}.
   */
  FrozenRestartProject(Driver driver, String value, String independentTask) {
    addTask(independentTask, "echo " + independentTask, List.of(), independentTask);
    addTask(PRODUCER, "sleep 1; echo ${VALUE-" + value + "}", List.of(), value);
    addTask("copy", "cat " + PRODUCER, List.of(PRODUCER), value);
    for (int index = 0; index < CONSUMERS.size(); index++) {
      String name = CONSUMERS.get(index);
      String input = index < CONSUMERS.size() / 2 ? PRODUCER : "copy";
      TaskSpec program = new TaskSpec(name, List.of(), List.of(), TICK_COUNT, 1, index % 2 == 0, 0);
      String environment =
          driver.createEnvironment(program, FileLayout.NINJA, driver.getTick()).entrySet().stream()
              .map(variable -> NinjaPaths.quoteForShell(variable.toString()))
              .collect(joining(" "));
      addTask(
          name,
          "first=$(cat %1$s) && env %2$s COPY_PREFIX= ./task && echo $first $(cat %1$s)"
              .formatted(input, environment),
          List.of(input, "task"),
          value + " " + value);
    }
    addTask(LINK, "sort -u " + String.join(" ", CONSUMERS), CONSUMERS, value + " " + value);
  }

  private void addTask(String name, String command, List<String> inputs, String expectedLine) {
    tasks.add(new Task(name, command + " > " + name, inputs, expectedLine));
  }

  Map<String, String> getExpectedOutputs() {
    Map<String, String> outputs = new TreeMap<>();
    tasks.forEach(task -> outputs.put(task.name(), task.expectedOutput() + "\n"));
    return outputs;
  }

  byte[] formatWorkflow() {
    Map<String, Object> definitions = new LinkedHashMap<>();
    for (Task task : tasks) {
      definitions.put(
          task.name(),
          Map.of(
              "run",
              task.command(),
              "inputs",
              task.inputs(),
              "outputs",
              task.name(),
              "resources",
              Map.of("cpus", Driver.TASK_CPU_COUNT)));
    }
    return Json.toBytes(Map.of("tasks", definitions));
  }

  /** Returns a manifest that regenerates itself as a copy of {@link #MANIFEST_INPUT}. */
  String formatManifest() {
    String rules =
        """
        rule shell
          command = $script
        rule generate
          command = cp $in $out
          generator = 1
        build build.ninja: generate %s
        """
            .formatted(MANIFEST_INPUT);
    return tasks.stream()
        .map(
            task ->
                "build %s: shell %s\n  script = %s\n"
                    .formatted(
                        task.name(),
                        String.join(" ", task.inputs()),
                        task.command().replace("$", "$$")))
        .collect(joining("", rules, ""));
  }
}
