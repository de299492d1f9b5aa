package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A task with channels starts with its peers' clock offset, which must not disturb it forever. */
class InheritedClockOffsetIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void onePauseRerunsATaskWithItsOwnTracerAtMostOnce() throws Exception {
    workflow
        .addTask(
            "sender",
            probe.createCommand(
                "echo >>$PROBE/attempts; wait_for_gate end; strace -o /dev/null true"))
        .sendsTo("receiver");
    workflow.addTask("receiver", probe.createCommand("wait_for_gate end"));
    TestRun run = workflow.submit();
    probe.waitForLines("attempts", 1);
    run.pause();
    Thread.sleep(Duration.ofSeconds(3));
    run.resumeThroughApi();

    probe.openGate("end");

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> probe.readLines("attempts").size() > 5 || run.getState().equals("succeeded"));
    assertThat(probe.readLines("attempts")).hasSizeLessThanOrEqualTo(2);
    run.waitUntilSucceeded();
  }
}
