package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A run does not succeed while the holders of a final output are fenced. */
class LostFinalOutputIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "--coordinators", 1, "--workers", 4, "--set", "cluster.artifact-loss-grace-ms=25000");

  @Test
  void doesNotSucceedUntilALostFinalOutputIsRebuilt() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("final", "printf $FREEZEFRAME_ATTEMPT > data").outputs("data");
    // A dependent that does not read the output leaves it final.
    workflow.addTask("dependent", "true").needs("final");
    workflow.addTask("last", probe.createCommand("wait_for_gate finish"));
    TestRun run = workflow.submit();
    run.waitForTaskState("final", "succeeded");

    List<String> machines = listHolderMachines(run);
    cluster.listWorkers().stream()
        .filter(worker -> machines.contains(worker.machine()))
        .map(ClusterNode::id)
        .forEach(cluster::killNode);
    waitUntil(
        "both holders are fenced",
        () ->
            cluster.runJson("nodes").findValuesAsText("state").stream()
                    .filter("fenced"::equals)
                    .count()
                == 2);
    probe.openGate("finish");

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("data")).isEqualTo("2");
  }

  private static List<String> listHolderMachines(TestRun run) {
    return run.readResource("artifacts")
        .path("artifacts")
        .path(0)
        .path("machines")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }
}
