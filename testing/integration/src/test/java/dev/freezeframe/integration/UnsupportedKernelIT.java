package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Workers that take their kernel for one that is too old for virtual time. */
class UnsupportedKernelIT {
  private static final String OBSTACLE = "virtual time needs x86-64 and Linux 5.19";

  /** Exceeds the 2 s for which a stop may stay visible. */
  private static final Duration PAUSE_LENGTH = Duration.ofMillis(2500);

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2)
          .withEnvironment("FREEZEFRAME_JAVA_OPTIONS", "-Dos.version=5.15.0");

  @Test
  void workerWarnsAtItsStart() throws IOException {
    assertThat(cluster.readNodeLog("worker-1"))
        .contains("This worker cannot stop the clocks of tasks", OBSTACLE);
  }

  @Test
  void longPauseStopsTheTaskAndDiscardsItsResult() throws InterruptedException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "test",
            probe.createCommand("write_heartbeats_until end; echo $FREEZEFRAME_ATTEMPT >result"))
        .outputs("result");
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("test");

    run.pause();
    probe.expectNoHeartbeats("test");
    Thread.sleep(PAUSE_LENGTH);
    probe.openGate("end");
    run.resume();

    JsonNode reruns = run.waitUntilSucceeded().path("extra_retries");
    assertThat(run.readArtifact("result")).isEqualTo("2\n");
    assertThat(formatRows(reruns, "task", "count")).containsExactly("test 1");
    assertThat(reruns.path(0).path("reason").asText()).contains(OBSTACLE);
  }
}
