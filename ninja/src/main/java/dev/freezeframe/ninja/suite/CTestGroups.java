package dev.freezeframe.ninja.suite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Divides tests into the groups that must run in one task. A fixture is set up once, and may be a
 * process or a file outside the build directory, so all tests that use it need the same sandbox.
 */
final class CTestGroups {
  private final List<CTestCase> tests;

  /** A disjoint-set forest over the indexes of {@link #tests}. */
  private final int[] parents;

  private CTestGroups(List<CTestCase> tests) {
    this.tests = tests;
    this.parents = IntStream.range(0, tests.size()).toArray();
  }

  static Collection<List<CTestCase>> groupTests(List<CTestCase> tests) {
    CTestGroups groups = new CTestGroups(tests);
    // CTest selects tests by name, and several directories may define the same name.
    groups.indexTests(test -> List.of(test.name())).values().forEach(groups::mergeGroups);
    groups.mergeDependents(groups.mergeFixtureUsers());
    Map<Integer, List<CTestCase>> testsByRoot = new LinkedHashMap<>();
    for (int index = 0; index < tests.size(); index++) {
      testsByRoot
          .computeIfAbsent(groups.findRoot(index), _ -> new ArrayList<>())
          .add(tests.get(index));
    }
    return testsByRoot.values();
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

  /** Otherwise a test that is ordered between two tests of a group would form a cycle with it. */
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
