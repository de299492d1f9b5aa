package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.time.Duration;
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
  void frozenCutSurvivesItsWorkerAlthoughThePeerWasSlow() {
    TaskProbe probe = cluster.createProbe();
    TestRun run = submitSender(probe, 3, 10);
    String owner = run.getTask("sender").path("worker").asText();
    String peer = owner.equals("worker-1") ? "worker-2" : "worker-1";
    cluster.suspendNode(peer);
    sendMessages(probe);

    assertThat(run.pauseThroughApi().cutReplicated()).isTrue();
    cluster.killNode(owner);
    cluster.resumeNode(peer);

    expectCompleteCut(run, 3);
  }

  @Test
  void cutIsNotReplicatedWhileItsOnlyPeerIsSilent() {
    TaskProbe probe = cluster.createProbe();
    TestRun run = submitSender(probe, 40, 100_000);
    sendMessages(probe);
    String owner = run.getTask("sender").path("worker").asText();
    String peer = owner.equals("worker-1") ? "worker-2" : "worker-1";
    run.pause();
    waitUntil("the cut is replicated", () -> run.getStatus().path("cut_replicated").asBoolean());

    cluster.suspendNode(peer);
    try {
      waitUntil("the copy is pending", () -> !run.getStatus().path("cut_replicated").asBoolean());
    } finally {
      cluster.resumeNode(peer);
    }

    waitUntil("the cut is replicated", () -> run.getStatus().path("cut_replicated").asBoolean());
    cluster.killNode(owner);
    expectCompleteCut(run, 40);
  }

  @Test
  void leavingWorkerWaitsForTheCopyOfItsPart() throws InterruptedException {
    TaskProbe probe = cluster.createProbe();
    TestRun run = submitSender(probe, 40, 100_000);
    String owner = run.getTask("sender").path("worker").asText();
    String peer = owner.equals("worker-1") ? "worker-2" : "worker-1";
    cluster.suspendNode(peer);
    sendMessages(probe);
    assertThat(run.pauseThroughApi().cutReplicated()).isFalse();

    cluster.getProcess(owner).destroy();
    // Without a copy to wait for, the worker exits within this time.
    Thread.sleep(Duration.ofSeconds(3));
    cluster.resumeNode(peer);
    cluster.terminateNode(owner);

    expectCompleteCut(run, 40);
  }

  @Test
  @KnownIssue("early-double-failure-loses-part")
  void frozenCutSurvivesItsWorkerAndTheLeaderBeforeAPeerHasThePart() {
    TaskProbe probe = cluster.createProbe();
    TestRun run = submitSender(probe, 3, 10);
    String owner = run.getTask("sender").path("worker").asText();
    // Without a peer, the state of the freeze's first second lasts until the failures.
    cluster.killNode(owner.equals("worker-1") ? "worker-2" : "worker-1");
    sendMessages(probe);
    run.pause();

    cluster.killNode(owner);
    cluster.killNode("coordinator-1");
    cluster.start();
    run.waitForTaskState("sender", "lost");

    expectCompleteCut(run, 3);
  }

  @Test
  void replicatedCutSurvivesItsWorkerThenTheLeaderAndThenARestart() {
    TaskProbe probe = cluster.createProbe();
    TestRun run = submitSender(probe, 40, 100_000);
    sendMessages(probe);
    String owner = run.getTask("sender").path("worker").asText();
    Path backups =
        cluster
            .getDirectory()
            .resolve(owner.equals("worker-1") ? "worker-2" : "worker-1")
            .resolve("data/channels/backups");
    run.pause();
    waitUntil("the cut is replicated", () -> run.getStatus().path("cut_replicated").asBoolean());
    waitUntil("the peer has the part too", () -> backups.toFile().list().length == 2);

    cluster.killNode(owner);
    cluster.killNode("coordinator-1");
    cluster.start();
    run.waitForTaskState("sender", "lost");
    run.runJson("restart", "receiver");

    JsonNode status = run.waitUntilFrozen();
    assertThat(status.at("/lost_tasks/0/task").asText()).isEqualTo("sender");
    assertThat(status.path("cut_replicated").asBoolean()).isFalse();
    expectCompleteCut(run, 40);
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
  void queueForWhichNoPeerHasSpaceIsReportedAndItsCountersSurvive() {
    TestRun run = submitQueueThatExceedsThePeersDisk();
    assertThat(run.pauseThroughApi().cutReplicated()).isFalse();

    cluster.killNode(run.getTask("sender").path("worker").asText());

    assertThat(run.runJson("channels").at("/channels/0/in_flight").asInt()).isEqualTo(600);
    JsonNode page = run.runCommand("messages", "sender", "receiver", "--after", 599).parseJson();
    assertThat(page.at("/unavailable/0/reason").asText()).isEqualTo("messages_unreadable");
  }

  private static void expectCompleteCut(TestRun run, int messageCount) {
    JsonNode cut = run.runCommand("snapshot").parseJson();
    assertThat(cut.path("complete").asBoolean()).isTrue();
    assertThat(cut.at("/channels/0/messages")).hasSize(messageCount);
    JsonNode sender = run.runJson("inspect", "sender");
    assertThat(sender.at("/variables/count").asInt()).isEqualTo(messageCount);
    assertThat(sender.path("from_copy").asBoolean()).isTrue();
    assertThat(sender.path("processes")).isEmpty();
  }

  /** Backups may take only half of a disk. */
  private TestRun submitQueueThatExceedsThePeersDisk() {
    cluster.listWorkers().forEach(worker -> SmallDisks.restartWorker(cluster, worker.id()));
    TaskProbe probe = cluster.createProbe();
    TestRun run = submitSender(probe, 600, 100_000);
    sendMessages(probe);
    return run;
  }

  private TestRun submitSender(TaskProbe probe, int messageCount, int payloadBytes) {
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            import time
            task = freezeframe.connect()
            append_line("connected", "")
            wait_for_gate("send")
            for count in range(1, %d + 1):
                task.send("receiver", bytes(%d))
                task.set_state("count", count)
            append_line("sent", "")
            while True:
                task.safepoint("loop")
                time.sleep(0.01)
            """
                .formatted(messageCount, payloadBytes))
        .sendsTo("receiver");
    workflow.addTask("receiver", "true").needs("sender");
    TestRun run = workflow.submit();
    probe.waitForLines("connected", 1);
    return run;
  }

  private static void sendMessages(TaskProbe probe) {
    probe.openGate("send");
    probe.waitForLines("sent", 1);
  }
}
