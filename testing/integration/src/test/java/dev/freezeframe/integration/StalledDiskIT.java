package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A worker whose own disk blocks every write does not keep its tasks. */
class StalledDiskIT {
  private static final String WORKER = "worker-3";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 3, "--slots", 1);

  @Test
  void workerIsFencedForAsLongAsItsDiskIsStalled(@TempDir Path scratch) throws IOException {
    cluster.terminateNode(WORKER);
    try (var disk = new FaultyDisk(scratch, cluster.getDirectory().resolve(WORKER + "/data"))) {
      cluster.start();
      TestWorkflow workflow = cluster.createWorkflow();
      for (int index = 0; index < 3; index++) {
        workflow.addTask("task" + index, "echo > output" + index).outputs("output" + index);
      }
      disk.setStalled(true);
      try {
        TestRun run = workflow.submit();
        waitUntil("the worker is fenced", () -> hasState(NodeInfo.State.FENCED));
        run.waitUntilSucceeded();
        assertThat(hasState(NodeInfo.State.FENCED)).isTrue();
      } finally {
        disk.setStalled(false);
      }
      waitUntil("the worker is ready", () -> hasState(NodeInfo.State.READY));
    }
  }

  private static boolean hasState(NodeInfo.State state) {
    return cluster.getClient().listNodes().nodes().stream()
        .anyMatch(node -> node.id().equals(WORKER) && node.state() == state);
  }
}
