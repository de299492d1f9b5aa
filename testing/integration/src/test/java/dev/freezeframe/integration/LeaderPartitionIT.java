package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A run ends although the workers' sessions are all that reaches the first leader. */
class LeaderPartitionIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  @Test
  void leadershipMovesToTheReplicaThatCanConnectToTheWorkers() throws IOException {
    HostNames.advertiseNames(cluster, List.of("worker-1", "worker-2"));
    String connectedReplica = cluster.findLeader().id();
    for (String replica : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
      if (!replica.equals(connectedReplica)) {
        cluster.terminateNode(replica);
        HostNames.startUnresolvingNodes(cluster);
      }
    }
    cluster.terminateNode(connectedReplica);
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", "echo rows > output").outputs("output");
    var run = workflow.submit();
    run.waitForTaskState("task", "succeeded");
    assertThat(run.getState()).isEqualTo("running");

    HostNames.startResolvingNodes(cluster);

    run.waitUntilSucceeded();
    assertThat(cluster.findLeader().id()).isEqualTo(connectedReplica);
  }
}
