package dev.freezeframe.faults.load;

import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.ninja.manifest.NinjaPaths;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Formats a workload as a {@code build.ninja} that declares as little as a generator does: no
 * header, no copy of an output, and no input that another input depends on. With dyndep, an edge
 * declares only its generator, whose dyndep file names the other inputs.
 */
final class NinjaManifest {
  static final String DEPFILE_SUFFIX = ".d";
  static final String DYNDEP_SUFFIX = ".dd";

  private static final String RULES =
      """
      rule without_depfile
        command = ${prologue}exec env $environment ../task
      rule with_depfile
        command = ${prologue}echo $out: $headers > $out.d && exec env $environment ../task
        depfile = $out.d
      """;

  private final Driver driver;
  private final boolean usesDyndep;
  private final Map<String, TaskSpec> tasksByName = new LinkedHashMap<>();

  NinjaManifest(Driver driver, List<TaskSpec> tasks, boolean usesDyndep) {
    this.driver = driver;
    this.usesDyndep = usesDyndep;
    tasks.forEach(task -> tasksByName.put(task.name(), task));
  }

  String formatManifest(Random random) {
    return tasksByName.values().stream()
        .map(task -> formatEdge(task, random) + formatDyndepVariable(task))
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
            task.name() + (writesDyndepFile(task) ? " | " + getDyndepFile(task) : ""),
            task.hasDepfile() ? "with_depfile" : "without_depfile",
            (random.nextInt(3) == 0 ? "|| " : "")
                + (readsDyndepFile(task)
                    ? getDyndepFile(task)
                    : String.join(" ", listDeclaredInputs(task))),
            task.producers().stream()
                .filter(TaskSpec::isSource)
                .map(FileLayout.NINJA::getPath)
                .collect(Collectors.joining(" ")),
            driver.createEnvironment(task, FileLayout.NINJA, driver.getTick()).entrySet().stream()
                .map(variable -> NinjaPaths.quoteForShell(variable.toString()).replace("$", "$$"))
                .collect(Collectors.joining(" ")),
            task.hasDepfile() && random.nextBoolean() ? "gcc" : "");
  }

  private boolean writesDyndepFile(TaskSpec task) {
    return usesDyndep && task.name().startsWith("generate");
  }

  private boolean readsDyndepFile(TaskSpec task) {
    return usesDyndep && task.name().matches("(archive|link)-.+");
  }

  /** The second part of a task's name is the number of its group. */
  private static String getDyndepFile(TaskSpec task) {
    return "generate-" + task.name().split("-", -1)[1] + DYNDEP_SUFFIX;
  }

  private String formatDyndepVariable(TaskSpec task) {
    if (readsDyndepFile(task)) {
      return "  dyndep = " + getDyndepFile(task) + "\n";
    }
    if (!writesDyndepFile(task)) {
      return "";
    }
    String statements =
        tasksByName.values().stream()
            .filter(
                reader ->
                    readsDyndepFile(reader) && getDyndepFile(reader).equals(getDyndepFile(task)))
            .map(
                reader ->
                    "'build %s: dyndep | %s'"
                        .formatted(reader.name(), String.join(" ", listDeclaredInputs(reader))))
            .collect(Collectors.joining(" "));
    return "  prologue = printf '%%s\\n' 'ninja_dyndep_version = 1' %s > %s;\n"
        .formatted(statements, getDyndepFile(task));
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
