package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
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
