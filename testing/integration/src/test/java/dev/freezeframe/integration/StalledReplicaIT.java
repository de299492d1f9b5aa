package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A follower whose disk blocks every write still answers the other replicas and monitoring. */
class StalledReplicaIT {
  private static final String STALLED_REPLICA = "coordinator-3";

  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 3, "--workers", 2);

  @TempDir Path backingDirectory;

  @Test
  void otherFollowerRejoinsWhileAnAppendIsBlocked() throws IOException {
    try (FaultyDisk disk = moveToFaultyDisk()) {
      String follower = findOtherFollower();
      disk.setStalled(true);
      try {
        runWorkflow();
        cluster.terminateNode(follower);
        cluster.start();

        runWorkflow();
      } finally {
        disk.setStalled(false);
        cluster.killNode(STALLED_REPLICA);
      }
    }
  }

  @Test
  void monitoringIsAnsweredWhileAVoteIsBlocked() throws IOException {
    try (FaultyDisk disk = moveToFaultyDisk()) {
      ClientConfig config = ClientConfig.load(cluster.getClientConfigFile());
      URI endpoint = config.endpoints().getLast();
      FreezeframeClient client =
          FreezeframeClient.connect(config.withEndpoints(List.of(endpoint)), Polling.TIMEOUT);
      String leader = cluster.findLeader().id();
      disk.setStalled(true);
      try {
        cluster.killNode(leader);

        waitUntil("the write of the vote is blocked", this::hasBlockedThread);

        assertThat(client.getConnection().send(ApiCall.get("/metrics"))).isNotEmpty();
      } finally {
        disk.setStalled(false);
        cluster.killNode(STALLED_REPLICA);
      }
    }
  }

  private boolean hasBlockedThread() {
    return CommandRunner.forProgram("/bin/sh", "-c", "cat /proc/$0/task/*/status")
        .run(cluster.getProcess(STALLED_REPLICA).pid())
        .stdout()
        .contains("(disk sleep)");
  }

  private void runWorkflow() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", "true");
    workflow.submit().waitUntilSucceeded();
  }

  private String findOtherFollower() {
    return cluster.listCoordinators().stream()
        .filter(node -> !node.leader() && !node.id().equals(STALLED_REPLICA))
        .map(ClusterNode::id)
        .findFirst()
        .orElseThrow();
  }

  /** The replica returns as a follower, because the other two elect a leader first. */
  private FaultyDisk moveToFaultyDisk() throws IOException {
    Path dataDirectory = cluster.getDirectory().resolve(STALLED_REPLICA).resolve("data");
    cluster.terminateNode(STALLED_REPLICA);
    runWorkflow();
    Path original = Files.move(dataDirectory, dataDirectory.resolveSibling("original-data"));
    var disk = new FaultyDisk(backingDirectory, dataDirectory);
    CommandRunner.forProgram("cp", "-a")
        .run(original.resolve("raft"), dataDirectory)
        .expectSuccess();
    cluster.start();
    return disk;
  }
}
