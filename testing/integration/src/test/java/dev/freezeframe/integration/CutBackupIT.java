package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The cut of a run that is reported frozen survives the loss of one worker. */
class CutBackupIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final TaskProbe probe = cluster.createProbe();

  @Test
  @KnownIssue("cut-is-lost-before-slow-backup")
  void frozenCutSurvivesItsWorkerAlthoughThePeerWasSlow() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", probe.createCommand("write_heartbeats_until end"));
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("task");
    String owner = run.getTask("task").path("worker").asText();
    String peer = owner.equals("worker-1") ? "worker-2" : "worker-1";

    cluster.suspendNode(peer);
    run.runCommand("pause", "--timeout", "5s");
    boolean wasFrozen = run.getState().equals("frozen");
    cluster.killNode(owner);
    cluster.resumeNode(peer);

    boolean isComplete = run.runCommand("snapshot").parseJson().path("complete").asBoolean();
    assertThat(isComplete || !wasFrozen).as("the cut of a frozen run is complete").isTrue();
  }
}
