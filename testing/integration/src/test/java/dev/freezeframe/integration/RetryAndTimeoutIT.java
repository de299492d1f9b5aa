package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static dev.freezeframe.fixture.Polling.waitForValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Retries and timeouts, and the rule that debugging does not fail a build. */
class RetryAndTimeoutIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void retryStartsInAnEmptyDirectory() {
    String script = "echo $FREEZEFRAME_ATTEMPT >> result; [ $FREEZEFRAME_ATTEMPT = 3 ]";
    workflow.addTask("flaky", probe.createCommand(script)).outputs("result").retries(2);

    TestRun run = workflow.submit();

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("flaky")).containsExactly(1, 2, 3);
    assertThat(run.readArtifact("result")).isEqualTo("3\n");
  }

  @Test
  void lastFailureIsReportedWithItsExitCodeAndLog() {
    workflow.addTask("broken", "echo error in $FREEZEFRAME_ATTEMPT >&2; exit 5").retries(1);

    JsonNode failures = workflow.submit().waitUntilFailed().path("failures");

    assertThat(formatRows(failures, "task", "attempt", "exit_code")).containsExactly("broken 2 5");
    assertThat(failures.path(0).path("log_tail").asText()).contains("error in 2");
  }

  @Test
  void missingOutputFailsTheTaskAndIsNamed() {
    workflow.addTask("compile", "true").outputs("obj/main.o");

    assertThat(workflow.submit().waitUntilFailed().path("failures").toString())
        .contains("obj/main.o");
  }

  @Test
  void failureAfterAFreezeThatDisturbedNothingIsNotRetried() {
    workflow.addTask("test", probe.createCommand("wait_for_gate exit; exit 124"));
    TestRun run = workflow.submit();
    probe.waitForStart("test");

    run.pause();
    run.resume();
    probe.openGate("exit");

    assertThat(run.waitUntilFailed().path("extra_retries")).isEmpty();
    assertThat(probe.listStartedAttempts("test")).containsExactly(1);
  }

  @Test
  void restartConsumesNoRetry() {
    String script = "[ $FREEZEFRAME_ATTEMPT = 1 ] && sleep 600; [ $FREEZEFRAME_ATTEMPT = 3 ]";
    workflow.addTask("flaky", probe.createCommand(script)).retries(1);
    TestRun run = workflow.submit();
    probe.waitForStart("flaky");

    run.runJson("restart", "flaky");

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("flaky")).containsExactly(1, 2, 3);
  }

  @Test
  void timeoutKillsEveryProcessOfTheTask() throws Exception {
    workflow
        .addTask("hung", probe.createCommand("write_heartbeats_until never & sleep 600"))
        .timeout("2s");

    JsonNode failures = workflow.submit().waitUntilFailed().path("failures");

    assertThat(formatRows(failures, "task", "cause")).containsExactly("hung timeout");
    probe.expectNoHeartbeats("hung");
  }

  @Test
  void cooperativeTaskThatRunsOnInAPauseKeepsItsTimeout() {
    String body =
        "task = freezeframe.connect('cooperative'); append_line('connected', ''); wait_for_gate('end')";
    probe.addPythonTask(workflow, "hung", body).timeout("10s");
    TestRun run = workflow.submit();
    probe.waitForLines("connected", 1);

    run.pauseThroughApi(Duration.ZERO);
    run.waitUntilFrozen();
    run.resume();

    assertThat(formatRows(run.waitUntilFailed().path("failures"), "task", "cause"))
        .containsExactly("hung timeout");
  }

  @Test
  void timeoutOfACooperativeTaskExcludesTheTimeOfAHeldCall() throws Exception {
    String body =
        """
        task = freezeframe.connect("cooperative")
        if os.fork() == 0:
            other = freezeframe.connect("cooperative")
            append_line("connected", "")
            wait_for_gate("call")
            other.safepoint("child")
            os._exit(0)
        os.wait()
        """;
    probe.addPythonTask(workflow, "parent", body).timeout("10s");
    TestRun run = workflow.submit();
    probe.waitForLines("connected", 1);

    run.pauseThroughApi(Duration.ZERO);
    waitForValue(
        "the worker waits for a safepoint",
        () -> formatRows(run.getStatus().path("missing_tasks"), "reason"),
        List.of("not_at_safepoint")::equals);
    probe.openGate("call");
    Thread.sleep(Duration.ofSeconds(11));
    run.resume();

    run.waitUntilSucceeded();
  }

  @Test
  void taskAndReceiveTimeoutsExcludeFrozenTime() throws Exception {
    probe
        .addPythonTask(
            workflow,
            "sender",
            "wait_for_gate('send')\nfreezeframe.connect().send('receiver', b'')")
        .sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "receiver",
            """
            task = freezeframe.connect()
            append_line("connected", "")
            assert task.receive(timeout=10) is not None
            """)
        .timeout("10s");
    TestRun run = workflow.submit();
    probe.waitForLines("connected", 1);

    run.pause();
    Thread.sleep(Duration.ofSeconds(11));
    probe.openGate("send");
    run.resume();

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("receiver")).containsExactly(1);
  }
}
