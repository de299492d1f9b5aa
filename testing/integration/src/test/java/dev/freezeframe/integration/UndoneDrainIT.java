package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UndoneDrainIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 1);

  @Test
  void waitingDrainFailsIfAnotherCommandUndoesIt() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("gated", probe.createCommand("wait_for_gate end"));
    workflow.submit();
    probe.waitForStart("gated");
    CompletableFuture<CommandResult> drain =
        CompletableFuture.supplyAsync(
            () -> cluster.getCli().run("drain", "machine-1", "--timeout", "10m"),
            Thread::startVirtualThread);
    Polling.waitUntil(
        "the drain has begun", () -> cluster.getCli().run("nodes").stdout().contains("draining"));

    cluster.runJson("drain", "machine-1", "--undo");

    assertThat(drain.join().expectExitCode(3).stdout()).contains("active");
  }
}
