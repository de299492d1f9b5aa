package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.Test;

class LargePlanIT {
  @Test
  void planThatExceedsTheLeadersHeapIsRefusedBeforeItIsParsed() {
    try (TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2)) {
      cluster.withEnvironment("FREEZEFRAME_JAVA_OPTIONS", "-Xmx1g").start();
      cluster.withEnvironment("FREEZEFRAME_JAVA_OPTIONS", "");
      TestWorkflow workflow = cluster.createWorkflow();
      for (int index = 0; index < 130; index++) {
        workflow.writeSource("source" + index + ".c", Integer.toString(index));
      }
      for (int index = 0; index < 30_000; index++) {
        workflow.addTask("test/" + index, "true").inputs(".");
      }

      String refusal =
          cluster.runCommand("submit", workflow.writeFile(), "--paused").expectExitCode(2).stdout();

      assertThat(refusal).contains("exceeds the limit");
      assertThat(cluster.runCommand("list").expectSuccess().parseJson().path("runs")).isEmpty();
    }
  }
}
