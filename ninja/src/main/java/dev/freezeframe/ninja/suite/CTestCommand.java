package dev.freezeframe.ninja.suite;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.NinjaPaths;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How the build's own target "test" runs CTest, with its configuration and with {@code
 * CMAKE_CTEST_ARGUMENTS}.
 *
 * @param text a shell command for the build directory
 * @param pattern the regular expression that selects the tests
 */
record CTestCommand(String text, String pattern) {
  /** A launcher can precede CTest, and can be CTest itself. Group 2 has CTest's own arguments. */
  private static final Pattern TARGET_COMMAND =
      Pattern.compile("cd .*? && ((?:.* )?(?:\"[^\"]*/ctest\\d?\"|\\S*/ctest\\d?)((?: .*)?))");

  private static final Pattern CONFIGURATION = Pattern.compile(" -C (\\S+)$");

  /**
   * With these, the numbers in a listing would select other tests, or each task would replace the
   * report of the others.
   */
  private static final Pattern UNSUPPORTED_OPTION =
      Pattern.compile(
          " (-I|-U|--tests-information|--union|--rerun-failed|--\\w+-from-file|--output-junit|--output-log|-O"
              + "|-T|--test-action|--dashboard|-D(?= ?\\w+( |$)))");

  static CTestCommand findCommand(BuildGraph graph, String pattern) {
    Optional<BuildEdge> edge = graph.findProducer("test");
    Set<Integer> visited = new HashSet<>();
    while (edge.isPresent()
        && edge.get().isPhony()
        && edge.get().inputs().size() == 1
        && visited.add(edge.get().index())) {
      edge = graph.findProducer(edge.get().inputs().getFirst());
    }
    Optional<Matcher> command =
        edge.filter(found -> !found.isPhony())
            .map(found -> TARGET_COMMAND.matcher(found.statement().getCommand()))
            .filter(Matcher::matches);
    if (command.isEmpty() && graph.findProducer("test:all").isPresent()) {
      throw new InvalidWorkflowException(
          "--test needs a manifest with one default configuration, such as -f build-Debug.ninja");
    }
    Matcher option = UNSUPPORTED_OPTION.matcher(command.map(found -> found.group(2)).orElse(""));
    if (option.find()) {
      throw new InvalidWorkflowException(
          "--test does not support "
              + option.group(1)
              + " in CMAKE_CTEST_ARGUMENTS; the target \"test\" runs all tests in one task, and --junit-xml writes a report");
    }
    return new CTestCommand(command.map(found -> found.group(1)).orElse("ctest"), pattern);
  }

  /** Returns the empty string unless the build has several configurations. */
  String getConfiguration() {
    Matcher option = CONFIGURATION.matcher(text);
    return option.find() ? option.group(1) : "";
  }

  /** Lists the selected tests, without those that CTest adds for their fixtures. */
  String formatListing() {
    return formatListingWithFixtures() + " --fixture-exclude-any '.*'";
  }

  String formatListingWithFixtures() {
    return formatSelection() + " --show-only=json-v1";
  }

  String formatRun() {
    return formatSelection() + " --output-on-failure --no-tests=error";
  }

  /** {@code numbers} is a shell word with "0,0,0,N..." for positions in that listing, or a file. */
  String formatRunByNumbers(String numbers) {
    return formatRun() + " -I " + numbers;
  }

  String formatRunByPattern(String namePattern) {
    return text
        + " --output-on-failure --no-tests=error --tests-regex "
        + NinjaPaths.quoteForShell(namePattern);
  }

  /** A pattern would replace one in {@code text}. */
  private String formatSelection() {
    return pattern.equals(".")
        ? text
        : text + " --tests-regex " + NinjaPaths.quoteForShell(pattern);
  }
}
