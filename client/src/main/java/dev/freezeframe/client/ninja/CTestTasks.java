package dev.freezeframe.client.ninja;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.workflow.InvalidWorkflowException;
import dev.freezeframe.workflow.ninja.NinjaPaths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds one task for each CTest test. The task runs {@code ctest} itself, so the test's properties
 * and fixtures apply. CTest does not record which files a test reads, so tests follow all targets.
 */
final class CTestTasks {
  private static final String SERIAL_POOL = "ctest serial";

  /** Stands for the tests that {@code gtest_discover_tests} finds once their program is built. */
  private static final String PLACEHOLDER_SUFFIX = "_NOT_BUILT";

  record TestCase(String name, Map<String, JsonNode> properties) {
    List<String> listValues(String property) {
      JsonNode values = properties.get(property);
      return values == null ? List.of() : values.valueStream().map(JsonNode::asText).toList();
    }
  }

  private final WorkflowPlan.Builder plan;
  private final BuildOptions options;
  private final Map<String, TestCase> pendingTests = new LinkedHashMap<>();
  private final Map<String, Integer> tasksByTest = new HashMap<>();
  private final int targetsTask;

  private CTestTasks(WorkflowPlan.Builder plan, BuildOptions options) {
    this.plan = plan;
    this.options = options;
    this.targetsTask = plan.getTasksCount();
    plan.addTasks(
        options
            .createPhonyTask("ctest targets")
            .addAllDependencies(IntStream.range(0, targetsTask).boxed().toList()));
  }

  static void addTests(WorkflowPlan.Builder plan, List<TestCase> tests, BuildOptions options) {
    Set<String> requiredFixtures =
        tests.stream()
            .flatMap(test -> test.listValues("FIXTURES_REQUIRED").stream())
            .collect(Collectors.toSet());
    CTestTasks tasks = new CTestTasks(plan, options);
    for (TestCase test : tests) {
      // CTest runs a fixture's setup and cleanup in the sandbox of each test that requires it.
      if (Stream.of("FIXTURES_SETUP", "FIXTURES_CLEANUP")
          .flatMap(property -> test.listValues(property).stream())
          .noneMatch(requiredFixtures::contains)) {
        tasks.pendingTests.put(test.name(), test);
      }
    }
    tests.forEach(test -> tasks.addTest(test.name()));
  }

  /** Adds a pending test after the tests on which it depends. */
  private void addTest(String name) {
    TestCase test = pendingTests.remove(name);
    if (test == null) {
      return;
    }
    if (name.endsWith(PLACEHOLDER_SUFFIX)) {
      throw new InvalidWorkflowException(
          "the tests of \""
              + name
              + "\" are discovered during the build; build once without --ctest first");
    }
    test.listValues("DEPENDS").forEach(this::addTest);
    String exactPattern = "^" + name.replaceAll("[\\\\^$.|?*+()\\[\\]]", "\\\\$0") + "$";
    TaskPlan.Builder task =
        options
            .createTask(
                "ctest/" + name,
                "ctest --output-on-failure --tests-regex " + NinjaPaths.quoteForShell(exactPattern))
            .addDependencies(targetsTask)
            .addAllDependencies(
                test.listValues("DEPENDS").stream()
                    .distinct()
                    .map(tasksByTest::get)
                    .filter(Objects::nonNull)
                    .toList());
    if (test.properties().containsKey("RUN_SERIAL")
        || test.properties().containsKey("RESOURCE_LOCK")) {
      task.getRequirementsBuilder().setPool(SERIAL_POOL);
      plan.getSettingsBuilder().putPoolDepths(SERIAL_POOL, 1);
    }
    tasksByTest.put(name, plan.getTasksCount());
    plan.addTasks(task);
  }

  static List<TestCase> listTests(Path buildDirectory, String pattern)
      throws IOException, InterruptedException {
    Process ctest =
        new ProcessBuilder("ctest", "--show-only=json-v1", "--tests-regex", pattern)
            .directory(buildDirectory.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    byte[] listing = ctest.getInputStream().readAllBytes();
    if (ctest.waitFor() != 0) {
      throw new IOException("cannot list the tests: ctest exited with code " + ctest.exitValue());
    }
    List<TestCase> tests = new ArrayList<>();
    for (JsonNode test : Json.getMapper().readTree(listing).path("tests")) {
      Map<String, JsonNode> properties = new HashMap<>();
      test.path("properties")
          .forEach(
              property -> properties.put(property.path("name").asText(), property.path("value")));
      tests.add(new TestCase(test.path("name").asText(), properties));
    }
    if (tests.isEmpty()) {
      throw new InvalidWorkflowException(
          "no CTest test in " + buildDirectory + " matches \"" + pattern + "\"");
    }
    return tests;
  }
}
