package dev.freezeframe.ninja.suite;

import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.PlanBuilder;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The tests of a CMake project. */
public final class CTestSuite implements TestSuite {
  private final BuildGraph graph;
  private final BuildOptions options;
  private final CTestListing listing;
  private final CTestInputs inputs;

  public CTestSuite(BuildGraph graph, BuildOptions options)
      throws IOException, InterruptedException {
    this.graph = graph;
    this.options = options;
    this.listing =
        CTestListing.listTests(graph.getBuildDirectory(), options.testPattern().orElseThrow());
    this.inputs = new CTestInputs(graph);
  }

  @Override
  public List<String> listTargets() {
    return Stream.concat(
            listing.tests().stream().flatMap(test -> inputs.findExecutable(test).stream()),
            listing.unbuiltTargets().stream().filter(name -> graph.findProducer(name).isPresent()))
        .toList();
  }

  @Override
  public WorkflowPlan.Builder buildPlan(PlanBuilder builder) {
    return CTestTasks.buildPlan(listing, inputs, builder, options);
  }
}
