package dev.freezeframe.ninja.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;

/**
 * The tests of a Meson project. Each name becomes a task that runs {@code meson test} and, like the
 * target {@code test}, follows the whole build.
 */
public final class MesonSuite implements TestSuite {
  private static final String LIST_FILE = "meson-info/intro-tests.json";
  private static final String PREREQUISITES_TARGET = "meson-test-prereq";
  private static final Pattern NAME_SEPARATOR = Pattern.compile(" / |:");

  private final BuildGraph graph;
  private final BuildOptions options;
  private final String command;
  private final boolean expandsWildcards;

  /** Whether all tests of a name may run beside others, in the order in which Meson starts them. */
  private final Map<String, Boolean> parallelismByName = new LinkedHashMap<>();

  public MesonSuite(BuildGraph graph, BuildOptions options)
      throws IOException, InterruptedException {
    this.graph = graph;
    this.options = options;
    BuildEdge testEdge =
        Stream.of("meson-internal__test", "meson-test")
            .flatMap(target -> graph.findProducer(target).stream())
            .findFirst()
            .orElseThrow(() -> new InvalidWorkflowException("the manifest has no test command"));
    this.command = EdgeRecipe.expandRecipe(testEdge).command();
    Pattern pattern = compilePattern(options.testPattern().orElseThrow());
    JsonNode version = readInfo("meson-info/meson-info.json").path("meson_version");
    this.expandsWildcards =
        version.path("major").asInt() * 1000 + version.path("minor").asInt() >= 1002;
    for (JsonNode test : listEnabledTests()) {
      String name = test.path("name").asText();
      if (pattern.matcher(name).find()) {
        parallelismByName.merge(name, test.path("is_parallel").asBoolean(), Boolean::logicalAnd);
      }
    }
    if (parallelismByName.isEmpty()) {
      throw new InvalidWorkflowException(
          "no Meson test in %s matches \"%s\"".formatted(graph.getBuildDirectory(), pattern));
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
    TestPlan plan = new TestPlan(builder, options, "meson test");
    // A test that is not parallel follows all earlier tests, and precedes all later ones.
    int barrier = plan.getTargetsTask();
    List<Integer> parallelTasks = new ArrayList<>();
    for (Map.Entry<String, Boolean> test : parallelismByName.entrySet()) {
      TaskPlan.Builder task =
          plan.createTask("/" + test.getKey(), formatCommand(test.getKey()))
              .addDependencies(barrier);
      if (test.getValue()) {
        parallelTasks.add(plan.addTask(task));
      } else {
        barrier = plan.addTask(task.addAllDependencies(parallelTasks));
        parallelTasks.clear();
      }
    }
    return plan.getPlan();
  }

  /** The colon selects the tests of that name in every subproject. */
  private String formatCommand(String name) {
    String literal = expandsWildcards ? name.replaceAll("[\\[*?]", "[$0]") : name;
    return command + " " + NinjaPaths.quoteForShell(":" + literal);
  }

  /** Leaves out the tests that Meson does not list, because the default setup excludes them. */
  private List<JsonNode> listEnabledTests() throws IOException, InterruptedException {
    Process meson =
        new ProcessBuilder("/bin/sh", "-c", command + " --list")
            .directory(graph.getBuildDirectory().toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    meson.getOutputStream().close();
    String listing = new String(meson.getInputStream().readAllBytes(), UTF_8);
    if (meson.waitFor() != 0) {
      throw new IOException("cannot list the tests: meson exited with code " + meson.exitValue());
    }
    // A line ends with the name, after a project or a suite in a form that depends on the version.
    Set<String> suffixes = new HashSet<>();
    for (String line : listing.lines().toList()) {
      suffixes.add(line);
      NAME_SEPARATOR
          .matcher(line)
          .results()
          .forEach(found -> suffixes.add(line.substring(found.end())));
    }
    List<JsonNode> tests = readInfo(LIST_FILE).valueStream().toList();
    List<JsonNode> listed =
        tests.stream().filter(test -> suffixes.contains(test.path("name").asText())).toList();
    // If a line is not understood, no test is known to be excluded.
    return listed.size() >= listing.lines().count() ? listed : tests;
  }

  private JsonNode readInfo(String path) throws IOException {
    return Json.getMapper().readTree(graph.getBuildDirectory().resolve(path).toFile());
  }

  private static Pattern compilePattern(String regex) {
    try {
      return Pattern.compile(regex);
    } catch (PatternSyntaxException e) {
      throw new InvalidWorkflowException("--test-regex is invalid: " + e.getDescription());
    }
  }
}
