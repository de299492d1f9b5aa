package dev.freezeframe.ninja.suite;

import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.TaskPlan;

/**
 * The tasks that run the tests if those are known only after the build, as with {@code
 * gtest_discover_tests}. One task has CTest list them, and two expansions add a task for each line.
 */
final class CTestDiscovery {
  private static final String LIST_DIRECTORY = "Testing/Discovered";
  private static final String SCRIPT_FILE = LIST_DIRECTORY + "/list.awk";
  private static final String NAME_VARIABLE = "CTEST_TEST_NAME";

  /** A shell word with the numbers of the independent tests named {@link #NAME_VARIABLE}. */
  private static final String INDEPENDENT_NUMBERS =
      "\"$(LC_ALL=C awk '$0 == $1 \" \" ENVIRON[\"%s\"] { print $1 }' %s/independent-numbers)\""
          .formatted(NAME_VARIABLE, LIST_DIRECTORY);

  private CTestDiscovery() {}

  static void addTasks(TestPlan plan, CTestCommand command) {
    String listCommand =
        "%1$s >%2$s/listing && LC_ALL=C awk -v directory=%2$s -f %3$s %2$s/listing && rm %2$s/listing"
            .formatted(command.formatListing(), LIST_DIRECTORY, SCRIPT_FILE);
    int listTask =
        plan.addTask(
            plan.createTask(" discovery", listCommand)
                .setEdge(
                    EdgePlan.newBuilder()
                        .setResponseFile(SCRIPT_FILE)
                        .setResponseFileContent(CTestListing.readScript("list-tests.awk")))
                .addDependencies(plan.getTargetsTask()));
    TaskPlan.Builder independentTest =
        plan.createSequentialTask(
            "/", formatCommand("independent", command.formatRunByNumbers(INDEPENDENT_NUMBERS)));
    TaskPlan.Builder constrainedTests =
        plan.createSequentialTask(
            " group/",
            formatCommand(
                "constrained",
                command.formatRunByNumbers(LIST_DIRECTORY + "/constrained-numbers")));
    plan.addTask(createExpansion(plan, "independent", independentTest).addDependencies(listTask));
    plan.addTask(createExpansion(plan, "constrained", constrainedTests).addDependencies(listTask));
  }

  /**
   * The graph is append-only, so a task remains if a restart removes its name from the list. It
   * then runs no test. An unreadable list, for which {@code grep} exits with 2, is a failure.
   */
  private static String formatCommand(String listName, String testCommand) {
    return """
        LC_ALL=C grep -qxFe "$%1$s" %2$s/%3$s
        case $? in
          0) %4$s ;;
          1) printf 'Skipped: %%s is no longer listed in %2$s/%3$s\\n' "$%1$s" ;;
          *) exit 2 ;;
        esac
        """
        .formatted(NAME_VARIABLE, LIST_DIRECTORY, listName, testCommand);
  }

  private static TaskPlan.Builder createExpansion(
      TestPlan plan, String listName, TaskPlan.Builder template) {
    TaskPlan.Builder task = plan.createPhonyTask(" discovery of " + listName + " tests");
    task.getEdgeBuilder()
        .getExpansionBuilder()
        .setListFile(LIST_DIRECTORY + "/" + listName)
        .setTemplate(template)
        .setVariable(NAME_VARIABLE);
    return task;
  }
}
