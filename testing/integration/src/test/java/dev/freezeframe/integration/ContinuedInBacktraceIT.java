package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static dev.freezeframe.integration.TruthfulFreezeIT.continueProcessesOnWorker;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A foreign SIGCONT for a process that the worker has left to the debugger of a backtrace. */
class ContinuedInBacktraceIT {
  private static final String SLEEP_STATEMENT = "time.sleep(0.01)";
  private static final String BUSY_STATEMENT = "sum(range(100_000))";

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final TaskProbe probe = cluster.createProbe();
  private TestRun run;
  private CompletableFuture<CommandResult> backtrace;

  @AfterEach
  void cancelRun() {
    finishBacktrace();
    run.runJson("cancel");
  }

  @ParameterizedTest
  @ValueSource(strings = {SLEEP_STATEMENT, BUSY_STATEMENT})
  void taskThatSomethingElseContinuesIsReportedMissing(String statement) throws Exception {
    startBacktrace(statement);

    continueProcessesOnWorker(cluster, run, "a");
    finishBacktrace();

    waitUntil("the run is partially frozen", () -> run.getState().equals("partially_frozen"));
    assertThat(formatRows(run.getStatus().path("missing_tasks"), "task", "reason"))
        .containsExactly("a continued_externally");
    probe.expectNoHeartbeats("a");
  }

  @Test
  void backtraceAloneLeavesTheRunFrozen() throws Exception {
    startBacktrace(BUSY_STATEMENT);

    finishBacktrace();

    probe.expectNoHeartbeats("a");
    assertThat(run.runJson("backtrace", "a").at("/processes/0/threads")).isNotEmpty();
    assertThat(run.getState()).isEqualTo("frozen");
  }

  @Test
  @KnownIssue("sigcont-continues-task-with-open-exec")
  void foreignContinueSignalLetsNoTaskExecuteWhileADebuggerStarts() throws Exception {
    startBacktrace(SLEEP_STATEMENT);
    var expectedCounts = probe.countHeartbeats("a");

    continueProcessesOnWorker(cluster, run, "a");

    probe.expectNoHeartbeats("a");
    assertThat(probe.countHeartbeats("a")).isEqualTo(expectedCounts);
  }

  /**
   * Freezes a task that repeats {@code statement}, and holds its debugger before the attachment.
   */
  private void startBacktrace(String statement) throws IOException {
    Path programDirectory = cluster.createDirectory("programs");
    Path debugger = programDirectory.resolve("gdb");
    String script = "touch \"$0.started\"; wait_for_gate attach; exec /usr/bin/gdb \"$@\"";
    Files.writeString(debugger, "#!/bin/sh\n" + probe.createCommand(script));
    assertThat(debugger.toFile().setExecutable(true)).isTrue();
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(workflow, "a", "while True:\n    write_heartbeat()\n    " + statement)
        .env("PATH", programDirectory + ":/usr/bin:/bin");
    run = workflow.submit();
    probe.waitForHeartbeats("a");
    run.pause();
    backtrace =
        CompletableFuture.supplyAsync(
            () -> run.runCommand("backtrace", "a"), Thread::startVirtualThread);
    waitUntil("gdb has started", () -> Files.exists(programDirectory.resolve("gdb.started")));
  }

  private void finishBacktrace() {
    probe.openGate("attach");
    backtrace.join().expectSuccess();
  }
}
