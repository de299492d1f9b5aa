package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A worker whose store has failed neither keeps a task nor lets a run succeed without an output.
 */
class BrokenStoreIT {
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          "--coordinators",
          1,
          "--workers",
          3,
          "--slots",
          1,
          "--set",
          "cluster.artifact-loss-grace-ms=5000");

  @Test
  void aTaskMovesOffAWorkerThatCannotWriteToItsStore() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask("task", probe.createCommand("wait_for_gate write; echo content > output"))
        .outputs("output");
    TestRun run = workflow.submit();
    probe.waitForStart("task");
    String worker = run.getTask("task").path("worker").asText();

    LocalFiles.deleteRecursively(
        new StoredBlobs(cluster).getDataDirectory(worker).resolve("blobs/tmp"));
    probe.openGate("write");

    run.waitUntilSucceeded();
    assertThat(run.getTask("task").path("worker").asText()).isNotEqualTo(worker);
    assertThat(run.readArtifact("output")).isEqualTo("content\n");
  }

  @Test
  void aFinalOutputThatWasLostJustBeforeTheEndIsRebuilt() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("final", "yes $FREEZEFRAME_ATTEMPT | head -c 100000 > data").outputs("data");
    workflow.addTask("last", probe.createCommand("wait_for_gate finish"));
    TestRun run = workflow.submit();
    run.waitForTaskState("final", "succeeded");

    for (Path file : new StoredBlobs(cluster).listFiles("")) {
      Files.delete(file);
    }
    probe.openGate("finish");

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("data")).startsWith("2\n");
  }

  @Test
  void theLogOfAKilledAttemptSurvivesTheRetirementOfItsMachine() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", "echo evidence; " + probe.createCommand("wait_for_gate never"));
    TestRun run = workflow.submit();
    probe.waitForStart("task");
    String workerId = run.getTask("task").path("worker").asText();
    ClusterNode worker =
        cluster.listWorkers().stream()
            .filter(node -> node.id().equals(workerId))
            .findAny()
            .orElseThrow();
    run.runJson("cancel");

    cluster.runJson("drain", worker.machine(), "--timeout", "2m");
    cluster.killNode(workerId);

    assertThat(run.runJson("logs", "task").path("log").asText()).isEqualTo("evidence\n");
  }

  @Test
  void aBriefFaultOfEveryWorkerDoesNotFailTheRun() {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < 3; index++) {
      workflow.addTask("task" + index, "true");
    }
    // Loads the classes that an attempt needs.
    workflow.submit().waitUntilSucceeded();
    TestRun run = workflow.submit("--paused");
    List<ClusterNode> workers = cluster.listWorkers();
    workers.forEach(worker -> setDescriptorLimit(worker, 3));

    run.resumeThroughApi();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> run.getTask("task0").path("attempt").asInt() > 3);
    workers.forEach(worker -> setDescriptorLimit(worker, 1024));

    run.waitUntilSucceeded();
  }

  private static void setDescriptorLimit(ClusterNode worker, int softLimit) {
    CommandRunner.forProgram("prlimit", "--pid", worker.pid())
        .run("--nofile=" + softLimit + ":")
        .expectSuccess();
  }
}
