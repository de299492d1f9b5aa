package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitForValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Inputs reach the worker of a task before that task is ready. */
class EarlyInputsIT {
  private static final int PRODUCER_COUNT = 6;
  private static final int FILES_PER_PRODUCER = 50;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 6, "--machines", 3, "--slots", 1);

  @Test
  void prefetchesTheInputsOfAHighFanInTaskAndReplacesThoseThatAreThenDamaged() throws IOException {
    StoredBlobs blobs = new StoredBlobs(cluster);
    TaskProbe probe = cluster.createProbe();
    TestRun run = submitJoin(probe, FILES_PER_PRODUCER, 70_000);
    List<String> digests =
        waitForArtifacts(run, FILES_PER_PRODUCER).stream()
            .map(artifact -> artifact.path("sha256").asText())
            .toList();

    ClusterNode worker =
        waitForValue(
                "one worker has every input",
                () -> findWorkerWithBlobs(blobs, digests),
                Optional::isPresent)
            .orElseThrow();
    for (String digest : digests) {
      // Two copies are pinned, so a third is prefetched.
      if (blobs.listFiles(digest).size() == 3) {
        StoredBlobs.corruptFile(
            new StoredBlobs(cluster, List.of(worker)).listFiles(digest).getFirst());
      }
    }
    probe.openGate("consume");
    run.waitUntilSucceeded();

    assertThat(run.getTask("consumer").path("worker").asText()).isEqualTo(worker.id());
    assertThat(probe.listStartedAttempts("consumer")).containsExactly(1);
  }

  @Test
  void sendsTheReplicasOfLargeOutputsToTheMachineOfTheirConsumer() {
    assumeTrue(
        cluster.getDirectory().toFile().getUsableSpace() > 17L << 30,
        "replicas avoid a disk that has less than twice its headroom free");
    TaskProbe probe = cluster.createProbe();
    TestRun run = submitJoin(probe, 1, 16 << 20);
    List<JsonNode> artifacts = waitForArtifacts(run, 1);
    probe.openGate("consume");
    run.waitUntilSucceeded();

    String worker = run.getTask("consumer").path("worker").asText();
    String machine =
        cluster.listWorkers().stream()
            .filter(node -> node.id().equals(worker))
            .findFirst()
            .orElseThrow()
            .machine();
    assertThat(artifacts)
        .allSatisfy(
            artifact ->
                assertThat(artifact.path("machines").valueStream().map(JsonNode::asText))
                    .hasSize(2)
                    .doesNotHaveDuplicates()
                    .contains(machine));
  }

  /** The consumer checks the files of all producers once the gate "consume" is open. */
  private static TestRun submitJoin(TaskProbe probe, int filesPerProducer, int fileBytes) {
    TestWorkflow workflow = cluster.createWorkflow();

    workflow.addTask("gate", probe.createCommand("wait_for_gate consume"));
    TestWorkflow.TaskBuilder consumer =
        workflow
            .addTask("consumer", probe.createCommand("sha256sum --quiet -c *.sha256"))
            .needs("gate");
    for (int producer = 0; producer < PRODUCER_COUNT; producer++) {
      String name = "producer" + producer;
      String[] files =
          IntStream.range(0, filesPerProducer)
              .mapToObj(index -> name + "-" + index)
              .toArray(String[]::new);
      workflow
          .addTask(
              name,
              """
              for file in $FILES; do head -c $BYTES /dev/urandom > $file; done
              sha256sum $FILES > $FREEZEFRAME_TASK.sha256
              # Only a blob over 64 KiB has a file of its own, which StoredBlobs can find.
              yes '#' | head -c 70000 >> $FREEZEFRAME_TASK.sha256
              """)
          .env("FILES", String.join(" ", files))
          .env("BYTES", fileBytes)
          .outputs(files)
          .outputs(name + ".sha256");

      consumer.inputs(files).inputs(name + ".sha256");
    }
    return workflow.submit();
  }

  private static List<JsonNode> waitForArtifacts(TestRun run, int filesPerProducer) {
    return waitForValue(
        "every output is saved",
        () -> run.readResource("artifacts").path("artifacts").valueStream().toList(),
        artifacts -> artifacts.size() == PRODUCER_COUNT * (filesPerProducer + 1));
  }

  private static Optional<ClusterNode> findWorkerWithBlobs(StoredBlobs blobs, List<String> digests)
      throws IOException {
    for (ClusterNode worker : blobs.workers()) {
      Set<String> stored =
          new StoredBlobs(cluster, List.of(worker))
              .listFiles("").stream()
                  .map(file -> file.getFileName().toString().replaceFirst("-.*", ""))
                  .collect(Collectors.toSet());
      if (stored.containsAll(digests)) {
        return Optional.of(worker);
      }
    }
    return Optional.empty();
  }
}
