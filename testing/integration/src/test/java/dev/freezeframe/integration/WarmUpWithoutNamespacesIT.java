package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The stops with which a new worker warms up affect no task. */
class WarmUpWithoutNamespacesIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--sandbox", "none");

  @Test
  void firstTaskWithAnUntaggedOrphanIsNotRerun() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("owner", "(prlimit --locks=5 sleep 0.5 &); sleep 1");

    assertThat(workflow.submit().waitUntilSucceeded().path("extra_retries")).isEmpty();
  }
}
