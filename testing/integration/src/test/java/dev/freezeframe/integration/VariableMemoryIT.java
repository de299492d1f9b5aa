package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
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
  void coordinatorSurvivesARunWhoseVariablesExceedItsHeap() {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < 80; index++) {
      workflow.addTask(
          "task" + index,
          "python3 -c 'import freezeframe; freezeframe.connect().set_state(\"table\", \"x\" * 4000000)'");
    }
    ProcessHandle coordinator = cluster.getProcess("coordinator-1");

    TestRun run = workflow.submit();
    run.runCommand("wait", "--timeout", "10m").expectSuccess();

    assertThat(coordinator.isAlive()).as("the coordinator is alive").isTrue();
    assertThat(run.runJson("inspect", "task0").path("variables").path("table").asText().length())
        .isEqualTo(4_000_000);
  }
}
