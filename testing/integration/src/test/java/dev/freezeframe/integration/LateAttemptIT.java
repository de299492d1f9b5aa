package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The worker of the task {@code late} is throttled until a second attempt has started. */
class LateAttemptIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 3, "--set", "cluster.lease-ms=20000");

  private static final Duration STOP_DURATION = Duration.ofMillis(700);
  private static final Duration RUN_DURATION = Duration.ofMillis(50);
  private static final Duration THROTTLE_TIMEOUT = Duration.ofMinutes(2);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void movedAttemptEndsBeforeTheNextStarts() throws InterruptedException {
    addLateTask();
    TestRun run = startSecondAttempt();

    probe.expectNoHeartbeats("late-1");
    probe.openGate("end-2");

    run.waitUntilSucceeded();
    expectResult(run, 2, "moved");
    assertThat(run.runCommand("explain", "late").stdout()).contains("moved to another machine");
  }

  @Test
  void duplicateFreezesAndItsResultCounts() throws InterruptedException {
    addLateTask().speculate();
    TestRun run = startSecondAttempt();
    probe.waitForHeartbeats("late-1", "late-2");

    run.pause();
    probe.expectNoHeartbeats("late-1", "late-2");
    run.resume();
    probe.waitForHeartbeats("late-1", "late-2");
    probe.openGate("end-2");

    run.waitUntilSucceeded();
    expectResult(run, 2, "replaced");
  }

  @Test
  void execDiscardsTheDuplicateAndARestartSkipsItsNumber() throws InterruptedException {
    addLateTask().speculate();
    TestRun run = startSecondAttempt();

    run.pause();
    run.runCommand("exec", "late", "--", "true").expectSuccess();
    probe.openGate("end-2");
    run.resume();
    probe.waitForHeartbeats("late-1");
    probe.openGate("end-1");
    run.waitUntilSucceeded();
    expectResult(run, 1, "duplicated");

    probe.openGate("end-3");
    run.restartThroughApi("late");
    run.waitUntilSucceeded();
    expectResult(run, 3, "duplicated");
    assertThat(run.runJson("diff", "late").findValuesAsText("attempt")).contains("1", "3");
  }

  private TestWorkflow.TaskBuilder addLateTask() {
    workflow.addTask("consumer", "cp number copy").inputs("number").outputs("copy");
    return workflow
        .addTask(
            "late",
            probe.createCommand(
                """
                printf $FREEZEFRAME_ATTEMPT | tee number
                FREEZEFRAME_TASK=late-$FREEZEFRAME_ATTEMPT
                write_heartbeats_until end-$FREEZEFRAME_ATTEMPT
                """))
        .outputs("number");
  }

  private TestRun startSecondAttempt() throws InterruptedException {
    TestRun run = workflow.submit();
    probe.waitForStart("late");
    String worker = run.getTask("late").path("worker").asText();
    Instant deadline = Instant.now().plus(THROTTLE_TIMEOUT);
    while (probe.listStartedAttempts("late").size() < 2) {
      assertThat(Instant.now()).as("the start of a second attempt").isBefore(deadline);
      cluster.suspendNode(worker);
      Thread.sleep(STOP_DURATION);
      cluster.resumeNode(worker);
      Thread.sleep(RUN_DURATION);
    }
    return run;
  }

  private static void expectResult(TestRun run, int attempt, String outcome) {
    assertThat(run.readArtifact("copy")).isEqualTo(Integer.toString(attempt));
    assertThat(run.runJson("logs", "late").path("log").asText())
        .isEqualTo(Integer.toString(attempt));
    assertThat(run.getTask("late").path("late_attempts").toString())
        .matches(
            "\\[\\{\"attempt\":1,\"outcome\":\"%s\",\"worker\":\"worker-\\d\"}]"
                .formatted(outcome));
  }
}
