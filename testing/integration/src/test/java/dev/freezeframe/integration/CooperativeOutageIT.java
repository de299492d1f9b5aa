package dev.freezeframe.integration;

import static org.awaitility.Awaitility.await;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cooperative task that a lapsed lease has disturbed does not hang its run. */
class CooperativeOutageIT {
  private static final Duration OUTAGE = Duration.ofSeconds(24);

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  @KnownIssue("cooperative-task-hangs-after-outage")
  void clientThatHasMissedItsDeadlineIsRerun() throws InterruptedException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(
            workflow,
            "client",
            """
            import time
            task = freezeframe.connect(safepoints="cooperative")
            deadline = time.monotonic() + 22
            append_line("ready", "")
            wait_for_gate("send")
            if time.monotonic() < deadline:
                task.send("server", b"request")
            task.receive()
            """)
        .sendsTo("server");
    probe
        .addPythonTask(
            workflow,
            "server",
            "task = freezeframe.connect()\ntask.receive()\ntask.send('client', b'reply')")
        .sendsTo("client");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    cluster.suspendNode("coordinator-1");
    Thread.sleep(OUTAGE);
    probe.openGate("send");
    cluster.resumeNode("coordinator-1");

    await().atMost(Duration.ofSeconds(30)).until(() -> run.getState().equals("succeeded"));
  }
}
