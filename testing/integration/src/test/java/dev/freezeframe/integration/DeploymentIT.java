package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.join.JoinClient;
import dev.freezeframe.transport.join.JoinToken;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Creating, joining and restarting nodes. */
class DeploymentIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  @Test
  void workerJoinsWithATokenAndRestartsWithoutIt() throws Exception {
    NodeDirectory directory = new NodeDirectory(cluster.createDirectory("joined"));
    CoordinatorEndpoint coordinator = loadEndpoint("coordinator-1");

    // The option that makes this start fail must not be saved for the next one.
    cluster
        .getCli()
        .run(
            "worker",
            "--directory=" + directory.root(),
            "--join=" + coordinator.host() + ":" + coordinator.nodePort(),
            "--token-file=" + getJoinTokenFile(),
            "--id=joined",
            "--machine=joined",
            "--advertise=127.0.0.2",
            "--bind=127.0.0.2",
            "--port=" + coordinator.nodePort(),
            "--cgroup-directory=" + cluster.createDirectory("not-a-cgroup"))
        .expectExitCode(1);
    runWorkerUntilRegistered(
        "worker",
        "--directory=" + directory.root(),
        "--join=" + coordinator.host() + ":" + coordinator.nodePort(),
        "--token-file=" + getJoinTokenFile(),
        "--id=joined",
        "--machine=joined",
        "--slots=0",
        // The coordinator's port is certain to be free on another loopback address.
        "--advertise=127.0.0.2",
        "--bind=127.0.0.2",
        "--port=" + coordinator.nodePort());
    runWorkerUntilRegistered("worker", "--directory=" + directory.root());

    assertThat(directory.getAuthorityKeyFile()).doesNotExist();
  }

  @Test
  void workerInAContainerNeedsAMachineId() throws IOException {
    assumeTrue(NinjaProject.areNamespacesPermitted());
    CoordinatorEndpoint coordinator = loadEndpoint("coordinator-1");

    CommandResult result =
        cluster
            .getCli()
            .withWrapper("unshare", "--map-root-user", "--uts")
            .run(
                "worker",
                "--directory=" + cluster.createDirectory("container"),
                "--join=" + coordinator.host() + ":" + coordinator.nodePort(),
                "--token-file=" + getJoinTokenFile(),
                "--id=container",
                "--advertise=127.0.0.3",
                "--bind=127.0.0.3",
                "--port=" + coordinator.nodePort());

    assertThat(result.expectExitCode(2).stderr()).contains("belongs to a container", "--machine");
  }

  @Test
  void everyReplicaRefusesTheIdOfALiveWorker() {
    for (ClusterNode replica : cluster.listCoordinators()) {
      assertThatThrownBy(() -> joinCluster(replica.id(), getJoinTokenFile(), "worker-2"))
          .hasMessageContaining("'worker-2' belongs to a live worker");
    }
  }

  @Test
  void replacedJoinTokenIsRefusedAndJoinedWorkersStay() throws Exception {
    Path oldTokenFile =
        Files.copy(getJoinTokenFile(), cluster.createDirectory("token").resolve("old"));
    String tokenId =
        cluster
            .runJson(
                "join-token",
                "--directory",
                getNodeDirectory("coordinator-1").root(),
                "--output",
                getJoinTokenFile())
            .required("join_token_id")
            .asText();

    for (ClusterNode replica : cluster.listCoordinators()) {
      NodeDirectory directory = getNodeDirectory(replica.id());
      NodeProperties.load(directory)
          .withEntries(Map.of(NodeProperties.JOIN_TOKEN_ID, tokenId))
          .save(directory);
      cluster.terminateNode(replica.id());
      cluster.start();

      assertThatThrownBy(() -> joinCluster(replica.id(), oldTokenFile, "new"))
          .hasMessageContaining("is revoked");
      assertThat(joinCluster(replica.id(), getJoinTokenFile(), "new"))
          .isEqualTo(NodeIdentity.ofWorker("new"));
    }
  }

  @Test
  void localStartRestartsOnlyTheWorkerThatLostItsData() throws IOException {
    ProcessHandle survivor = cluster.getProcess("worker-2");
    cluster.killNode("worker-1");
    LocalFiles.deleteRecursively(getNodeDirectory("worker-1").getDataDirectory());

    cluster.start();

    assertThat(cluster.getProcess("worker-2")).isEqualTo(survivor);
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("hello", "echo hello > out").outputs("out");
    workflow.submit().waitUntilSucceeded();
  }

  @Test
  void secondNodeInOneDirectoryIsRefused() {
    CommandResult result =
        cluster.getCli().run("worker", "--directory", getNodeDirectory("worker-2").root());

    assertThat(result.expectExitCode(1).stderr()).contains("another node is running");
  }

  @Test
  void initLeavesAnExistingClusterUnchanged() throws IOException {
    Path keyFile = getNodeDirectory("coordinator-1").getAuthorityKeyFile();
    byte[] expectedKey = Files.readAllBytes(keyFile);

    cluster
        .runCommand("init", "--directory", cluster.getDirectory(), "--coordinator", "localhost")
        .expectExitCode(2);

    assertThat(keyFile).hasBinaryContent(expectedKey);
  }

  @Test
  void initRefusesAHostThatNoUrlCanName() {
    Path directory = cluster.createDirectory("init");

    cluster
        .runCommand("init", "--directory", directory, "--coordinator", "host_4")
        .expectExitCode(2);

    assertThat(directory).isEmptyDirectory();
  }

  private static void runWorkerUntilRegistered(Object... arguments) throws Exception {
    Process worker =
        cluster
            .getCli()
            .createProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(cluster.getDirectory().resolve("joined.log").toFile())
            .start();
    try {
      waitUntil(
          "the worker is registered",
          () ->
              cluster
                  .runJson("nodes")
                  .path("nodes")
                  .valueStream()
                  .anyMatch(node -> node.path("pid").asLong() == worker.pid()));
    } finally {
      worker.destroy();
      worker.waitFor();
    }
  }

  private static NodeIdentity joinCluster(String replicaId, Path tokenFile, String workerId)
      throws IOException, InterruptedException {
    CoordinatorEndpoint replica = loadEndpoint(replicaId);
    var address = InetSocketAddress.createUnresolved(replica.host(), replica.nodePort());
    return JoinClient.joinCluster(
            JoinToken.load(tokenFile), List.of(address), workerId, Polling.TIMEOUT)
        .credentials()
        .getIdentity();
  }

  private static CoordinatorEndpoint loadEndpoint(String replicaId) throws IOException {
    return NodeProperties.load(getNodeDirectory(replicaId)).toCoordinatorConfig().getEndpoint();
  }

  private static Path getJoinTokenFile() {
    return cluster.getDirectory().resolve("join-token");
  }

  private static NodeDirectory getNodeDirectory(String nodeId) {
    return new NodeDirectory(cluster.getDirectory().resolve(nodeId));
  }
}
