package dev.freezeframe.ninja.suite;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One test of CTest.
 *
 * @param number its position in the listing, from 1, which {@code ctest -I} takes
 * @param properties each value is a list, as in CMake
 * @param commands its command or, before its program is built, those of all tests with its name
 */
record CTestCase(
    String name, int number, Map<String, List<String>> properties, List<List<String>> commands) {
  List<String> listValues(String property) {
    return properties.getOrDefault(property, List.of());
  }

  double getCost() {
    return listValues("COST").stream().mapToDouble(Double::parseDouble).findFirst().orElse(0);
  }

  boolean isEnabled() {
    return !listValues("DISABLED").contains("true");
  }

  /** Returns the fixtures that this test sets up or cleans up. */
  List<String> listManagedFixtures() {
    return Stream.concat(
            listValues("FIXTURES_SETUP").stream(), listValues("FIXTURES_CLEANUP").stream())
        .toList();
  }
}
