package dev.freezeframe.integration;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A run progresses although two workers cannot connect to each other. Other nodes reach both. */
class WorkerPartitionIT {
  private static final List<String> PARTITIONED_WORKERS = List.of("worker-1", "worker-2");
  private static final List<String> OTHER_WORKERS = List.of("worker-3", "worker-4");
  private static final String LOCAL_HOSTS = "127.0.0.1 localhost\n";
  private static final String ALL_HOSTS = LOCAL_HOSTS + "127.0.0.1 worker-1.test worker-2.test\n";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 4, "--slots", 1);

  private final TaskProbe probe = cluster.createProbe();

  /** The partitioned workers advertise host names that only the other nodes can resolve. */
  @BeforeEach
  void partitionWorkers() throws IOException {
    cluster.listWorkers().forEach(worker -> cluster.terminateNode(worker.id()));
    cluster.terminateNode("coordinator-1");
    for (String worker : PARTITIONED_WORKERS) {
      NodeDirectory directory = new NodeDirectory(cluster.getDirectory().resolve(worker));
      NodeProperties.load(directory).withEntries(Map.of("host", worker + ".test")).save(directory);
    }
    startStoppedNodes(ALL_HOSTS);
    PARTITIONED_WORKERS.forEach(cluster::terminateNode);
    startStoppedNodes(LOCAL_HOSTS);
  }

  @Test
  @KnownIssue("worker-partition-hangs-channel")
  void runSucceedsAlthoughTheReceiverCannotConnectToItsSender() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask("client", createPythonCommand("task.send('server', b'request'); task.receive()"))
        .sendsTo("server");
    workflow
        .addTask("server", createPythonCommand("task.receive(); task.send('client', b'reply')"))
        .sendsTo("client");

    OTHER_WORKERS.forEach(cluster::terminateNode);
    TestRun run = workflow.submit();
    probe.waitForStart("client");
    probe.waitForStart("server");
    startStoppedNodes(ALL_HOSTS);

    run.waitUntilSucceeded();
  }

  private String createPythonCommand(String statements) {
    return probe.createCommand(
        "python3 -c \"import freezeframe; task = freezeframe.connect(); " + statements + "\"");
  }

  /** The started nodes resolve host names from {@code hostsFileContent} alone. */
  private static void startStoppedNodes(String hostsFileContent) throws IOException {
    Path hostsFile =
        Files.writeString(cluster.createDirectory("resolver").resolve("hosts"), hostsFileContent);
    cluster.withEnvironment("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hostsFile).start();
  }
}
