package dev.freezeframe.ninja.suite;

import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.NinjaPaths;
import dev.freezeframe.ninja.plan.PlanBuilder;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds one task for each of the {@link CTestGroups}, after the producers of its {@link
 * CTestInputs}. The task runs {@code ctest} itself, so the properties and fixtures of its tests
 * apply.
 */
final class CTestTasks {
  private static final String SERIAL_POOL = "ctest serial";

  private static final int MAX_SAFE_PATTERN_LENGTH = 8192;

  private final CTestInputs inputs;
  private final PlanBuilder builder;
  private final BuildOptions options;
  private final WorkflowPlan.Builder plan;
  private final int edgeTaskCount;
  private final Map<String, List<CTestCase>> pendingGroupsByTest = new HashMap<>();
  private final Map<String, Integer> tasksByTest = new HashMap<>();
  private final Map<String, Collection<Integer>> joinedTasksByName = new HashMap<>();

  private CTestTasks(
      List<CTestCase> tests, CTestInputs inputs, PlanBuilder builder, BuildOptions options) {
    this.inputs = inputs;
    this.builder = builder;
    this.options = options;
    this.plan =
        builder.buildPlan(
            tests.stream()
                .flatMap(test -> inputs.findNamedPaths(test).stream())
                .flatMap(Set::stream)
                .distinct()
                .flatMap(inputs::listOutputs)
                .toList());
    this.edgeTaskCount = plan.getTasksCount();
  }

  /** Returns the plan of {@code builder} with the tasks of the tests. */
  static WorkflowPlan.Builder buildPlan(
      CTestListing listing, CTestInputs inputs, PlanBuilder builder, BuildOptions options) {
    List<CTestCase> tests = listing.tests();
    CTestTasks tasks = new CTestTasks(tests, inputs, builder, options);
    for (List<CTestCase> group : CTestGroups.groupTests(tests)) {
      group.forEach(test -> tasks.pendingGroupsByTest.put(test.name(), group));
    }
    // The others are discovered after the build, unless one of these needs them.
    tests.stream()
        .filter(test -> !(listing.mayChange() && test.mayChange()))
        .forEach(test -> tasks.addGroupOf(test.name()));
    if (listing.mayChange()) {
      CTestDiscovery.addTasks(
          tasks.plan,
          options,
          tests.stream()
              .filter(test -> test.isConstrained() || test.mayChange())
              .map(CTestCase::name)
              .filter(tasks.tasksByTest::containsKey)
              .toList(),
          tasks.joinTargets());
    }
    return tasks.plan;
  }

  static void makeSerial(TaskPlan.Builder task, WorkflowPlan.Builder plan) {
    task.getRequirementsBuilder().setPool(SERIAL_POOL);
    plan.getSettingsBuilder().putPoolDepths(SERIAL_POOL, 1);
  }

  /** Adds a pending group after the groups on which it depends. */
  private void addGroupOf(String testName) {
    List<CTestCase> group = pendingGroupsByTest.get(testName);
    if (group == null) {
      return;
    }
    group.forEach(test -> pendingGroupsByTest.remove(test.name()));
    Set<Integer> dependencies = new TreeSet<>();
    for (CTestCase test : group) {
      dependencies.addAll(resolveInputs(test));
      for (String earlierTest : test.listValues("DEPENDS")) {
        addGroupOf(earlierTest);
        Optional.ofNullable(tasksByTest.get(earlierTest)).ifPresent(dependencies::add);
      }
    }
    TaskPlan.Builder task =
        options
            .createTask(formatTaskName(group), formatCommand(group))
            .addAllDependencies(dependencies);
    if (group.stream().anyMatch(CTestTasks::isSerial)) {
      makeSerial(task, plan);
    }
    group.forEach(test -> tasksByTest.put(test.name(), plan.getTasksCount()));
    plan.addTasks(task);
  }

  private Collection<Integer> resolveInputs(CTestCase test) {
    Optional<Set<String>> paths = inputs.findNamedPaths(test);
    if (paths.isEmpty() || test.mayChange()) {
      return joinTargets();
    }
    List<Integer> dependencies = new ArrayList<>();
    for (String path : paths.get()) {
      dependencies.addAll(
          joinTasks(
              "ctest targets in " + path,
              inputs
                  .listOutputs(path)
                  .flatMap(output -> builder.getDependencies(output).stream())));
    }
    return dependencies;
  }

  private Collection<Integer> joinTargets() {
    return joinTasks("ctest targets", IntStream.range(0, edgeTaskCount).boxed());
  }

  /**
   * Returns at most one task that follows {@code tasks}, so the plan does not repeat them for each
   * test.
   */
  private Collection<Integer> joinTasks(String name, Stream<Integer> tasks) {
    return joinedTasksByName.computeIfAbsent(
        name,
        _ -> {
          List<Integer> distinctTasks = tasks.distinct().sorted().toList();
          if (distinctTasks.size() <= 1) {
            return distinctTasks;
          }
          plan.addTasks(options.createPhonyTask(name).addAllDependencies(distinctTasks));
          return List.of(plan.getTasksCount() - 1);
        });
  }

  private static boolean isSerial(CTestCase test) {
    return test.listValues("RUN_SERIAL").contains("true")
        || !test.listValues("RESOURCE_LOCK").isEmpty();
  }

  private static String formatTaskName(List<CTestCase> group) {
    return "ctest/"
        + group.stream()
            .filter(test -> test.listManagedFixtures().isEmpty())
            .findFirst()
            .orElse(group.getFirst())
            .name();
  }

  private static String formatCommand(List<CTestCase> group) {
    String pattern =
        group.stream()
            .map(test -> "^" + test.name().replaceAll("[\\\\^$.|?*+()\\[\\]]", "\\\\$0") + "$")
            .collect(Collectors.joining("|"));
    // The build may remove a test, but a pattern that is too long for CTest matches nothing too.
    return "ctest --output-on-failure "
        + (pattern.length() > MAX_SAFE_PATTERN_LENGTH ? "--no-tests=error " : "")
        + "--tests-regex "
        + NinjaPaths.quoteForShell(pattern);
  }
}
