package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaIT {
  @RegisterExtension final TestCluster cluster = new TestCluster("--workers", 2);

  private final List<Process> startedProcesses = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : startedProcesses) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void workersAndClientsFollowReplacementOfDeadReplica() throws IOException {
    Path oldConfig =
        Files.copy(cluster.getClientConfigFile(), cluster.getDirectory().resolve("old.json"));
    cluster.killNode("coordinator-3");
    // Its own host name makes the replacement the only replica outside the machine drained below.
    String address = "localhost:" + readNodePort("coordinator-3");
    cluster
        .getCli()
        .run(
            "replica",
            "prepare",
            "--from",
            cluster.getDirectory().resolve("coordinator-1"),
            "--directory",
            cluster.getDirectory().resolve("coordinator-4"),
            "--id",
            "coordinator-4",
            "--address",
            address,
            "--set",
            "bind-host=127.0.0.1")
        .expectSuccess();
    startCoordinator("coordinator-4");
    cluster
        .getCli()
        .run("replica", "replace", "coordinator-9", "--id", "coordinator-4", "--address", address)
        .expectExitCode(2);
    cluster
        .getCli()
        .run("replica", "replace", "coordinator-3", "--id", "coordinator-4", "--address", address)
        .expectSuccess();
    assertThat(cluster.listCoordinators())
        .map(ClusterNode::id)
        .containsExactly("coordinator-1", "coordinator-2", "coordinator-4");
    assertThat(cluster.getClientConfigFile()).content().contains("https://localhost:");

    Files.copy(oldConfig, cluster.getClientConfigFile(), StandardCopyOption.REPLACE_EXISTING);
    cluster.runCommand("drain", "127.0.0.1").expectSuccess();
    Polling.waitUntil(
        "the replacement leads", () -> cluster.findLeader().id().equals("coordinator-4"));
    runWorkflow();
    assertThat(cluster.getDirectory().resolve("worker-1/node.properties"))
        .content()
        .contains("coordinator-4")
        .doesNotContain("coordinator-3");
  }

  @Test
  void localStartRestartsAWorkerAfterTheFirstReplicaHasBeenReplaced() throws IOException {
    cluster.killNode("coordinator-1");
    Path directory = cluster.getDirectory();
    String address = "127.0.0.1:" + readNodePort("coordinator-1");
    CommandRunner cli = cluster.getCli();
    cli.run(
            "replica",
            "prepare",
            "--from=" + directory.resolve("coordinator-2"),
            "--directory=" + directory.resolve("coordinator-4"),
            "--id=coordinator-4",
            "--address=" + address)
        .expectSuccess();
    startCoordinator("coordinator-4");
    cli.run("replica", "replace", "coordinator-1", "--id=coordinator-4", "--address=" + address)
        .expectSuccess();
    LocalFiles.deleteRecursively(directory.resolve("coordinator-1"));
    cluster.killNode("worker-2");

    cli.run("local", "start", "--directory", directory).expectSuccess();

    assertThat(directory.resolve("worker-3")).doesNotExist();
    runWorkflow();
  }

  @Test
  void secondRestartedReplicaSaysWhyItWaitsUntilOperatorForcesIt() throws IOException {
    ProcessHandle second = cluster.getProcess("coordinator-2");
    cluster.killNode("coordinator-3");
    second.destroyForcibly();
    second.onExit().join();
    Path logFile = startCoordinator("coordinator-2");
    Polling.waitUntil(
        "the replica explains its wait",
        () -> Files.readString(logFile).contains("waits for coordinator-3 to confirm"));

    assertThat(
            cluster
                .getCli()
                .run("replica", "force-start", "coordinator-2")
                .expectSuccess()
                .stdout())
        .contains("Overrode");
    runWorkflow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedStartAcceptsOnlyTheCurrentAdmin(boolean isDiskEmpty) throws IOException {
    Path config = cluster.createDirectory("alice").resolve("alice.json");
    cluster
        .getCli()
        .run("token", "create", "alice", "--role", "admin", "--output", config)
        .expectSuccess();
    // With one replica down, the revocation is on the disks of both others.
    cluster.killNode("coordinator-3");
    cluster.getCli().run("token", "revoke", "admin", "--config", config).expectSuccess();
    cluster.killNode("coordinator-2");
    if (isDiskEmpty) {
      LocalFiles.deleteRecursively(cluster.getDirectory().resolve("coordinator-2/data"));
    }
    Path logFile = startCoordinator("coordinator-2");
    Polling.waitUntil(
        "the replica explains its wait",
        () -> Files.readString(logFile).contains("waits for coordinator-3 to confirm"));

    cluster.getCli().run("replica", "force-start", "coordinator-2").expectExitCode(5);
    if (isDiskEmpty) {
      // This configuration lacks the waiting replica, as one from before a replacement does.
      ClientConfig complete = ClientConfig.load(config);
      Files.writeString(
          config, complete.withEndpoints(complete.endpoints().subList(0, 1)).toJson());
    }
    CommandResult result =
        cluster.getCli().run("replica", "force-start", "coordinator-2", "--config", config);

    assertThat(result.expectSuccess().stdout()).contains("Overrode");
  }

  @Test
  void replicaThatReachesNoLogAcceptsNoForcedStart() throws IOException {
    Path config = cluster.createDirectory("alice").resolve("alice.json");
    cluster
        .getCli()
        .run("token", "create", "alice", "--role", "admin", "--output", config)
        .expectSuccess();
    cluster.getCli().run("token", "revoke", "admin", "--config", config).expectSuccess();
    for (String replica : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
      cluster.killNode(replica);
    }
    LocalFiles.deleteRecursively(cluster.getDirectory().resolve("coordinator-2/data"));
    Path logFile = startCoordinator("coordinator-2");
    Polling.waitUntil(
        "the replica explains its wait", () -> Files.readString(logFile).contains("has no log"));

    CommandResult result = cluster.getCli().run("replica", "force-start", "coordinator-2");

    assertThat(result.expectExitCode(5).stderr()).contains("has no log");
    assertThat(Files.readString(logFile)).doesNotContain("has overridden");
  }

  @Test
  void leaderThatNoWorkerReachesTransfersItsLeadership() throws IOException {
    String leader = cluster.findLeader().id();
    try (var silentListener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      for (ClusterNode worker : cluster.listWorkers()) {
        cluster.terminateNode(worker.id());
        var directory = new NodeDirectory(cluster.getDirectory().resolve(worker.id()));
        NodeProperties.load(directory)
            .withEntries(
                Map.of("cluster.coordinators." + leader + ".port", silentListener.getLocalPort()))
            .save(directory);
      }

      cluster.start();

      runWorkflow();
    }
  }

  @Test
  @KnownIssue("restart-with-one-replica-down-has-no-leader")
  void twoOfThreeReplicasElectALeaderAfterACleanRestart() throws IOException {
    cluster.killNode("coordinator-3");
    cluster.findLeader();
    cluster.terminateNode("coordinator-2");
    Path logFile = startCoordinator("coordinator-2");
    Polling.waitUntil(
        "the replica has started or explains its wait",
        () -> Files.readString(logFile).contains("taking part in Raft"));

    runWorkflow();
  }

  private void runWorkflow() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("write", "echo done > output").outputs("output");
    workflow.submit().waitUntilSucceeded();
  }

  private String readNodePort(String id) throws IOException {
    var properties = new Properties();
    properties.load(
        new StringReader(
            Files.readString(cluster.getDirectory().resolve(id).resolve("node.properties"))));
    return properties.getProperty("cluster.coordinators." + id + ".port");
  }

  /** Returns the replica's log file. */
  private Path startCoordinator(String id) throws IOException {
    Path directory = cluster.getDirectory().resolve(id);
    Path logFile = directory.resolve("node.log");
    startedProcesses.add(
        cluster
            .getCli()
            .createProcessBuilder("coordinator", "--directory", directory)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start());
    return logFile;
  }
}
