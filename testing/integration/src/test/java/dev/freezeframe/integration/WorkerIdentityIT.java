package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another installation takes over a worker's ID once that worker is fenced, and no earlier. */
class WorkerIdentityIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void copyOfAWorkerDirectoryJoinsOnlyAfterTheFence() throws Exception {
    cluster.killNode("worker-1");
    cluster.killNode("worker-2");
    Path copy = cluster.createDirectory("copy").resolve("worker-1");
    CommandRunner.forProgram("cp")
        .run("-a", cluster.getDirectory().resolve("worker-1"), copy)
        .expectSuccess();

    Process worker =
        cluster
            .getCli()
            .createProcessBuilder("worker", "--directory", copy)
            .redirectErrorStream(true)
            .redirectOutput(copy.resolve("node.log").toFile())
            .start();
    try {
      waitUntil(
          "the copy is registered",
          () ->
              cluster
                  .runJson("nodes")
                  .path("nodes")
                  .valueStream()
                  .anyMatch(node -> node.path("pid").asLong() == worker.pid()));

      assertThat(cluster.readNodeLog("coordinator-1").lines())
          .anyMatch(line -> line.contains("fenced: lease expired") && line.contains("worker-1"));
    } finally {
      worker.destroy();
      worker.waitFor();
    }
  }

  @Test
  void workersExitIfTheOnlyReplicaIsRestoredFromABackup() throws Exception {
    Path replicaDirectory = cluster.getDirectory().resolve("coordinator-1");
    Path backup = cluster.createDirectory("backup").resolve("data");
    cluster.terminateNode("coordinator-1");
    CommandRunner.forProgram("cp")
        .run("-a", replicaDirectory.resolve("data"), backup)
        .expectSuccess();
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      cluster.start();
      cluster.terminateNode("coordinator-1");
    }
    LocalFiles.deleteRecursively(replicaDirectory.resolve("data"));
    Files.move(backup, replicaDirectory.resolve("data"));
    List<ProcessHandle> workers =
        List.of(cluster.getProcess("worker-1"), cluster.getProcess("worker-2"));

    Process replica =
        cluster
            .getCli()
            .createProcessBuilder("coordinator", "--directory", replicaDirectory)
            .redirectErrorStream(true)
            .redirectOutput(replicaDirectory.resolve("node.log").toFile())
            .start();
    try {
      waitUntil(
          "the workers have exited", () -> workers.stream().allMatch(WorkerIdentityIT::hasExited));

      assertThat(cluster.readNodeLog("worker-1")).contains("restored from a backup");
      cluster.start();
    } finally {
      replica.destroy();
      replica.waitFor();
    }
  }

  /** The other cluster has none of the runs, so its collection would delete every copy. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workerJoinsNoOtherClusterWithItsOldData(boolean recordsClusterId) throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", "echo 1 > file").outputs("file");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    cluster.terminateNode("worker-1");
    cluster.terminateNode("worker-2");
    var directory = new NodeDirectory(cluster.getDirectory().resolve("worker-1"));
    Path config = Files.move(directory.getConfigFile(), directory.root().resolve("old-config"));
    if (!recordsClusterId) {
      Files.deleteIfExists(directory.getDataDirectory().resolve("cluster-id"));
    }

    try (TestCluster other = new TestCluster("--coordinators", 1, "--workers", 1).start()) {
      CoordinatorEndpoint replica =
          NodeProperties.load(new NodeDirectory(other.getDirectory().resolve("coordinator-1")))
              .toCoordinatorConfig()
              .getEndpoint();
      CommandResult join =
          cluster
              .getCli()
              .run(
                  "worker",
                  "--directory",
                  directory.root(),
                  "--id",
                  "moved",
                  "--machine=moved",
                  "--port",
                  NodeProperties.load(new NodeDirectory(cluster.getDirectory().resolve("worker-2")))
                      .toWorkerConfig()
                      .address()
                      .getPort(),
                  "--advertise",
                  replica.host(),
                  "--bind",
                  replica.host(),
                  "--join",
                  replica.host() + ":" + replica.nodePort(),
                  "--token-file",
                  other.getDirectory().resolve("join-token"));

      assertThat(join.exitCode()).isNotZero();
      assertThat(join.stderr()).contains("holds the data of");
    }

    Files.move(config, directory.getConfigFile());
    LocalFiles.deleteRecursively(cluster.getDirectory().resolve("worker-2/data"));
    cluster.start();
    assertThat(run.readArtifact("file")).isEqualTo("1\n");
  }

  /** A power loss leaves an unsynced copy of the file empty, or filled with NUL bytes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 37})
  void workerStartsWithAnEmptyClusterIdFile(int nulByteCount) throws IOException {
    cluster.terminateNode("worker-1");
    Path idFile = cluster.getDirectory().resolve("worker-1/data/cluster-id");
    String clusterId = Files.readString(idFile);
    Files.write(idFile, new byte[nulByteCount]);

    cluster.start();

    assertThat(idFile).hasContent(clusterId);
  }

  /** A process that nobody has reaped has no command. */
  private static boolean hasExited(ProcessHandle process) {
    return process.info().command().isEmpty();
  }

  @Test
  void reinstalledWorkerJoinsWhileNoOtherWorkerRuns() throws IOException {
    CoordinatorEndpoint replica =
        NodeProperties.load(new NodeDirectory(cluster.getDirectory().resolve("coordinator-1")))
            .toCoordinatorConfig()
            .getEndpoint();
    var address = InetSocketAddress.createUnresolved(replica.host(), replica.nodePort());
    JoinToken token = JoinToken.load(cluster.getDirectory().resolve("join-token"));
    cluster.killNode("worker-1");
    cluster.killNode("worker-2");

    waitUntil(
        "the ID of the stopped worker is accepted",
        () ->
            catchThrowable(
                    () ->
                        JoinClient.joinCluster(
                            token, List.of(address), "worker-1", Polling.TIMEOUT))
                == null);

    assertThat(cluster.listWorkers())
        .anyMatch(worker -> worker.id().equals("worker-1") && worker.state().equals("fenced"));
  }
}
