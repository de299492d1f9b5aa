package dev.freezeframe.ninja.suite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides tests into the groups that must run in one task. A fixture is set up once, and may be a
 * process or a file outside the build directory, so all tests that use it need the same sandbox. A
 * task has one position in the order of a serial ctest, so it also gets the tests between its own.
 */
final class CTestGroups {
  private final List<CTestCase> tests;

  /** A disjoint-set forest over the indexes of {@link #tests}. */
  private final int[] parents;

  private CTestGroups(List<CTestCase> tests) {
    this.tests = tests;
    this.parents = IntStream.range(0, tests.size()).toArray();
  }

  /** Returns the groups of the listing's selected tests, in the order of a serial ctest. */
  static Collection<List<CTestCase>> groupTests(CTestListing listing) {
    List<CTestCase> tests = sortTests(listing.testsWithFixtures());
    CTestGroups groups = new CTestGroups(tests);
    // CTest selects tests by name, and several directories may define the same name.
    groups.indexTests(test -> List.of(test.name())).values().forEach(groups::mergeGroups);
    groups.mergeDependents(groups.mergeFixtureUsers());
    groups.mergeEnclosedTests();
    // The tests that CTest adds for fixtures have other numbers, and CTest adds them in the task.
    Map<String, List<CTestCase>> selectedByName =
        listing.tests().stream()
            .collect(Collectors.groupingBy(CTestCase::name, HashMap::new, Collectors.toList()));
    Map<Integer, List<CTestCase>> testsByRoot = new LinkedHashMap<>();
    for (int index = 0; index < tests.size(); index++) {
      List<CTestCase> selected = selectedByName.remove(tests.get(index).name());
      if (selected != null) {
        testsByRoot
            .computeIfAbsent(groups.findRoot(index), _ -> new ArrayList<>())
            .addAll(selected);
      }
    }
    return testsByRoot.values();
  }

  /** A serial ctest runs tests by descending cost, each after those on which it depends. */
  private static List<CTestCase> sortTests(List<CTestCase> tests) {
    Map<String, List<CTestCase>> testsByName =
        tests.stream().collect(Collectors.groupingBy(CTestCase::name));
    Set<Integer> visitedNumbers = new HashSet<>();
    List<CTestCase> sorted = new ArrayList<>();
    tests.stream()
        .sorted(Comparator.comparingDouble(CTestCase::getCost).reversed())
        .forEach(test -> appendTest(test, testsByName, visitedNumbers, sorted));
    return sorted;
  }

  private static void appendTest(
      CTestCase test,
      Map<String, List<CTestCase>> testsByName,
      Set<Integer> visitedNumbers,
      List<CTestCase> sorted) {
    if (visitedNumbers.add(test.number())) {
      List<CTestCase> dependencies =
          test.listValues("DEPENDS").stream()
              .flatMap(name -> testsByName.getOrDefault(name, List.of()).stream().limit(1))
              .sorted(Comparator.comparingInt(CTestCase::number))
              .toList();
      for (CTestCase dependency : dependencies) {
        appendTest(dependency, testsByName, visitedNumbers, sorted);
      }
      sorted.add(test);
    }
  }

  /** Makes every group a contiguous range of {@link #tests}. */
  private void mergeEnclosedTests() {
    int[] roots = IntStream.range(0, tests.size()).map(this::findRoot).toArray();
    int[] lastIndexByRoot = new int[roots.length];
    for (int index = 0; index < roots.length; index++) {
      lastIndexByRoot[roots[index]] = index;
    }
    int endIndex = -1;
    for (int index = 0; index < roots.length; index++) {
      if (index <= endIndex) {
        mergeGroups(List.of(index - 1, index));
      }
      endIndex = Math.max(endIndex, lastIndexByRoot[roots[index]]);
    }
  }

  /** Returns the tests that require a fixture, or manage one that is required. */
  private Set<Integer> mergeFixtureUsers() {
    Map<String, List<Integer>> managersByFixture = indexTests(CTestCase::listManagedFixtures);
    Set<Integer> allUsers = new HashSet<>();
    indexTests(test -> test.listValues("FIXTURES_REQUIRED"))
        .forEach(
            (fixture, users) -> {
              users.addAll(managersByFixture.getOrDefault(fixture, List.of()));
              mergeGroups(users);
              allUsers.addAll(users);
            });
    // CTest orders the cleanup of a fixture after its setup, even if no test requires it.
    for (List<Integer> managers : managersByFixture.values()) {
      if (managers.size() > 1) {
        mergeGroups(managers);
        allUsers.addAll(managers);
      }
    }
    return allUsers;
  }

  /** A test that depends on the user of a fixture may use that fixture too. */
  private void mergeDependents(Set<Integer> members) {
    Map<String, List<Integer>> dependentsByName = indexTests(test -> test.listValues("DEPENDS"));
    Queue<Integer> pending = new ArrayDeque<>(members);
    while (!pending.isEmpty()) {
      int member = pending.remove();
      for (int dependent : dependentsByName.getOrDefault(tests.get(member).name(), List.of())) {
        mergeGroups(List.of(member, dependent));
        if (members.add(dependent)) {
          pending.add(dependent);
        }
      }
    }
  }

  private Map<String, List<Integer>> indexTests(Function<CTestCase, List<String>> listKeys) {
    Map<String, List<Integer>> indexesByKey = new HashMap<>();
    for (int index = 0; index < tests.size(); index++) {
      for (String key : listKeys.apply(tests.get(index))) {
        indexesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(index);
      }
    }
    return indexesByKey;
  }

  private void mergeGroups(List<Integer> indexes) {
    int root = findRoot(indexes.getFirst());
    for (int index : indexes) {
      parents[findRoot(index)] = root;
    }
  }

  private int findRoot(int index) {
    int root = index;
    while (parents[root] != root) {
      parents[root] = parents[parents[root]];
      root = parents[root];
    }
    return root;
  }
}
