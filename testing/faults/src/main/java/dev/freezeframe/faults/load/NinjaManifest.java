package dev.freezeframe.faults.load;

import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.workflow.ninja.NinjaPaths;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Formats a workload as a {@code build.ninja} that declares as little as a generator does: no
 * header, no copy of an output, and no input that another input depends on.
 */
final class NinjaManifest {
  static final String DEPFILE_SUFFIX = ".d";

  private static final String RULES =
      """
      rule without_depfile
        command = exec env $environment ../task
      rule with_depfile
        command = echo $out: $headers > $out.d && exec env $environment ../task
        depfile = $out.d
      """;

  private final Driver driver;
  private final Map<String, TaskSpec> tasksByName = new LinkedHashMap<>();

  NinjaManifest(Driver driver, List<TaskSpec> tasks) {
    this.driver = driver;
    tasks.forEach(task -> tasksByName.put(task.name(), task));
  }

  String formatManifest(Random random) {
    return tasksByName.values().stream()
        .map(task -> formatEdge(task, random))
        .collect(Collectors.joining("", RULES, ""));
  }

  private String formatEdge(TaskSpec task, Random random) {
    return """
        build %s: %s %s
          headers = %s
          environment = %s
          deps = %s
        """
        .formatted(
            task.name(),
            task.hasDepfile() ? "with_depfile" : "without_depfile",
            (random.nextInt(3) == 0 ? "|| " : "") + String.join(" ", listDeclaredInputs(task)),
            task.producers().stream()
                .filter(TaskSpec::isSource)
                .map(FileLayout.NINJA::getPath)
                .collect(Collectors.joining(" ")),
            driver.createEnvironment(task, FileLayout.NINJA, driver.getTick()).entrySet().stream()
                .map(variable -> NinjaPaths.quoteForShell(variable.toString()).replace("$", "$$"))
                .collect(Collectors.joining(" ")),
            task.hasDepfile() && random.nextBoolean() ? "gcc" : "");
  }

  private List<String> listDeclaredInputs(TaskSpec task) {
    List<TaskSpec> producers =
        task.producers().stream().filter(tasksByName::containsKey).map(tasksByName::get).toList();
    return producers.stream()
        .map(TaskSpec::name)
        .filter(name -> producers.stream().noneMatch(other -> other.producers().contains(name)))
        .toList();
  }
}
