package dev.freezeframe.ninja.suite;

import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.TaskPlan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Adds one task for each of the {@link CTestGroups}, if the tests are known before the build. The
 * task runs {@code ctest} itself, so the properties and fixtures of its tests apply.
 */
final class CTestTasks {
  /** CTest cannot compile a much longer one. */
  private static final int MAX_PATTERN_LENGTH = 8192;

  private final TestPlan plan;
  private final CTestCommand command;

  /** For a group of disabled tests, which has no task, the tasks that it would follow. */
  private final Map<String, Set<Integer>> tasksByTest = new HashMap<>();

  private CTestTasks(TestPlan plan, CTestCommand command) {
    this.plan = plan;
    this.command = command;
  }

  static void addTasks(TestPlan plan, CTestCommand command, CTestListing listing) {
    CTestGroups.groupTests(listing).forEach(new CTestTasks(plan, command)::addGroup);
  }

  /** The groups on which {@code group} depends must have been added. */
  private void addGroup(List<CTestCase> group) {
    Set<Integer> dependencies = new TreeSet<>(List.of(plan.getTargetsTask()));
    for (CTestCase test : group) {
      for (String earlierTest : test.listValues("DEPENDS")) {
        dependencies.addAll(tasksByTest.getOrDefault(earlierTest, Set.of()));
      }
    }
    if (group.stream().noneMatch(CTestCase::isEnabled)) {
      group.forEach(test -> tasksByTest.put(test.name(), dependencies));
      return;
    }
    TaskPlan.Builder task = createTask(group).addAllDependencies(dependencies);
    if (group.size() == 1) {
      group
          .getFirst()
          .listValues("TIMEOUT")
          .forEach(seconds -> TestPlan.setTestTimeout(task, Double.parseDouble(seconds)));
    }
    if (group.stream().filter(CTestCase::isEnabled).anyMatch(CTestTasks::isSerial)) {
      plan.makeSerial(task);
    }
    int index = plan.addTask(task);
    group.forEach(test -> tasksByTest.put(test.name(), Set.of(index)));
  }

  private TaskPlan.Builder createTask(List<CTestCase> group) {
    List<CTestCase> enabledTests = group.stream().filter(CTestCase::isEnabled).toList();
    CTestCase first =
        enabledTests.stream()
            .filter(test -> test.listManagedFixtures().isEmpty())
            .min(Comparator.comparingInt(CTestCase::number))
            .orElse(enabledTests.getFirst());
    String pattern =
        group.stream()
            .map(test -> "^" + test.name().replaceAll("[\\\\^$.|?*+()\\[\\]]", "\\\\$0") + "$")
            .collect(Collectors.joining("|"));
    String numbers =
        group.stream()
            .map(test -> "," + test.number())
            .collect(Collectors.joining("", "0,0,0", "\n"));
    if (pattern.length() <= MAX_PATTERN_LENGTH) {
      return plan.createSequentialTask("/" + first.name(), command.formatRunByPattern(pattern));
    }
    String numbersFile = "Testing/numbers-" + first.number();
    return plan.createSequentialTask("/" + first.name(), command.formatRunByNumbers(numbersFile))
        .mergeEdge(
            EdgePlan.newBuilder()
                .setResponseFile(numbersFile)
                .setResponseFileContent(numbers)
                .build());
  }

  private static boolean isSerial(CTestCase test) {
    return test.listValues("RUN_SERIAL").contains("true")
        || !test.listValues("RESOURCE_LOCK").isEmpty();
  }
}
