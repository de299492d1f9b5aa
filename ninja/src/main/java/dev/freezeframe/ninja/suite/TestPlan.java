package dev.freezeframe.ninja.suite;

import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.plan.PlanBuilder;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.workflow.Quantities;
import java.util.Collection;
import java.util.stream.IntStream;

/** A plan to which the tasks of tests are added, after all of its targets. */
final class TestPlan {
  private static final String SERIAL_POOL = "ctest serial";

  private final WorkflowPlan.Builder plan;
  private final BuildOptions options;
  private final String prefix;
  private int targetsTask;

  /**
   * The names of the added tasks start with {@code program}, after underscores if an edge's does.
   */
  TestPlan(PlanBuilder builder, BuildOptions options, String program) {
    this.plan = builder.buildPlan();
    this.options = options;
    this.prefix = selectPrefix(plan, program);
    // A test can read any output, and does not declare which.
    this.targetsTask =
        addJoin(" targets", IntStream.range(0, plan.getTasksCount()).boxed().toList());
  }

  WorkflowPlan.Builder getPlan() {
    return plan;
  }

  /** Returns the task that follows every edge. */
  int getTargetsTask() {
    return targetsTask;
  }

  /** Makes {@code task} follow every edge, and take the role of {@link #getTargetsTask}. */
  void addPreparation(TaskPlan.Builder task) {
    targetsTask = addTask(task.addDependencies(targetsTask));
  }

  /** {@code suffix} starts with a slash or a space. */
  TaskPlan.Builder createTask(String suffix, String command) {
    return options.createTask(prefix + suffix, command);
  }

  /** Returns a task that sees the files of the earlier such tasks, as if all ran in order. */
  TaskPlan.Builder createSequentialTask(String suffix, String command) {
    return createTask(suffix, command).setEdge(EdgePlan.newBuilder().setIsSequential(true));
  }

  TaskPlan.Builder createPhonyTask(String suffix) {
    return options.createPhonyTask(prefix + suffix);
  }

  /** Returns the index of the task. */
  int addTask(TaskPlan.Builder task) {
    return plan.addTasks(task).getTasksCount() - 1;
  }

  int addJoin(String suffix, Collection<Integer> dependencies) {
    return addTask(createPhonyTask(suffix).addAllDependencies(dependencies));
  }

  /**
   * Records after how many {@code seconds} the runner kills the only test of {@code task}, if ever.
   */
  static void setTestTimeout(TaskPlan.Builder task, double seconds) {
    if (seconds > 0 && seconds <= Quantities.MAX_DURATION.toSeconds()) {
      task.setTestTimeoutMs(Math.round(seconds * 1000));
    }
  }

  void makeSerial(TaskPlan.Builder task) {
    task.getRequirementsBuilder().setPool(SERIAL_POOL);
    plan.getSettingsBuilder().putPoolDepths(SERIAL_POOL, 1);
  }

  private static String selectPrefix(WorkflowPlan.Builder plan, String prefix) {
    return plan.getTasksList().stream()
            .map(TaskPlan::getName)
            .anyMatch(name -> name.startsWith(prefix + "/") || name.startsWith(prefix + " "))
        ? selectPrefix(plan, "_" + prefix)
        : prefix;
  }
}
