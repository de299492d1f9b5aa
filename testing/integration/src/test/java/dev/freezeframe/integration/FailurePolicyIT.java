package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each value of {@code --on-failure}, and the repair of a failed run. */
class FailurePolicyIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @BeforeEach
  void addTasks() {
    String linkScript =
        "wait_for_gate link; echo evidence > link.map; [ $LIBS ] && echo $LIBS > app";
    workflow.addTask("compile", probe.createCommand("echo object > main.o")).outputs("main.o");
    workflow.addTask("link", probe.createCommand(linkScript)).inputs("main.o").outputs("app");
    workflow.addTask("test", probe.createCommand("cp app result")).inputs("app").outputs("result");
    workflow.addTask("docs", probe.createCommand("write_heartbeats_until docs"));
    workflow.addTask("publish", probe.createCommand("true")).needs("docs");
  }

  @Test
  void stopEndsTheRunAndItsOtherTasks() throws Exception {
    TestRun run = submitAndFailLink("stop");

    assertThat(formatRows(run.waitUntilFailed().path("failures"), "task")).containsExactly("link");
    probe.expectNoHeartbeats("docs");
    assertThat(probe.listStartedAttempts("publish")).isEmpty();
    assertThat(probe.listStartedAttempts("test")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"continue", "hold"})
  void independentTasksFinish(String policy) {
    TestRun run = submitAndFailLink(policy);
    run.waitForTaskState("link", "failed");
    assertThat(run.getState()).isEqualTo("running");
    probe.openGate("docs");

    run.waitUntilFailed();
    assertThat(run.getTask("publish").path("state").asText()).isEqualTo("succeeded");
    assertThat(probe.listStartedAttempts("test")).isEmpty();
  }

  @Test
  void holdKeepsTheSandboxOfTheFailedTask() {
    TestRun run = submitAndFailLink("hold");
    probe.openGate("docs");
    run.waitUntilFailed();

    CommandResult result = cluster.getCli().run("exec", run.id(), "link", "--", "cat", "link.map");

    assertThat(result.expectSuccess().stdout()).isEqualTo("evidence\n");
  }

  @Test
  void freezePausesTheRunAtTheFailure() throws Exception {
    TestRun run = submitAndFailLink("freeze");

    assertThat(formatRows(run.waitUntilFrozen().path("breakpoint_hits"), "task", "at"))
        .containsExactly("link failure");
    probe.expectNoHeartbeats("docs");

    run.runJson("restart", "link", "--command", "echo replaced > app");
    probe.openGate("docs");
    run.resume();
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("result")).isEqualTo("replaced\n");
    assertThat(probe.listStartedAttempts("docs")).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stop", "continue", "hold"})
  void restartOfAFailedRunKeepsItsSuccesses(String policy) {
    TestRun run = submitAndFailLink(policy);
    run.waitForTaskState("link", "failed");
    probe.openGate("docs");
    run.waitUntilFailed();

    run.runJson("restart", "link", "--env", "LIBS=-lm");

    assertThat(run.waitUntilSucceeded().path("overrides").toString()).contains("link", "LIBS");
    assertThat(run.readArtifact("result")).isEqualTo("-lm\n");
    assertThat(probe.listStartedAttempts("compile")).containsExactly(1);
    assertThat(probe.listStartedAttempts("link")).containsExactly(1, 2);
  }

  private TestRun submitAndFailLink(String policy) {
    TestRun run = workflow.submit("--on-failure", policy);
    probe.waitForHeartbeats("docs");
    probe.openGate("link");
    return run;
  }
}
