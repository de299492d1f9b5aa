package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Old finished runs are deleted together with their blobs. */
class RetentionIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "--coordinators", 1, "--workers", 2, "--slots", 2, "--set", "retention-run-count=1");

  @Test
  void collectsExpiredRunsAndSparesAPausedRunThatSharesTheirBlobs() {
    StoredBlobs blobs = new StoredBlobs(cluster);
    TaskProbe probe = cluster.createProbe();
    TestWorkflow gated = createWorkflow();
    gated.addTask("gate", probe.createCommand("wait_for_gate finish")).needs("producer");
    TestRun paused = gated.submit();
    probe.waitForStart("gate");
    paused.pauseThroughApi();
    TestRun expired = createWorkflow().submit();
    expired.waitUntilSucceeded();
    String uniqueDigest = expired.readArtifact("digest").substring(0, 64);

    TestRun newest = createWorkflow().submit();

    waitUntil("the expired run's blob is deleted", () -> blobs.listFiles(uniqueDigest).isEmpty());
    assertThat(formatRows(cluster.runJson("list").path("runs"), "run"))
        .containsExactlyInAnyOrder(paused.id(), newest.id());
    assertThat(paused.downloadArtifacts().resolve("shared")).hasContent("shared");
  }

  private static TestWorkflow createWorkflow() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "producer",
            "echo shared > shared; head -c 100000 /dev/urandom > unique; sha256sum unique > digest")
        .outputs("shared", "unique", "digest");
    return workflow;
  }
}
