package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A run progresses although workers cannot connect to each other. The leader reaches them all. */
class WorkerPartitionIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 4, "--slots", 1);

  @Test
  void runSucceedsAlthoughTheReceiverCannotConnectToItsSender() throws IOException {
    partitionWorkers(List.of("worker-1", "worker-2"), List.of("worker-1", "worker-2"));
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "client", createPythonCommand(probe, "task.send('server', b'request'); task.receive()"))
        .sendsTo("server");
    workflow
        .addTask(
            "server", createPythonCommand(probe, "task.receive(); task.send('client', b'reply')"))
        .sendsTo("client");

    List.of("worker-3", "worker-4").forEach(cluster::terminateNode);
    TestRun run = workflow.submit();
    probe.waitForStart("client");
    probe.waitForStart("server");
    HostNames.startResolvingNodes(cluster);

    run.waitUntilSucceeded();
  }

  @Test
  void taskLeavesAWorkerThatCannotSaveOnAnyPeer() throws IOException {
    partitionWorkers(List.of("worker-1"), List.of("worker-2", "worker-3", "worker-4"));
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", probe.createCommand("echo rows > output")).outputs("output");

    List.of("worker-2", "worker-3", "worker-4").forEach(cluster::terminateNode);
    TestRun run = workflow.submit();
    probe.waitForStart("task");
    HostNames.startResolvingNodes(cluster);

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("task")).containsExactly(1, 2);
    assertThat(run.getTask("task").path("worker").asText()).isNotEqualTo("worker-1");
  }

  @Test
  void receiveDoesNotTimeOutWhileItsSenderIsUnreachable() throws IOException {
    partitionWorkers(List.of("worker-1", "worker-2"), List.of("worker-1", "worker-2"));
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask("sender", createPythonCommand(probe, "task.send('receiver', b''); task.receive()"))
        .sendsTo("receiver");
    // Only the first attempt, which the partition separates from the sender, has a short timeout.
    workflow
        .addTask(
            "receiver",
            createPythonCommand(
                probe, "task.receive(timeout=$((FREEZEFRAME_ATTEMPT == 1 ? 2 : 600)))"))
        .sendsTo("sender");
    List.of("worker-3", "worker-4").forEach(cluster::terminateNode);
    TestRun run = workflow.submit();
    probe.waitForStart("sender");
    probe.waitForStart("receiver");

    HostNames.startResolvingNodes(cluster);

    run.waitUntilSucceeded();
  }

  @Test
  void receiveThatAPartitionHoldsTruncatesNoOutput() throws IOException {
    partitionWorkers(List.of("worker-1", "worker-2"), List.of("worker-1", "worker-2"));
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("sender", probe.createCommand("wait_for_gate end")).sendsTo("receiver");
    workflow.writeSource(
        "generate.py",
        """
        import freezeframe
        task = freezeframe.connect()
        for index in range(3):
            print(index, flush=True)
            try:
                task.receive(timeout=0.2)
            except TimeoutError:
                pass
        """);
    workflow
        .addTask("receiver", probe.createCommand("timeout 15 python3 generate.py | sort > rows"))
        .inputs("generate.py")
        .outputs("rows");
    List.of("worker-3", "worker-4").forEach(cluster::terminateNode);
    TestRun run = workflow.submit();
    probe.waitForStart("sender");
    probe.waitForStart("receiver");

    HostNames.startResolvingNodes(cluster);

    run.waitForTaskState("receiver", "succeeded");
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("rows")).isEqualToIgnoringNewLines("012");
  }

  /** The {@code targets} advertise host names that every node but the {@code sources} resolves. */
  private void partitionWorkers(List<String> sources, List<String> targets) throws IOException {
    HostNames.advertiseNames(cluster, targets);
    sources.forEach(cluster::terminateNode);
    HostNames.startUnresolvingNodes(cluster);
  }

  private static String createPythonCommand(TaskProbe probe, String statements) {
    return probe.createCommand(
        "python3 -c \"import freezeframe; task = freezeframe.connect(); " + statements + "\"");
  }
}
