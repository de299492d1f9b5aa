package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitForValue;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Lost copies of an artifact are replaced, and its producer runs again only if none is left. */
class ArtifactRepairIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "--coordinators",
          1,
          "--workers",
          4,
          "--slots",
          2,
          "--set",
          "cluster.artifact-loss-grace-ms=5000");

  private StoredBlobs blobs;
  private TaskProbe probe;
  private TestRun run;
  private List<String> holders;

  /** Leaves the run frozen between the producer and the consumer of a small and a large file. */
  @BeforeEach
  void produceArtifacts() {
    blobs = new StoredBlobs(cluster.start());
    probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "producer",
            probe.createCommand("head -c 1000000 /dev/urandom > data; sha256sum data > digest"))
        .outputs("data", "digest");
    workflow.addTask("gate", probe.createCommand("wait_for_gate consume")).needs("producer");
    workflow.addTask("consumer", "sha256sum -c digest").inputs("data", "digest").needs("gate");
    run = workflow.submit();
    probe.waitForStart("gate");
    run.pauseThroughApi();
    holders = listHolders();
  }

  @Test
  void replacesTheCopyOfAFencedWorker() throws IOException {
    cluster.killNode(holders.getFirst());

    waitForValue(
        "another worker has a copy",
        this::listHolders,
        current -> current.size() == 2 && !current.contains(holders.getFirst()));

    wipeWorkers(holders);
    finishAndExpectProducerAttempts(1);
  }

  @Test
  void replacesTheCopyOfAWorkerThatReturnsWithAnEmptyDisk() throws IOException {
    wipeWorkers(List.of(holders.getFirst()));

    waitUntil(
        "two workers have a copy",
        () -> blobs.listFiles(getDigest()).size() == 2 && listHolders().size() == 2);

    wipeWorkers(List.of(holders.getLast()));
    finishAndExpectProducerAttempts(1);
  }

  @Test
  void keepsTheCopiesOfRestartedWorkers() {
    holders.forEach(cluster::killNode);
    cluster.start();

    assertThat(
            waitForValue(
                "both holders are audited", this::listHolders, current -> current.size() == 2))
        .isEqualTo(holders);
    finishAndExpectProducerAttempts(1);
  }

  @Test
  void movesCopiesOffDrainedMachines() throws IOException {
    List<String> machines =
        getArtifact().path("machines").valueStream().map(JsonNode::asText).toList();
    machines.forEach(machine -> cluster.runCommand("drain", machine));

    waitForValue(
        "other workers have the copies",
        this::listHolders,
        current -> current.size() == 2 && Collections.disjoint(current, holders));

    wipeWorkers(holders);
    machines.forEach(machine -> cluster.runJson("drain", machine, "--undo"));
    finishAndExpectProducerAttempts(1);
  }

  @Test
  void rerunsTheProducerWhenEveryDiskIsLost() throws IOException {
    wipeWorkers(holders);

    finishAndExpectProducerAttempts(1, 2);
  }

  @Test
  void rerunsTheProducerWhenEveryCopyIsCorrupt() throws IOException {
    for (Path file : blobs.listFiles(getDigest())) {
      StoredBlobs.corruptFile(file);
    }

    finishAndExpectProducerAttempts(1, 2);
  }

  @Test
  void namesLostSourcesAsTheReasonForWaiting() throws IOException {
    finishAndExpectProducerAttempts(1);
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("source", "content");
    workflow.addTask("reader", "cat source").inputs("source");
    TestRun readerRun = workflow.submit("--paused");

    wipeWorkers(blobs.workers().stream().map(ClusterNode::id).toList());
    readerRun.resumeThroughApi();

    waitUntil(
        "the task names the sources",
        () ->
            readerRun
                .getTask("reader")
                .toString()
                .contains("sources, of which no copy is reachable"));
    readerRun.runJson("cancel");
  }

  private void finishAndExpectProducerAttempts(Integer... expectedAttempts) {
    probe.openGate("consume");
    run.resumeThroughApi();
    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("producer")).containsExactly(expectedAttempts);
    assertThat(run.downloadArtifacts().resolve("data")).hasDigest("SHA-256", getDigest());
  }

  private void wipeWorkers(List<String> workers) throws IOException {
    workers.forEach(cluster::killNode);
    for (String worker : workers) {
      LocalFiles.deleteRecursively(blobs.getDataDirectory(worker));
    }
    cluster.start();
  }

  private List<String> listHolders() {
    List<String> machines =
        getArtifact().path("machines").valueStream().map(JsonNode::asText).toList();
    return blobs.workers().stream()
        .filter(worker -> machines.contains(worker.machine()))
        .map(ClusterNode::id)
        .toList();
  }

  private String getDigest() {
    return getArtifact().path("sha256").asText();
  }

  private JsonNode getArtifact() {
    return run.readResource("artifacts")
        .path("artifacts")
        .valueStream()
        .filter(artifact -> artifact.path("path").asText().equals("data"))
        .findFirst()
        .orElseThrow();
  }
}
