package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Submission, pause expiry and cancellation. */
class RunControlIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 2);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void pauseEndsWhenItsTimeToLiveExpires() {
    workflow.addTask("loop", probe.createCommand("write_heartbeats_until end"));
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("loop");
    Instant pauseTime = Instant.now();

    run.runJson("pause", "--ttl", "4s", "--reason", "lunch", "--timeout", Polling.TIMEOUT_ARGUMENT);
    probe.openGate("end");

    run.waitUntilSucceeded();
    assertThat(Instant.now()).isAfter(pauseTime.plusSeconds(4));
    assertThat(run.runJson("history").toString()).contains("lunch", "resume");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelKillsEveryProcessAndStartsNothing(boolean paused) {
    String marker = UUID.randomUUID().toString();
    workflow.addTask("first", probe.createCommand("sh -c 'sleep 600; :' " + marker + " & wait"));
    workflow.addTask("second", probe.createCommand("true")).needs("first");
    TestRun run = workflow.submit();
    waitUntil("the task has a child process", () -> hasProcessWithArgument(marker));
    if (paused) {
      run.pause();
    }

    run.runCommand("cancel");

    assertThat(run.waitUntilFailed().path("state").asText()).isEqualTo("cancelled");
    waitUntil("the task's processes are gone", () -> !hasProcessWithArgument(marker));
    assertThat(probe.listStartedAttempts("second")).isEmpty();
  }

  @Test
  void frozenTasksGiveTheirSlotsToOtherRuns() {
    String[] taskIds = {"a", "b", "c", "d"};
    for (String taskId : taskIds) {
      workflow.addTask(taskId, probe.createCommand("write_heartbeats_until end"));
    }
    TestRun frozenRun = workflow.submit();
    probe.waitForHeartbeats(taskIds);
    frozenRun.pause();

    TestWorkflow otherWorkflow = cluster.createWorkflow();
    otherWorkflow.addTask("other", "true");
    otherWorkflow.submit().waitUntilSucceeded();

    assertThat(frozenRun.getState()).isEqualTo("frozen");
    probe.openGate("end");
    frozenRun.resume();
    frozenRun.waitUntilSucceeded();
  }

  @Test
  void repeatedSubmissionWithOneIdempotencyKeyCreatesOneRun() {
    workflow.addTask("only", probe.createCommand("true"));

    TestRun first = workflow.submit("--idempotency-key", "nightly-1");
    TestRun second = workflow.submit("--idempotency-key", "nightly-1");

    assertThat(second.id()).isEqualTo(first.id());
    first.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("only")).containsExactly(1);
  }

  @Test
  void idempotencyKeyOfASubmissionThatMayUseTheCacheIsRefusedWithNoCache() {
    workflow.addTask("only", "true").cache();
    workflow.submit("--idempotency-key", "nightly-2");

    CommandResult result =
        cluster.runCommand(
            "submit", workflow.writeFile(), "--idempotency-key", "nightly-2", "--no-cache");

    assertThat(result.expectExitCode(2).stderr()).contains("nightly-2");
  }

  @Test
  void invalidWorkflowIsRefusedWithFileAndLine() {
    Path file = workflow.writeSource("bad.yaml", "tasks:\n  a:\n    run: 'true'\n    retrys: 1\n");
    int runCount = formatRows(cluster.runJson("list").path("runs"), "run").size();

    CommandResult result = cluster.getCli().run("submit", file);

    assertThat(result.expectExitCode(2).stderr()).contains("bad.yaml:4", "retrys");
    assertThat(cluster.runJson("list").path("runs")).hasSize(runCount);
  }

  private static boolean hasProcessWithArgument(String argument) {
    return ProcessHandle.allProcesses()
        .flatMap(process -> process.info().arguments().stream())
        .anyMatch(arguments -> List.of(arguments).contains(argument));
  }
}
