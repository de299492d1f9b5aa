package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A sender exits while the coordinator stalls for less than a lease. */
class OverdueCommitIT {
  private static final Duration STALL = Duration.ofSeconds(6);

  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void receiverWithoutATimeoutRunsOnce() throws InterruptedException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            freezeframe.connect().send("receiver", b"row")
            wait_for_gate("end")
            """)
        .sendsTo("receiver");
    probe.addPythonTask(
        workflow,
        "receiver",
        """
        task, start_time = freezeframe.connect(), time.time()
        task.receive()
        append_line("received", "row")
        task.receive()
        """);
    TestRun run = workflow.submit();
    probe.waitForLines("received", 1);

    cluster.suspendNode("coordinator-1");
    probe.openGate("end");
    Thread.sleep(STALL);
    cluster.resumeNode("coordinator-1");

    run.waitUntilSucceeded();
    assertThat(probe.readLines("received")).hasSize(1);
  }
}
