package dev.freezeframe.ninja.suite;

import dev.freezeframe.ninja.plan.PlanBuilder;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.List;

/** The tests that a run executes after its targets. */
public interface TestSuite {
  /** Returns what the tests need besides the requested targets. */
  List<String> listTargets();

  /** Returns the plan of {@code builder} with the tasks of the tests. */
  WorkflowPlan.Builder buildPlan(PlanBuilder builder);
}
