package dev.freezeframe.ninja.suite;

import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.PlanBuilder;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.util.List;

/** The tests of a CMake project. */
public final class CTestSuite implements TestSuite {
  private final BuildGraph graph;
  private final BuildOptions options;
  private final CTestCommand command;
  private final CTestListing listing;

  public CTestSuite(BuildGraph graph, BuildOptions options)
      throws IOException, InterruptedException {
    this.graph = graph;
    this.options = options;
    this.command = CTestCommand.findCommand(graph, options.testPattern().orElseThrow());
    this.listing = CTestListing.listTests(graph, command);
  }

  @Override
  public List<String> listTargets() {
    return listing.listTargets(graph);
  }

  @Override
  public WorkflowPlan.Builder buildPlan(PlanBuilder builder) {
    TestPlan plan = new TestPlan(builder, options, "ctest");
    if (listing.hasCustomCommands()) {
      // Those commands must execute once, around all tests.
      String suffix = listing.mayChange() ? " group/all" : "/" + listing.tests().getFirst().name();
      plan.addTask(
          plan.createTask(suffix, command.formatRun()).addDependencies(plan.getTargetsTask()));
      return plan.getPlan();
    }
    CTestCommand testCommand = CTestSettings.addSearch(plan, command, graph.getBuildDirectory());
    if (listing.mayChange()) {
      CTestDiscovery.addTasks(plan, command, testCommand);
    } else {
      CTestTasks.addTasks(plan, testCommand, listing);
    }
    return plan.getPlan();
  }
}
