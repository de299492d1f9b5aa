package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The size of a task's result harms no other task. */
class LargeResultsIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 2);

  @Test
  @EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
  void taskWithOversizedOutputListFailsAlone() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("unrelated", probe.createCommand("wait_for_gate end"));
    TestRun unrelatedRun = workflow.submit();
    probe.waitForStart("unrelated");
    NinjaProject project = new NinjaProject(cluster);
    // Long link targets exceed the frame limit of 64 MiB with few files.
    project.writeFile(
        "links.py",
        "import os\nfor index in range(17000): os.symlink('x/' * 1999 + 'x', str(index))");
    project.writeManifest("build links: sh\n  c = python3 ../links.py\n");

    JsonNode failures = project.runNinja().expectExitCode(1).parseJson().path("failures");

    assertThat(formatRows(failures, "task", "attempt", "cause"))
        .containsExactly("links 1 bad_output");
    assertThat(failures.get(0).path("message").asText()).contains("17000 outputs", "32 MiB");
    probe.openGate("end");
    unrelatedRun.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("unrelated")).containsExactly(1);
  }

  @Test
  void resultsThatTogetherExceedOneFrameAreCommitted() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource(
        "publish.py",
        "import freezeframe\nfreezeframe.connect().set_state('text', 'x' * 1_040_000)");
    // At least one of the two workers gets more than 64 MiB of variables.
    int taskCount = 132;
    for (int index = 0; index < taskCount; index++) {
      workflow
          .addTask(
              "task-" + index,
              probe.createCommand(
                  "python3 publish.py; echo >> $PROBE/published; wait_for_gate end; echo >> $PROBE/exited"))
          .inputs("publish.py")
          .cpus(0.01);
    }
    TestRun run = workflow.submit();
    probe.waitForLines("published", taskCount);

    // A worker sends all results that it has accumulated in the first report of the next session.
    cluster.killNode("coordinator-1");
    probe.openGate("end");
    probe.waitForLines("exited", taskCount);
    cluster.start();

    run.waitUntilSucceeded();
    assertThat(formatRows(run.readResource("tasks").path("tasks"), "attempt")).containsOnly("1");
  }
}
