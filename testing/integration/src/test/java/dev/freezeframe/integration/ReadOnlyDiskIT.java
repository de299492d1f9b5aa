package dev.freezeframe.integration;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The disk of one of three workers becomes read-only under a task that has an empty log. */
class ReadOnlyDiskIT {
  private static final String WORKER = "worker-3";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 3, "--slots", 1);

  @Test
  void taskRunsAgainOnAnotherWorker(@TempDir Path scratch) throws IOException {
    cluster.terminateNode(WORKER);
    try (var disk = new FaultyDisk(scratch, cluster.getDirectory().resolve(WORKER + "/data"))) {
      cluster.start();
      TaskProbe probe = cluster.createProbe();
      TestWorkflow workflow = cluster.createWorkflow();
      List<String> tasks = List.of("first", "second", "third");
      for (String task : tasks) {
        workflow
            .addTask(
                task, probe.createCommand("wait_for_gate write; (echo > " + task + ") 2>/dev/null"))
            .outputs(task);
      }
      TestRun run = workflow.submit();
      tasks.forEach(probe::waitForStart);
      disk.makeReadOnly();

      probe.openGate("write");

      run.waitUntilSucceeded();
    }
  }
}
