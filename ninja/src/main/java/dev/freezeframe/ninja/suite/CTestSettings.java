package dev.freezeframe.ninja.suite;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * If a build directory has {@code CTestCustom.ctest} and no {@code CTestCustom.cmake}, CTest
 * searches the whole tree for further such files. Each test's task would thus list every directory,
 * and run again after any earlier test that has created a file. So one task searches for all tests.
 */
final class CTestSettings {
  private static final String INCLUDES_FILE = "Testing/custom-files.cmake";

  /** Like CTest, it follows links and skips what it cannot read. */
  private static final String SEARCH_COMMAND =
      """
      mkdir -p Testing && {
        find -L "$PWD" -name CTestCustom.ctest ! -type d \
      -exec printf 'include([==[%%s]==])\\n' {} + 2>/dev/null
        true
      } >%s
      """
          .formatted(INCLUDES_FILE);

  /** The build may have created that file. Ours is deleted again, so it is no output. */
  private static final String TEST_PREFIX =
      """
      if [ ! -e CTestCustom.cmake ]; then
        trap 'rm -f CTestCustom.cmake' EXIT
        echo 'include(%s)' >CTestCustom.cmake
      fi
      """
          .formatted(INCLUDES_FILE);

  private CTestSettings() {}

  /**
   * Adds the search to {@code plan} if CTest would make it.
   *
   * @return the variant of {@code command} that uses the result
   */
  static CTestCommand addSearch(TestPlan plan, CTestCommand command, Path buildDirectory) {
    if (!Files.exists(buildDirectory.resolve("CTestCustom.ctest"))
        || Files.exists(buildDirectory.resolve("CTestCustom.cmake"))) {
      return command;
    }
    plan.addPreparation(plan.createTask(" settings", SEARCH_COMMAND));
    return new CTestCommand(TEST_PREFIX + command.text(), command.pattern());
  }
}
