package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code drain} moves leadership to a ready replica on a machine that is not drained. */
class LeaderDrainIT {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

  @RegisterExtension final TestCluster cluster = new TestCluster("--workers", 1);

  /** The replicas of {@code local start} share one machine, so only their ports are kept. */
  @BeforeEach
  void recreateClusterOnSeparateHosts() throws IOException {
    StringJoiner addresses = new StringJoiner(",");
    for (String host : HOSTS) {
      var config = NodeProperties.load(getReplicaDirectory(host)).toCoordinatorConfig();
      addresses.add(host + ":" + config.getEndpoint().nodePort());
    }
    cluster.getCli().run("local", "stop", "--directory", cluster.getDirectory()).expectSuccess();
    LocalFiles.deleteRecursively(cluster.getDirectory());
    cluster.runJson("init", "--directory", cluster.getDirectory(), "--coordinator", addresses);
    for (String host : HOSTS) {
      NodeDirectory directory = getReplicaDirectory(host);
      NodeProperties.load(directory)
          .withEntries(Map.of(NodeProperties.BIND_HOST, host))
          .save(directory);
    }
    cluster.start();
  }

  @Test
  void leadershipLeavesDrainedMachinesWithoutDisturbingAFrozenRun() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("gated", probe.createCommand("wait_for_gate end"));
    TestRun run = workflow.submit();
    probe.waitForStart("gated");
    run.pause();

    ClusterNode first = drainLeader();
    ClusterNode second = drainLeader();
    ClusterNode third = cluster.findLeader();
    assertThat(List.of(first, second, third)).map(ClusterNode::machine).hasSameElementsAs(HOSTS);
    assertThat(formatRows(cluster.runJson("nodes").path("nodes"), "id", "detail"))
        .contains(first.id() + " drained", second.id() + " drained")
        .doesNotContain(third.id() + " drained");

    // The last drain has no successor, and completes without a command once there is one.
    assertThat(
            cluster
                .getCli()
                .run("drain", third.machine(), "--timeout", "2s")
                .expectExitCode(3)
                .stdout())
        .contains("Waiting for leadership to move");
    cluster.runJson("drain", second.machine(), "--undo");
    waitUntil("the undrained replica leads", () -> cluster.findLeader().id().equals(second.id()));

    assertThat(run.getState()).isEqualTo("frozen");
    run.resume();
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("gated")).containsExactly(1);
  }

  private ClusterNode drainLeader() {
    ClusterNode leader = cluster.findLeader();
    cluster.runJson("drain", leader.machine(), "--timeout", Polling.TIMEOUT_ARGUMENT);
    return leader;
  }

  private NodeDirectory getReplicaDirectory(String host) {
    return new NodeDirectory(
        cluster.getDirectory().resolve("coordinator-" + (HOSTS.indexOf(host) + 1)));
  }
}
