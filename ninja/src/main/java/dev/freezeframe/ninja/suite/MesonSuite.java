package dev.freezeframe.ninja.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private final BuildGraph graph;
  private final BuildOptions options;
  private final String command;
  private final Map<String, Double> timeoutSecondsByName = new HashMap<>();

  /** From version 1.2 on, Meson also runs the named tests in its own order. */
  private final boolean expandsWildcards;

  /** In the order in which Meson starts them. */
  private final List<TestGroup> groups;

  /** The tests of one task. Without {@code names}, it runs all tests. */
  private record TestGroup(String taskSuffix, List<String> names, boolean isParallel) {}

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
    List<JsonNode> enabledTests = listEnabledTests();
    List<JsonNode> tests =
        enabledTests.stream().filter(test -> pattern.matcher(getName(test)).find()).toList();
    if (tests.isEmpty()) {
      throw new InvalidWorkflowException(
          "no Meson test in %s matches \"%s\"".formatted(graph.getBuildDirectory(), pattern));
    }
    tests.forEach(
        test ->
            timeoutSecondsByName.merge(getName(test), test.path("timeout").asDouble(), Math::max));
    List<TestGroup> namedGroups = groupTests(tests);
    Optional<TestGroup> interleaved =
        namedGroups.stream().filter(group -> group.names().size() > 1).findFirst();
    if (expandsWildcards || interleaved.isEmpty()) {
      this.groups = namedGroups;
    } else if (tests.size() == enabledTests.size()) {
      this.groups = List.of(new TestGroup(" group/" + getName(tests.getFirst()), List.of(), false));
    } else {
      throw new InvalidWorkflowException(
          "--test-regex needs Meson 1.2 to keep the order of the tests %s, whose names repeat around a serial test; use --test"
              .formatted(interleaved.get().names()));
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
    for (TestGroup group : groups) {
      TaskPlan.Builder task =
          plan.createTask(group.taskSuffix(), formatCommand(group.names()))
              .addDependencies(barrier);
      if (group.names().size() == 1) {
        TestPlan.setTestTimeout(
            task, timeoutSecondsByName.getOrDefault(group.names().getFirst(), 0.0));
      }
      if (group.isParallel()) {
        parallelTasks.add(plan.addTask(task));
      } else {
        barrier = plan.addTask(task.addAllDependencies(parallelTasks));
        parallelTasks.clear();
      }
    }
    return plan.getPlan();
  }

  /**
   * Meson selects tests by name, so a task has all tests of a name. If one of those from the first
   * to the last is serial, it has all of them.
   */
  private static List<TestGroup> groupTests(List<JsonNode> tests) {
    Map<String, Integer> lastIndexesByName = new HashMap<>();
    for (int index = 0; index < tests.size(); index++) {
      lastIndexesByName.put(getName(tests.get(index)), index);
    }
    List<TestGroup> groups = new ArrayList<>();
    int start = 0;
    int end = 0;
    for (int index = 0; index < tests.size(); index++) {
      end = Math.max(end, lastIndexesByName.getOrDefault(getName(tests.get(index)), index));
      if (index == end) {
        List<JsonNode> range = tests.subList(start, end + 1);
        List<String> names = range.stream().map(MesonSuite::getName).distinct().toList();
        if (range.stream().allMatch(test -> test.path("is_parallel").asBoolean())) {
          names.forEach(name -> groups.add(new TestGroup("/" + name, List.of(name), true)));
        } else {
          String prefix = names.size() == 1 ? "/" : " group/";
          groups.add(new TestGroup(prefix + names.getFirst(), names, false));
        }
        start = end + 1;
      }
    }
    return groups;
  }

  private static String getName(JsonNode test) {
    return test.path("name").asText();
  }

  /** The colon selects the tests of a name in every subproject. */
  private String formatCommand(List<String> names) {
    return names.stream()
        .map(name -> expandsWildcards ? name.replaceAll("[\\[*?]", "[$0]") : name)
        .map(literal -> " " + NinjaPaths.quoteForShell(":" + literal))
        .collect(joining("", command, ""));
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
    Set<String> lines = listing.lines().collect(toSet());
    List<JsonNode> tests = readInfo(LIST_FILE).valueStream().toList();
    List<JsonNode> listed =
        tests.stream().filter(test -> formatListLines(test).anyMatch(lines::contains)).toList();
    // If a line is not understood, no test is known to be excluded.
    return listed.size() >= listing.lines().count() ? listed : tests;
  }

  /** Returns the line of {@code meson test --list} in the form of each version of Meson. */
  private static Stream<String> formatListLines(JsonNode test) {
    List<String[]> suites =
        test.path("suite").valueStream().map(suite -> suite.asText().split(":", 2)).toList();
    String project = suites.isEmpty() ? "" : suites.getFirst()[0];
    String suiteNames =
        suites.stream()
            .filter(parts -> parts.length > 1)
            .map(parts -> parts[1])
            .collect(joining("+"));
    String name = getName(test);
    return suiteNames.isEmpty()
        ? Stream.of(name, project + " / " + name, project + ":" + name)
        : Stream.of(
            name,
            project + ":" + suiteNames + " / " + name,
            suiteNames + " - " + project + ":" + name);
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
