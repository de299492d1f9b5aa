package dev.freezeframe.ninja.suite;

import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.Collection;
import java.util.List;

/**
 * The tasks that run the tests which are known only after the build, such as those of {@code
 * gtest_discover_tests}. One task lists them, and two expansions add a task for each line.
 */
final class CTestDiscovery {
  private static final String LIST_DIRECTORY = "Testing/Discovered";
  private static final String SCRIPT_FILE = LIST_DIRECTORY + "/list.cmake";
  private static final String NAME_VARIABLE = "CTEST_TEST_NAME";
  private static final String COMMAND = "ctest --output-on-failure --no-tests=error --tests-regex ";

  /** A shell word with the pattern of the test in {@link #NAME_VARIABLE}. */
  private static final String NAME_PATTERN =
      "\"^$(printf %s \"$" + NAME_VARIABLE + "\" | sed 's/[][\\\\^$.|?*+()]/\\\\&/g')\\$\"";

  private CTestDiscovery() {}

  /**
   * @param plannedTests the tests that have a task already, and may have a constraint
   * @param targets the tasks that together follow the whole build
   */
  static void addTasks(
      WorkflowPlan.Builder plan,
      BuildOptions options,
      List<String> plannedTests,
      Collection<Integer> targets) {
    int listTask = plan.getTasksCount();
    plan.addTasks(
        options
            .createTask("ctest discovery", "cmake -P " + SCRIPT_FILE)
            .setEdge(
                EdgePlan.newBuilder()
                    .setResponseFile(SCRIPT_FILE)
                    .setResponseFileContent(
                        formatScript(options.testPattern().orElseThrow(), plannedTests)))
            .addAllDependencies(targets));
    TaskPlan.Builder constrainedTests =
        options.createTask(
            "ctest group/",
            formatCommand("constrained", "\"$(cat " + LIST_DIRECTORY + "/constrained-pattern)\""));
    CTestTasks.makeSerial(constrainedTests, plan);
    plan.addTasks(
            createExpansion(
                    options,
                    "independent",
                    options.createTask("ctest/", formatCommand("independent", NAME_PATTERN)))
                .addDependencies(listTask))
        .addTasks(
            createExpansion(options, "constrained", constrainedTests).addDependencies(listTask));
  }

  /**
   * The graph is append-only, so a task remains if a restart removes its name from the list. It
   * then runs no test. An unreadable list, for which {@code grep} exits with 2, is a failure.
   */
  private static String formatCommand(String listName, String pattern) {
    return """
        grep -qxFe "$%1$s" %2$s/%3$s
        case $? in
          0) %4$s ;;
          1) printf 'Skipped: %%s is no longer listed in %2$s/%3$s\\n' "$%1$s" ;;
          *) exit 2 ;;
        esac
        """
        .formatted(NAME_VARIABLE, LIST_DIRECTORY, listName, COMMAND + pattern);
  }

  private static TaskPlan.Builder createExpansion(
      BuildOptions options, String listName, TaskPlan.Builder template) {
    TaskPlan.Builder task = options.createPhonyTask("ctest discovery of " + listName + " tests");
    task.getEdgeBuilder()
        .getExpansionBuilder()
        .setListFile(LIST_DIRECTORY + "/" + listName)
        .setTemplate(template)
        .setVariable(NAME_VARIABLE);
    return task;
  }

  private static String formatScript(String pattern, List<String> plannedTests) {
    StringBuilder script = new StringBuilder(CTestListing.readScript("visit-tests.cmake"));
    script.append("set(pattern %s)\n".formatted(quoteArgument(pattern)));
    script.append("set(list_directory %s)\n".formatted(LIST_DIRECTORY));
    for (String test : plannedTests) {
      script.append(
          "set_property(GLOBAL PROPERTY %s TRUE)\n".formatted(quoteArgument("omitted " + test)));
    }
    return script.append(CTestListing.readScript("list-new-tests.cmake")).toString();
  }

  private static String quoteArgument(String text) {
    return "\"" + text.replaceAll("[\\\\\"$]", "\\\\$0") + "\"";
  }
}
