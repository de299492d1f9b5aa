package dev.freezeframe.ninja.suite;

import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.TaskPlan;

/**
 * The tasks that run the tests if those are known only after the build, as with {@code
 * gtest_discover_tests}. One task has CTest list them, and an expansion adds a task for each line.
 */
final class CTestDiscovery {
  private static final String LIST_DIRECTORY = "Testing/Discovered";
  private static final String SCRIPT_FILE = LIST_DIRECTORY + "/list.awk";
  private static final String TASKS_FILE = LIST_DIRECTORY + "/tasks";

  /** Holds a line of {@link #TASKS_FILE}, which is the end of the task's name. */
  private static final String SUFFIX_VARIABLE = "CTEST_TASK_SUFFIX";

  private CTestDiscovery() {}

  /** {@code command} lists the tests, and {@code testCommand} runs them. */
  static void addTasks(TestPlan plan, CTestCommand command, CTestCommand testCommand) {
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
    TaskPlan.Builder expansion = plan.createPhonyTask(" discovery of tests");
    expansion
        .getEdgeBuilder()
        .getExpansionBuilder()
        .setListFile(TASKS_FILE)
        .setTemplate(plan.createSequentialTask("", formatCommand(testCommand)))
        .setVariable(SUFFIX_VARIABLE);
    plan.addTask(expansion.addDependencies(listTask));
  }

  /**
   * The graph is append-only, so a task remains if a restart removes its name from the list. It
   * then runs no test. An unreadable list is a failure.
   */
  private static String formatCommand(CTestCommand command) {
    return """
        numbers=$(LC_ALL=C awk '$0 == $1 " " ENVIRON["%1$s"] { print $1 }' %2$s/numbers) || exit 2
        if [ -n "$numbers" ]; then
          %3$s
        else
          printf 'Skipped: %%s is no longer listed in %4$s\\n' "${%1$s#*/}"
        fi
        """
        .formatted(
            SUFFIX_VARIABLE,
            LIST_DIRECTORY,
            command.formatRunByNumbers("\"$numbers\""),
            TASKS_FILE);
  }
}
