package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.protocol.files.LocalFiles;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Creating, joining and restarting nodes. */
class DeploymentIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void workerJoinsWithATokenAndRestartsWithoutIt() throws Exception {
    NodeDirectory directory = new NodeDirectory(cluster.createDirectory("joined"));
    CoordinatorEndpoint coordinator =
        NodeProperties.load(getNodeDirectory("coordinator-1")).toCoordinatorConfig().getEndpoint();

    runWorkerUntilRegistered(
        "worker",
        "--directory=" + directory.root(),
        "--join=" + coordinator.host() + ":" + coordinator.nodePort(),
        "--token-file=" + cluster.getDirectory().resolve("join-token"),
        "--id=joined",
        "--slots=0",
        // The coordinator's port is certain to be free on another loopback address.
        "--advertise=127.0.0.2",
        "--bind=127.0.0.2",
        "--port=" + coordinator.nodePort());
    runWorkerUntilRegistered("worker", "--directory=" + directory.root());

    assertThat(directory.getAuthorityKeyFile()).doesNotExist();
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

  private static NodeDirectory getNodeDirectory(String nodeId) {
    return new NodeDirectory(cluster.getDirectory().resolve(nodeId));
  }
}
