package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The attempts of a worker share a bounded part of its heap for their input directories. */
class LargeInputTreeIT {
  private static final int TASK_COUNT = 32;
  private static final int FILE_COUNT = 30_000;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", TASK_COUNT);

  @Test
  void manyTasksReadOneLargeDirectoryInASmallHeap() throws IOException {
    List<String> workers = cluster.listWorkers().stream().map(ClusterNode::id).toList();
    workers.forEach(cluster::terminateNode);
    cluster.withEnvironment("FREEZEFRAME_JAVA_OPTIONS", "-Xmx128m").start();
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "producer",
            "mkdir tree; cd tree; for index in $(seq %d); do echo $index > $index; done"
                .formatted(FILE_COUNT))
        .outputs("tree");
    for (int index = 0; index < TASK_COUNT; index++) {
      workflow
          .addTask("reader" + index, probe.createCommand("cat tree/1 >> $PROBE/reads"))
          .inputs("tree");
    }
    TestRun run = workflow.submit();

    probe.waitForLines("reads", 1);
    run.runJson("cancel");

    for (String worker : workers) {
      assertThat(cluster.readNodeLog(worker)).doesNotContain("OutOfMemoryError");
    }
  }
}
