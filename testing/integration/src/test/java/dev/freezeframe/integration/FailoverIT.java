package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The loss of coordinators costs time, but neither state nor running work. */
class FailoverIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 2);

  private final TaskProbe probe = cluster.start().createProbe();
  private final TestRun run = submitRun();

  @Test
  void debugCycleContinuesWhenTheLeaderIsKilledBeforeEachCommand() throws Exception {
    killLeader();
    run.pause();
    killLeader();
    run.waitUntilFrozen();
    probe.expectNoHeartbeats("running");
    assertThat(run.runJson("inspect", "running").path("state").asText()).isEqualTo("frozen");
    killLeader();
    run.resume();

    finishWithoutReruns();
  }

  @Test
  void deposedLeaderDoesNotAnswerFromItsOldState() throws Exception {
    run.pauseThroughApi();
    String oldLeader = cluster.findLeader().id();
    try (FreezeframeClient oldLeaderClient =
        FreezeframeClient.connect(ClientConfig.load(cluster.getClientConfigFile()))) {
      assertThat(oldLeaderClient.getStatus(run.id()).state()).isEqualTo(RunState.FROZEN);

      cluster.suspendNode(oldLeader);
      run.resumeThroughApi();
      cluster.resumeNode(oldLeader);

      assertThat(oldLeaderClient.getStatus(run.id()).state()).isEqualTo(RunState.RUNNING);
    }
    finishWithoutReruns();
  }

  @Test
  void crashOfAllCoordinatorsLosesNothing() {
    run.runJson("break", "last", "--at", "failure");
    run.pause();
    JsonNode history = run.runJson("history");
    JsonNode breakpoints = run.runJson("break", "--list");

    cluster.listCoordinators().forEach(node -> cluster.killNode(node.id()));
    cluster.start();

    run.waitUntilFrozen();
    assertThat(run.runJson("history")).isEqualTo(history);
    assertThat(run.runJson("break", "--list")).isEqualTo(breakpoints);
    run.resume();
    finishWithoutReruns();
  }

  @Test
  void outageLongerThanTheLeaseRerunsNothing() throws Exception {
    cluster.listCoordinators().forEach(node -> cluster.killNode(node.id()));

    // The CLI gives up after 15 s, which exceeds the lease and the watchdog's grace period.
    run.runCommand("status").expectExitCode(5);
    probe.expectNoHeartbeats("running");
    cluster.start();

    finishWithoutReruns();
  }

  /** A suspended worker stands for one that gets no CPU between the lapse and the watchdog. */
  @Test
  @KnownIssue("starved-worker-reruns-task-in-outage")
  void outageRerunsNothingOnAStarvedWorker() throws Exception {
    List<String> workerIds = cluster.listWorkers().stream().map(ClusterNode::id).toList();
    cluster.listCoordinators().forEach(node -> cluster.killNode(node.id()));
    workerIds.forEach(cluster::suspendNode);
    try {
      run.runCommand("status").expectExitCode(5);
      probe.expectNoHeartbeats("running");
    } finally {
      workerIds.forEach(cluster::resumeNode);
      cluster.start();
    }

    finishWithoutReruns();
  }

  private TestRun submitRun() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("finished", probe.createCommand("echo data > first")).outputs("first");
    workflow
        .addTask("running", probe.createCommand("write_heartbeats_until end"))
        .needs("finished");
    workflow
        .addTask("last", probe.createCommand("cp first last"))
        .inputs("first")
        .outputs("last")
        .needs("running");
    TestRun submitted = workflow.submit();
    probe.waitForHeartbeats("running");
    return submitted;
  }

  private static void killLeader() {
    cluster.start();
    cluster.killNode(cluster.findLeader().id());
  }

  private void finishWithoutReruns() {
    probe.waitForHeartbeats("running");
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("last")).isEqualTo("data\n");
    for (String taskId : List.of("finished", "running", "last")) {
      assertThat(probe.listStartedAttempts(taskId)).as(taskId).containsExactly(1);
    }
  }
}
