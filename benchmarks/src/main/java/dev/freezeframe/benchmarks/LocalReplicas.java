package dev.freezeframe.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.client.FreezeframeClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The coordinator processes of the cluster that {@code local start} runs in {@code directory}. */
record LocalReplicas(FreezeframeClient client, Path directory) {
  private static final String LAUNCHER_PROPERTY = "freezeframe.launcher";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Covers the workers' longest delay before they connect to a restarted replica. */
  private static final Duration RECONNECTION_TIME = Duration.ofSeconds(5);

  ProcessHandle findLeaderProcess() {
    return getProcess(
        client.listNodes().nodes().stream().filter(NodeInfo::leader).findFirst().orElseThrow());
  }

  List<ProcessHandle> listReplicaProcesses() {
    return client.listNodes().nodes().stream()
        .filter(node -> node.role() == NodeInfo.Role.COORDINATOR)
        .map(this::getProcess)
        .toList();
  }

  /** Refuses a process ID that belongs to another machine or cluster. */
  private ProcessHandle getProcess(NodeInfo replica) {
    String nodeDirectory = directory.resolve(replica.id()).toString();
    return ProcessHandle.of(requireNonNull(replica.pid()))
        .filter(
            process ->
                process.info().arguments().stream()
                    .flatMap(Stream::of)
                    .anyMatch(nodeDirectory::equals))
        .orElseThrow(
            () ->
                new IllegalStateException(
                    replica.id() + " is not a local process in " + nodeDirectory));
  }

  void restartReplica(ProcessHandle killed) throws IOException, InterruptedException {
    restartReplicas(List.of(killed));
  }

  void restartReplicas(List<ProcessHandle> killed) throws IOException, InterruptedException {
    // A zombie counts as alive, but has no arguments.
    while (killed.stream().anyMatch(process -> process.info().arguments().isPresent())) {
      Thread.sleep(POLL_INTERVAL);
    }
    int exitCode =
        new ProcessBuilder(
                requireNonNull(System.getProperty(LAUNCHER_PROPERTY), LAUNCHER_PROPERTY),
                "local",
                "start",
                "--directory",
                directory.toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException("local start exited with code " + exitCode);
    }
    Thread.sleep(RECONNECTION_TIME);
  }
}
