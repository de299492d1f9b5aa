package dev.freezeframe.ninja.suite;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.NinjaPaths;
import dev.freezeframe.ninja.plan.EdgeRecipe;
import dev.freezeframe.ninja.plan.PlanBuilder;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tests of a Meson project. Each name becomes a task that runs {@code meson test} and, like the
 * target {@code test}, follows the whole build.
 */
public final class MesonSuite implements TestSuite {
  private static final String LIST_FILE = "meson-info/intro-tests.json";
  private static final String PREREQUISITES_TARGET = "meson-test-prereq";

  private final BuildGraph graph;
  private final BuildOptions options;
  private final String command;

  /** Whether all tests of a name may run beside others. */
  private final Map<String, Boolean> parallelismByName = new LinkedHashMap<>();

  public MesonSuite(BuildGraph graph, BuildOptions options) throws IOException {
    this.graph = graph;
    this.options = options;
    BuildEdge testEdge =
        Stream.of("meson-internal__test", "meson-test")
            .flatMap(target -> graph.findProducer(target).stream())
            .findFirst()
            .orElseThrow(() -> new InvalidWorkflowException("the manifest has no test command"));
    this.command = EdgeRecipe.expandRecipe(testEdge).command();
    Pattern pattern = compilePattern(options.testPattern().orElseThrow());
    Path listFile = graph.getBuildDirectory().resolve(LIST_FILE);
    for (JsonNode test : Json.getMapper().readTree(listFile.toFile())) {
      String name = test.path("name").asText();
      if (pattern.matcher(name).find()) {
        parallelismByName.merge(name, test.path("is_parallel").asBoolean(), Boolean::logicalAnd);
      }
    }
  }

  public static boolean isMesonBuild(BuildGraph graph) {
    return Files.exists(graph.getBuildDirectory().resolve(LIST_FILE));
  }

  @Override
  public List<String> listTargets() {
    return Stream.of("all", PREREQUISITES_TARGET)
        .filter(target -> graph.findProducer(target).isPresent())
        .toList();
  }

  @Override
  public WorkflowPlan.Builder buildPlan(PlanBuilder builder) {
    WorkflowPlan.Builder plan = builder.buildPlan(List.of());
    int joinTask = plan.getTasksCount();
    plan.addTasks(
        options
            .createPhonyTask("meson test targets")
            .addAllDependencies(IntStream.range(0, joinTask).boxed().toList()));
    parallelismByName.forEach(
        (name, isParallel) -> {
          // The colon selects the tests of that name in every subproject.
          TaskPlan.Builder task =
              options
                  .createTask(
                      "meson test/" + name, command + " " + NinjaPaths.quoteForShell(":" + name))
                  .addDependencies(joinTask);
          if (!isParallel) {
            CTestTasks.makeSerial(task, plan);
          }
          plan.addTasks(task);
        });
    return plan;
  }

  private static Pattern compilePattern(String regex) {
    try {
      return Pattern.compile(regex);
    } catch (PatternSyntaxException e) {
      throw new InvalidWorkflowException("--test-regex is invalid: " + e.getDescription());
    }
  }
}
