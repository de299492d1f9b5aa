package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The variables of a run, each within its task's limit, do not stop the coordinator. */
class VariableMemoryIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 1)
          .withEnvironment("FREEZEFRAME_JAVA_OPTIONS", "-Xms256m -Xmx256m");

  @Test
  @KnownIssue("variables-exhaust-coordinator-heap")
  void coordinatorSurvivesARunWhoseVariablesExceedItsHeap() {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < 80; index++) {
      workflow.addTask(
          "task" + index,
          "python3 -c 'import freezeframe; freezeframe.connect().set_state(\"table\", \"x\" * 4000000)'");
    }
    ProcessHandle coordinator = cluster.getProcess("coordinator-1");

    workflow.submit().runCommand("wait", "--timeout", "60s");

    assertThat(coordinator.isAlive()).as("the coordinator is alive").isTrue();
  }
}
