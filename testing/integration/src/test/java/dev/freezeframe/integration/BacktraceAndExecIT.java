package dev.freezeframe.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@code backtrace} and {@code exec} commands, from the command line to the sandbox. */
class BacktraceAndExecIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void editAtABreakpointThatWasSetAfterTheSaveReachesTheArtifact() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask("rows", probe.createCommand("wait_for_gate write; seq 500000 >rows"))
        .outputs("rows");
    TestRun run = workflow.submit();
    run.waitForTaskState("rows", "running");
    String peer =
        run.getTask("rows").path("worker").asText().equals("worker-1") ? "worker-2" : "worker-1";
    // The save cannot end without its second copy.
    cluster.suspendNode(peer);
    try {
      probe.openGate("write");
      Polling.waitUntil(
          "the save has begun",
          () -> run.getTask("rows").path("waiting_detail").asText().contains("outputs"));
      run.pause();
      run.runJson("break", "rows", "--at", "after");
    } finally {
      cluster.resumeNode(peer);
    }
    run.resumeThroughApi();
    run.waitUntilFrozen();

    run.runCommand("exec", "rows", "--", "sh", "-c", "echo edited >>rows").expectExitCode(0);
    run.resume();

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("rows").lines().toList().getLast()).isEqualTo("edited");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void editThroughASessionThatWasOpenedBeforeTheSaveReachesTheArtifact(boolean staysOpen) {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("rows", probe.createCommand("seq 500000 >rows")).outputs("rows");
    TestRun run = workflow.submit("--paused");
    run.runJson("break", "rows", "--at", "after");
    run.resume();
    run.waitUntilFrozen();
    Path markers = cluster.createDirectory("markers");
    String script =
        probe.createCommand(
            "touch %s/open; wait_for_gate edit; echo edited >>rows; touch %s/edited; wait_for_gate close"
                .formatted(markers, markers));
    var session =
        CompletableFuture.supplyAsync(
            () -> run.runCommand("exec", "rows", "--", "sh", "-c", script),
            Thread::startVirtualThread);
    Polling.waitUntil("exec has started", () -> Files.exists(markers.resolve("open")));
    String peer =
        run.getTask("rows").path("worker").asText().equals("worker-1") ? "worker-2" : "worker-1";
    // The save cannot end without its second copy.
    cluster.suspendNode(peer);
    try {
      run.resumeThroughApi();
      Polling.waitUntil(
          "the save has begun",
          () -> run.getTask("rows").path("waiting_detail").asText().contains("outputs"));
      run.pause();
      run.runJson("break", "row*", "--at", "after");
    } finally {
      cluster.resumeNode(peer);
    }
    run.resumeThroughApi();
    run.waitUntilFrozen();

    probe.openGate("edit");
    Polling.waitUntil("the edit is complete", () -> Files.exists(markers.resolve("edited")));
    if (!staysOpen) {
      probe.openGate("close");
      session.join().expectExitCode(0);
    }
    run.resume();

    run.waitUntilSucceeded();
    probe.openGate("close");
    session.join();
    assertThat(run.readArtifact("rows").lines().toList().getLast()).isEqualTo("edited");
  }

  @Test
  void examinesFrozenTask() {
    TestRun run = startHungTask();
    assertThat(run.runCommand("backtrace", "hung").expectExitCode(2).stderr())
        .contains("not frozen");
    assertThat(run.runCommand("exec", "later").expectExitCode(2).stderr()).contains("not assigned");
    run.pause();

    JsonNode sleepProcess = run.runJson("backtrace", "hung").get("processes").get(0);
    assertThat(sleepProcess.get("command").asText()).isEqualTo("sleep 600");
    assertThat(sleepProcess.at("/threads/0/frames").toString()).contains("nanosleep");

    String input = "0123456789".repeat(500_000);
    CommandResult result =
        cluster
            .getCli()
            .runWithInput(
                input,
                "exec",
                run.id(),
                "hung",
                "--",
                "sh",
                "-c",
                "cat; echo $FREEZEFRAME_TASK >&2; exit 9");
    assertThat(result.exitCode()).isEqualTo(9);
    assertThat(result.stdout()).isEqualTo(input);
    assertThat(result.stderr()).isEqualTo("hung\n");
    assertThat(
            cluster
                .getCli()
                .runWithInput(input, "exec", run.id(), "hung", "--", "head", "-c", "3")
                .expectSuccess()
                .stdout())
        .isEqualTo("012");
    assertThat(run.getState()).isEqualTo("frozen");
  }

  @Test
  void revocationEndsAnOpenShell() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", "exit 1");
    TestRun run = workflow.submit("--on-failure", "hold");
    run.waitUntilFailed();
    Path config = cluster.createDirectory("alice").resolve("alice.json");
    cluster.getCli().run("token", "create", "alice", "--output", config).expectSuccess();
    Path marker = config.resolveSibling("marker");
    Process shell =
        cluster
            .getCli()
            .createProcessBuilder("exec", "--config", config, run.id(), "link", "--", "sh")
            .start();
    try (PrintStream input = new PrintStream(shell.getOutputStream(), true, UTF_8)) {
      input.println("touch " + marker);
      Polling.waitUntil("the shell has executed a command", () -> Files.deleteIfExists(marker));

      cluster.getCli().run("token", "revoke", "alice").expectSuccess();
      input.println("touch " + marker + "; exit 0");

      Polling.waitUntil("the shell has ended", () -> !shell.isAlive());
      assertThat(marker).doesNotExist();
      assertThat(shell.exitValue()).isNotZero();
    } finally {
      shell.destroyForcibly();
    }
  }

  @Test
  void opensShellOnTerminalInSandboxOfFailedTask() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", "echo evidence >file; exit 1");
    TestRun run = workflow.submit("--on-failure", "hold");
    run.waitUntilFailed();

    String terminalProgram =
        "import os, pty, sys; sys.exit(os.waitstatus_to_exitcode(pty.spawn(sys.argv[1:])))";
    CommandResult result =
        cluster
            .getCli()
            .withEnvironment("TERM", "xterm")
            .withWrapper("python3", "-c", terminalProgram)
            .runWithInput("cat file; tty; exit 7\n", "exec", run.id(), "link");

    assertThat(result.expectExitCode(7).stdout()).contains("evidence\r\n/dev/pts/");
  }

  @Test
  void sandboxOfAFailedTaskIsKeptByDefaultUntilItsRunIsDeleted() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", "echo evidence >kept-file; exit 1");
    TestRun run = workflow.submit();
    run.waitUntilFailed();

    assertThat(run.runJson("exec", "link", "--", "cat", "kept-file").path("stdout").asText())
        .isEqualTo("evidence\n");
    assertThat(findKeptFile()).isNotEmpty();
    run.runJson("delete");
    Awaitility.await().atMost(Polling.TIMEOUT).until(() -> findKeptFile().isEmpty());
  }

  private static String findKeptFile() {
    return CommandRunner.forProgram("find")
        .run(cluster.getDirectory(), "-name", "kept-file")
        .stdout();
  }

  @Test
  void killsCommandWhenClientDisconnects() throws IOException {
    TestRun run = startHungTask();
    Process client =
        cluster
            .getCli()
            .createProcessBuilder(
                "exec", run.id(), "hung", "--", "sh", "-c", "echo $$; exec sleep 600")
            .start();
    String probe = "kill -0 " + client.inputReader(UTF_8).readLine();
    run.runCommand("exec", "hung", "--", "sh", "-c", probe).expectSuccess();

    client.destroyForcibly();

    await()
        .atMost(TIMEOUT)
        .until(() -> run.runCommand("exec", "hung", "--", "sh", "-c", probe).exitCode() == 1);
    run.runJson("cancel");
  }

  private static TestRun startHungTask() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("hung", "touch started; exec sleep 600");
    workflow.addTask("later", "true").needs("hung");
    TestRun run = workflow.submit();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> run.runCommand("exec", "hung", "--", "test", "-e", "started").expectSuccess());
    return run;
  }
}
