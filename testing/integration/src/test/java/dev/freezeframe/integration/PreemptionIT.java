package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Workers get SIGTERM. Their leases outlast the test, so nothing may wait for one. */
class PreemptionIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 5, "--set", "cluster.lease-ms=600000");

  @BeforeEach
  void startTerminatedWorkers() {
    cluster.start();
  }

  /** The first attempt fails, as one does that has received the same SIGTERM. */
  @Test
  void taskThatEndsDuringTheHandoverRunsAgain() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask(
        "task",
        probe.createCommand(
            "wait_for_gate end; echo ended >> $PROBE/ends; test $FREEZEFRAME_ATTEMPT != 1"));
    TestRun run = workflow.submit();
    probe.waitForStart("task");
    String worker = run.getTask("task").path("worker").asText();
    int earlierLogLength = cluster.readNodeLog(worker).length();
    String leader = cluster.findLeader().id();

    // A suspended leader cannot release the worker.
    cluster.suspendNode(leader);
    cluster.getProcess(worker).destroy();
    waitUntil(
        "the handover has begun",
        () -> cluster.readNodeLog(worker).indexOf("handing over", earlierLogLength) >= 0);
    probe.openGate("end");
    probe.waitForLines("ends", 1);
    cluster.resumeNode(leader);

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("task")).hasSize(2);
    cluster.terminateNode(worker);
  }

  @Test
  void taskRunsAgainAndItsInputIsHandedOver() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("producer", "printf $FREEZEFRAME_ATTEMPT > data").outputs("data");
    workflow
        .addTask("consumer", probe.createCommand("wait_for_gate finish; cp data copy"))
        .inputs("data")
        .outputs("copy");
    TestRun run = workflow.submit();
    probe.waitForStart("consumer");
    run.waitForTaskState("producer", "succeeded");
    String consumerWorker = run.getTask("consumer").path("worker").asText();
    List<String> holderMachines =
        run.readResource("artifacts")
            .findPath("machines")
            .valueStream()
            .map(JsonNode::asText)
            .toList();

    cluster.listWorkers().stream()
        .filter(node -> holderMachines.contains(node.machine()) || node.id().equals(consumerWorker))
        .map(ClusterNode::id)
        .parallel()
        .forEach(cluster::terminateNode);
    probe.openGate("finish");

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("copy")).isEqualTo("1");
    assertThat(run.getTask("consumer").path("attempt").asInt()).isGreaterThan(1);
  }
}
