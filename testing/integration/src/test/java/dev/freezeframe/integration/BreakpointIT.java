package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Breakpoints at each location, their conditions, and stepping. */
class BreakpointIT {
  private static final String COUNTING_TASK =
      """
      task = freezeframe.connect(safepoints="cooperative")
      for index in range(10):
          task.set_state("index", index)
          task.safepoint("loop")
          append_line("passed", index)
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void beforeHoldsTheTaskUntilTheResumeAndFreezesTheOthers() throws Exception {
    workflow.addTask("bystander", probe.createCommand("write_heartbeats_until end"));
    workflow.addTask("compile", probe.createCommand("wait_for_gate compile"));
    workflow.addTask("link", probe.createCommand("true")).needs("compile");
    TestRun run = submitWithBreakpoint("li*", "--at", "before");
    probe.waitForHeartbeats("bystander");
    probe.openGate("compile");

    assertThat(formatHits(run.waitUntilFrozen())).containsExactly("link 1 before");
    probe.expectNoHeartbeats("bystander");
    assertThat(probe.listStartedAttempts("link")).isEmpty();

    probe.openGate("end");
    run.resume();
    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("link")).containsExactly(1);
  }

  @Test
  void afterHoldsTheResultBeforeItIsCommitted() {
    workflow.addTask("compile", probe.createCommand("echo object > main.o")).outputs("main.o");
    workflow.addTask("link", probe.createCommand("true")).inputs("main.o");
    TestRun run = submitWithBreakpoint("compile", "--at", "after");

    assertThat(formatHits(run.waitUntilFrozen())).containsExactly("compile 1 after");
    assertThat(formatRows(run.runJson("artifacts").path("artifacts"), "path")).isEmpty();
    assertThat(probe.listStartedAttempts("link")).isEmpty();

    run.resume();
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("main.o")).isEqualTo("object\n");
    assertThat(probe.listStartedAttempts("compile")).containsExactly(1);
  }

  @Test
  void failureHoldsOnlyAFailedTaskAndAResumeCommitsTheFailure() {
    workflow.addTask("good", "true");
    workflow.addTask("bad", "exit 7").needs("good");
    TestRun run = submitWithBreakpoint("*", "--at", "failure");

    assertThat(formatHits(run.waitUntilFrozen())).containsExactly("bad 1 failure");

    run.runCommand("resume");
    assertThat(formatRows(run.waitUntilFailed().path("failures"), "task", "exit_code"))
        .containsExactly("bad 7");
  }

  @Test
  void timeoutHoldsTheTaskWithItsProcessesAlive() {
    workflow.addTask("hung", "sleep 600").timeout("1s");
    TestRun run = submitWithBreakpoint("hung", "--at", "timeout");

    assertThat(formatHits(run.waitUntilFrozen())).containsExactly("hung 1 timeout");
    assertThat(run.runJson("inspect", "hung").path("processes").toString()).contains("sleep");

    run.runCommand("resume");
    assertThat(formatRows(run.waitUntilFailed().path("failures"), "task", "cause"))
        .containsExactly("hung timeout");
  }

  @Test
  void runningHoldsALiveTaskOnceWhenItsLogOutputsAndMemoryMatch() {
    workflow
        .addTask(
            "link",
            probe.createCommand(
                "printf abc >app; wait_for_gate warn; echo slow path; wait_for_gate end"))
        .outputs("app");
    workflow.addTask("quiet", probe.createCommand("wait_for_gate end"));
    TestRun run =
        submitWithBreakpoint(
            "*",
            "--at",
            "running",
            "--if",
            "log.contains('slow') && outputs['app'] == 3 && memory > 1e5");
    probe.waitForStart("quiet");
    probe.openGate("warn");

    assertThat(formatHits(run.waitUntilFrozen())).containsExactly("link 1 running");

    assertThat(run.runCommand("break", "*", "--at", "running").stdout())
        .contains("needs a condition");
    run.resume();
    probe.openGate("end");
    run.waitUntilSucceeded();
  }

  @Test
  void safepointIsHitAtEveryCallUntilItIsDeleted() {
    probe.addPythonTask(workflow, "counter", COUNTING_TASK);
    TestRun run = submitWithBreakpoint("counter", "--at", "safepoint:loop");

    assertThat(formatHits(run.waitUntilFrozen())).containsExactly("counter 1 safepoint:loop");
    assertThat(inspectIndex(run)).isEqualTo("0");
    run.resume();
    run.waitUntilFrozen();
    assertThat(inspectIndex(run)).isEqualTo("1");
    assertThat(probe.readLines("passed")).containsExactly("0");

    List<String> ids = formatRows(run.runJson("break", "--list").path("breakpoints"), "id");
    assertThat(ids).hasSize(1);
    run.runJson("break", "--delete", ids.getFirst());
    run.resume();
    run.waitUntilSucceeded();
  }

  @Test
  void onceIsDeletedByItsFirstHit() {
    probe.addPythonTask(workflow, "counter", COUNTING_TASK);
    TestRun run = submitWithBreakpoint("counter", "--at", "safepoint:loop", "--once");

    run.waitUntilFrozen();
    assertThat(formatRows(run.runJson("break", "--list").path("breakpoints"), "id")).isEmpty();

    run.resume();
    run.waitUntilSucceeded();
  }

  @Test
  void conditionReadsPublishedVariables() {
    probe.addPythonTask(workflow, "counter", COUNTING_TASK);
    TestRun run =
        submitWithBreakpoint("counter", "--at", "safepoint:loop", "--if", "variables.index == 7");

    run.waitUntilFrozen();
    assertThat(inspectIndex(run)).isEqualTo("7");

    run.resume();
    run.waitUntilSucceeded();
  }

  @Test
  void conditionReadsTheAttemptAndTheExitCode() {
    workflow.addTask("flaky", "exit $((3 - FREEZEFRAME_ATTEMPT))").retries(2);
    TestRun run =
        submitWithBreakpoint("flaky", "--at", "failure", "--if", "attempt > 1 && exit_code == 1");

    assertThat(formatHits(run.waitUntilFrozen())).containsExactly("flaky 2 failure");

    run.resume();
    run.waitUntilSucceeded();
  }

  @Test
  void hitShowsWhyItsConditionCouldNotBeEvaluated() {
    workflow.addTask("only", "true");
    TestRun run = submitWithBreakpoint("only", "--if", "1 / (attempt - 1) > 5");

    assertThat(run.waitUntilFrozen().at("/breakpoint_hits/0/condition_error").asText())
        .contains("breakpoint 1", "by zero");
    assertThat(cluster.getCli().run("status", run.id()).stdout()).contains("by zero");
  }

  @Test
  void invalidConditionIsRefused() {
    workflow.addTask("only", "true");
    TestRun run = workflow.submit("--paused");

    CommandResult result = run.runCommand("break", "only", "--if", "no_such_name == 1");

    assertThat(result.expectExitCode(2).stdout()).contains("no_such_name");
  }

  @Test
  void stepAdvancesOneTaskToItsNextSafepoint() {
    workflow.addTask("bystander", probe.createCommand("write_heartbeats_until end"));
    probe.addPythonTask(workflow, "counter", "wait_for_gate('count')\n" + COUNTING_TASK);
    TestRun run = submitWithBreakpoint("counter", "--at", "safepoint:loop", "--once");
    probe.waitForHeartbeats("bystander");
    probe.openGate("count");
    run.waitUntilFrozen();
    Map<String, Integer> heartbeatCounts = probe.countHeartbeats("bystander");

    for (int index = 1; index <= 3; index++) {
      assertThat(run.runJson("step", "counter").path("state").asText()).isEqualTo("frozen");
      assertThat(inspectIndex(run)).isEqualTo(Integer.toString(index));
      assertThat(probe.readLines("passed")).hasSize(index);
    }
    assertThat(probe.countHeartbeats("bystander")).isEqualTo(heartbeatCounts);

    probe.openGate("end");
    run.resume();
    run.waitUntilSucceeded();
  }

  @Test
  void stepRunsAnUnmodifiedCommandToItsExitWithoutStartingItsConsumer() {
    workflow.addTask("compile", probe.createCommand("echo object > main.o")).outputs("main.o");
    workflow.addTask("link", probe.createCommand("true")).inputs("main.o");
    TestRun run = submitWithBreakpoint("compile", "--at", "before");
    run.waitUntilFrozen();

    assertThat(run.runJson("step", "compile").path("state").asText()).isEqualTo("frozen");
    assertThat(probe.listStartedAttempts("compile")).containsExactly(1);
    assertThat(probe.listStartedAttempts("link")).isEmpty();

    run.resume();
    run.waitUntilSucceeded();
  }

  @Test
  void stepReceivesEveryMessageInFlightBeforeItEndsAtABlockingReceive() {
    probe
        .addPythonTask(
            workflow,
            "sender",
            """
            task = freezeframe.connect(safepoints="cooperative")
            for _ in range(40):
                task.send("receiver", bytes(300_000))
            append_line("sent", "")
            task.receive()
            """)
        .sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "receiver",
            """
            task = freezeframe.connect(safepoints="cooperative")
            wait_for_gate("start")
            task.safepoint("start")
            while task.receive():
                pass
            """)
        .sendsTo("sender");
    TestRun run = submitWithBreakpoint("receiver", "--at", "safepoint:start");
    probe.waitForLines("sent", 1);
    probe.openGate("start");
    run.waitUntilFrozen();

    assertThat(run.runJson("step", "receiver").path("state").asText()).isEqualTo("frozen");

    assertThat(formatRows(run.runJson("channels").path("channels"), "sender", "received"))
        .contains("sender 40");
    run.runJson("cancel");
  }

  private TestRun submitWithBreakpoint(Object... breakArguments) {
    TestRun run = workflow.submit("--paused");
    run.runJson("break", breakArguments);
    run.resume();
    return run;
  }

  private static List<String> formatHits(JsonNode status) {
    return formatRows(status.path("breakpoint_hits"), "task", "attempt", "at");
  }

  private static String inspectIndex(TestRun run) {
    return run.runJson("inspect", "counter").path("variables").path("index").toString();
  }
}
