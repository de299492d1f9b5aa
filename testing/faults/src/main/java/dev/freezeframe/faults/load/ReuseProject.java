package dev.freezeframe.faults.load;

import dev.freezeframe.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A deterministic C project, as a workflow and as a Ninja manifest. Every output contains {@code
 * value=N;}, where N is the number in {@link #SOURCE} divided by the task's divisor. The division
 * truncates, so some changes of the source leave an output identical.
 */
final class ReuseProject {
  /** The task's name is also the path of its output. */
  record Task(String name, int divisor, String command, List<String> inputs) {}

  /** Precedes the path of a discovered test's output in the name of its task. */
  static final String TEST_PREFIX = "ctest/";

  /** Applies to every discovered test, which copies {@link #ROOT_TASK}. */
  static final int TEST_DIVISOR = 2;

  static final String SOURCE = "value.txt";
  static final String WORKFLOW_FILE = "reuse.json";

  /** The only reader of {@link #SOURCE}, and an ancestor of all other tasks. */
  static final String ROOT_TASK = "half.h";

  private static final int OBJECTS_PER_HEADER = 10;

  /** Each link waits for the decision on the previous one, so a fault can fall between them. */
  private static final int LINK_CHAIN_LENGTH = 30;

  /** Defines one test for each "x" in {@link #SOURCE}. */
  private static final String WRITE_TESTS =
      " && for i in $(seq $(tr -cd x < %s | wc -c)); do echo \"add_test(test-$i cp %s test-$i)\"; done > tests.cmake"
          .formatted(SOURCE, ROOT_TASK);

  static final List<Task> TASKS = createTasks();

  private ReuseProject() {}

  private static List<Task> createTasks() {
    List<Task> tasks = new ArrayList<>();
    addLibraries(tasks, "half", 2, SOURCE);
    addLibraries(tasks, "quarter", 4, ROOT_TASK);
    String input = "quarter-1.o";
    for (String name : Workloads.createNames("link", LINK_CHAIN_LENGTH)) {
      tasks.add(new Task(name, 4, "ld -r %s -o %s".formatted(input, name), List.of(input)));
      input = name;
    }
    return List.copyOf(tasks);
  }

  private static void addLibraries(List<Task> tasks, String stem, int divisor, String input) {
    String header = stem + ".h";
    String generate =
        "echo \"\\\"value=$(($(tr -cd 0-9 < %s) / 2));\\\"\" > %s".formatted(input, header);
    tasks.add(new Task(header, divisor, generate, List.of(input)));
    for (String name : Workloads.createNames(stem, OBJECTS_PER_HEADER)) {
      String compile = "cc -c %s.c -o %s.o".formatted(stem, name);
      String archive = "rm -f %1$s.a && ar rcsD %1$s.a %1$s.o".formatted(name);
      tasks.add(new Task(name + ".o", divisor, compile, List.of(stem + ".c", header)));
      tasks.add(new Task(name + ".a", divisor, archive, List.of(name + ".o")));
    }
  }

  static String formatSource(int value, int testCount) {
    return value + "x".repeat(testCount) + "\n";
  }

  /** Writes every file but {@link #SOURCE} to {@code directory}. */
  static void writeFiles(Path directory) throws IOException {
    for (String stem : List.of("half", "quarter")) {
      // The padding makes each object a blob with a file of its own.
      Files.writeString(
          directory.resolve(stem + ".c"),
          "char padding[1 << 17] = {1};\nchar text[] =\n#include \"" + stem + ".h\"\n;\n");
    }
    Files.writeString(directory.resolve("CTestTestfile.cmake"), "include(tests.cmake OPTIONAL)\n");
    Map<String, Object> definitions = new LinkedHashMap<>();
    StringBuilder manifest = new StringBuilder("rule shell\n  command = $script\n");
    for (Task task : TASKS) {
      definitions.put(
          task.name(),
          Map.of(
              "run",
              task.command(),
              "inputs",
              task.inputs(),
              "outputs",
              task.name(),
              "cache",
              true));
      // A compile's header is order-only and in no depfile, so only observation finds the read.
      manifest.append(
          "build %s: shell %s\n  script = %s\n"
              .formatted(
                  task.name(),
                  String.join(" || ", task.inputs()),
                  (task.command() + (task.name().equals(ROOT_TASK) ? WRITE_TESTS : ""))
                      .replace("$", "$$")));
    }
    Files.write(directory.resolve(WORKFLOW_FILE), Json.toBytes(Map.of("tasks", definitions)));
    Files.writeString(directory.resolve("build.ninja"), manifest);
  }
}
