package dev.freezeframe.ninja.suite;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One test of CTest.
 *
 * @param properties each value is a list, as in CMake
 * @param definition empty if the test's command could not be determined
 */
record CTestCase(
    String name, Map<String, List<String>> properties, Optional<Definition> definition) {
  /**
   * A call of {@code add_test} in {@code directory}, which is the default working directory.
   *
   * @param isIncluded the call is in a file that a {@code CTestTestfile.cmake} includes
   */
  record Definition(Path directory, List<String> command, boolean isIncluded) {}

  /** Returns whether the build may change or remove the test, by rewriting an included file. */
  boolean mayChange() {
    return definition.map(Definition::isIncluded).orElse(false);
  }

  List<String> listValues(String property) {
    return properties.getOrDefault(property, List.of());
  }

  /** Returns whether the test has an order, a lock or a fixture, as list-new-tests.cmake does. */
  boolean isConstrained() {
    return properties.keySet().stream()
        .anyMatch(name -> name.matches("DEPENDS|FIXTURES_[A-Z]+|RESOURCE_LOCK|RUN_SERIAL"));
  }

  /** Returns the fixtures that this test sets up or cleans up. */
  List<String> listManagedFixtures() {
    return Stream.concat(
            listValues("FIXTURES_SETUP").stream(), listValues("FIXTURES_CLEANUP").stream())
        .toList();
  }
}
