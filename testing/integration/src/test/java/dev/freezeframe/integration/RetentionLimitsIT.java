package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Finished runs are limited in size, and fenced workers in age. */
class RetentionLimitsIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "--coordinators",
          1,
          "--workers",
          2,
          "--set",
          "retention-seconds=1200",
          "--set",
          "retention-memory-bytes=200000",
          "--set",
          "retention-worker-seconds=1");

  @Test
  void deletesTheOldestRunOnceTheFinishedOnesExceedTheMemoryLimit() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", "true").env("PADDING", "x".repeat(100_000));
    workflow.submit().waitUntilSucceeded();

    TestRun newest = workflow.submit();

    waitUntil(
        "only the newest run is left",
        () -> formatRows(cluster.runJson("list").path("runs"), "run").equals(List.of(newest.id())));
  }

  @Test
  void removesAFencedWorkerWhichCanStillReturn() {
    cluster.killNode("worker-2");
    waitUntil("the fenced worker is removed", () -> cluster.listWorkers().size() == 1);

    cluster.start();

    assertThat(cluster.listWorkers()).map(ClusterNode::state).containsExactly("ready", "ready");
  }
}
