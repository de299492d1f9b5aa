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
  /** The margin keeps a suspended peer from being fenced on a slow machine. */
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          "--coordinators", 1, "--workers", 2, "--set", "cluster.drift-margin-ms=600000");

  @Test
  @KnownIssue("cut-is-lost-before-slow-backup")
  void frozenCutSurvivesItsWorkerAlthoughThePeerWasSlow() {
    TaskProbe probe = cluster.createProbe();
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

  @Test
  void stalledPeerDoesNotKeepARunFromFreezing() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", probe.createCommand("write_heartbeats_until end"));
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("task");
    String owner = run.getTask("task").path("worker").asText();
    String peer = owner.equals("worker-1") ? "worker-2" : "worker-1";
    cluster.suspendNode(peer);

    run.runCommand("pause", "--timeout", "30s");

    String state = run.getState();
    cluster.resumeNode(peer);
    assertThat(state).isEqualTo("frozen");
  }

  @Test
  void runCanBeSteppedAlthoughNoPeerHasSpaceForItsQueue() {
    TestRun run = submitQueueThatExceedsThePeersDisk();
    run.pause();

    run.runJson("step", "sender");

    run.waitUntilFrozen();
    assertThat(run.runJson("messages", "sender", "receiver", "--limit", 1).path("messages"))
        .hasSize(1);
  }

  @Test
  @KnownIssue("cut-is-lost-before-slow-backup")
  void frozenCutSurvivesItsWorkerAlthoughNoPeerHadSpace() {
    TestRun run = submitQueueThatExceedsThePeersDisk();
    run.pause();

    cluster.killNode(run.getTask("sender").path("worker").asText());

    assertThat(run.runCommand("messages", "sender", "receiver").parseJson().path("messages"))
        .isNotEmpty();
  }

  /** Backups may take only half of a disk. */
  private TestRun submitQueueThatExceedsThePeersDisk() {
    cluster.listWorkers().forEach(worker -> SmallDisks.restartWorker(cluster, worker.id()));
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            import time
            task = freezeframe.connect()
            for _ in range(600):
                task.send("receiver", bytes(100_000))
            append_line("sent", "")
            while True:
                task.safepoint("loop")
                time.sleep(0.01)
            """)
        .sendsTo("receiver");
    workflow.addTask("receiver", "true").needs("sender");
    TestRun run = workflow.submit();
    probe.waitForLines("sent", 1);
    return run;
  }
}
