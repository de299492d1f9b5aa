package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a paused run says about its tasks is true when it says it. */
class LostFrozenTaskIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void partialFreezeNamesATaskAndATaskWithoutItsWorkerIsLost() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("idle", "sleep 600");
    TestRun run = workflow.submit();
    run.waitForTaskState("idle", "running");
    for (int index = 0; index < 30; index++) {
      RunStatus status = run.pauseThroughApi(Duration.ZERO);
      while (status.state() != RunState.FROZEN) {
        assertThat(status.missingTasks()).hasSize(1);
        status = cluster.getClient().getStatus(run.id());
      }
      run.resumeThroughApi();
    }
    run.pause();

    String worker = run.getTask("idle").path("worker").asText();
    cluster.killNode(worker);
    waitUntil(
        "the worker is unreachable",
        () -> run.getStatus().at("/unreachable_workers/0/worker").asText().equals(worker));
    assertThat(run.runCommand("step", "idle").toString())
        .contains("its worker " + worker + " does not answer");
    cluster.start();

    run.waitForTaskState("idle", "lost");
    assertThat(run.getStatus().at("/task_counts/frozen").asInt()).isZero();
    assertThat(run.getStatus().at("/task_counts/lost").asInt()).isOne();
    assertThat(run.readResource("task-map").path("states").asText()).isEqualTo("l");
  }
}
