package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Only the sender's disk limits a queue. */
class LargeChannelLogIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 3);

  private final TaskProbe probe = cluster.createProbe();

  @Test
  void receiverReadsASavedLogThatExceedsItsDisk() {
    SmallDisks.restartWorker(cluster, "worker-3");
    cluster.runCommand("drain", "machine-3", "--timeout", "1s");
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "sender",
            """
            python3 -c 'import freezeframe
            task = freezeframe.connect()
            for index in range(40):
                task.send("receiver", bytes([index]) * 4_000_000)'
            """)
        .sendsTo("receiver");
    workflow.addTask("gate", probe.createCommand("write_heartbeats_until drained")).needs("sender");
    workflow
        .addTask(
            "receiver",
            """
            python3 -c 'import freezeframe
            task = freezeframe.connect()
            for index in range(40):
                assert task.receive().payload == bytes([index]) * 4_000_000
            assert task.receive() is None'
            """)
        .needs("gate");
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("gate");

    cluster.runJson("drain", "machine-3", "--undo");
    cluster.runCommand("drain", "machine-1", "--timeout", "1s");
    cluster.runCommand("drain", "machine-2", "--timeout", "1s");
    probe.openGate("drained");

    run.waitUntilSucceeded();
    assertThat(run.getTask("receiver").path("worker").asText()).isEqualTo("worker-3");
  }
}
