package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Cooperative tasks during an outage of the coordinator or a stall of their worker. */
class CooperativeOutageIT {
  private static final Duration OUTAGE = Duration.ofSeconds(24);

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void outageMakesNoClientMissItsDeadline() throws InterruptedException {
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

  @Test
  void taskThatAStallHasDisturbedIsKilledOnlyAtItsNextSafepoint() throws InterruptedException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    probe.addPythonTask(
        workflow,
        "test",
        """
        task = freezeframe.connect(safepoints="cooperative")
        append_line("positions", f"{attempt} replied")
        wait_for_gate("stall")
        append_line("logging", ""); print("x" * 1_000_000)
        task.set_state("stalled", True)
        append_line("positions", f"{attempt} counted")
        task.safepoint("row")
        append_line("positions", f"{attempt} ended")
        """);
    TestRun run = workflow.submit();
    probe.waitForLines("positions", 1);

    List<String> workerIds = cluster.listWorkers().stream().map(node -> node.id()).toList();
    workerIds.forEach(cluster::suspendNode);
    try {
      probe.openGate("stall");
      probe.waitForLines("logging", 1);
      Thread.sleep(Duration.ofSeconds(3));
    } finally {
      workerIds.forEach(cluster::resumeNode);
    }

    run.waitUntilSucceeded();
    assertThat(probe.readLines("positions"))
        .containsExactly("1 replied", "1 counted", "2 replied", "2 counted", "2 ended");
  }
}
