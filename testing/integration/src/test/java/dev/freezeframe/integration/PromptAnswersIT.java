package dev.freezeframe.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A command at the prompt acts on what its user saw, and its answer says what happened. */
class PromptAnswersIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @TempDir Path directory;

  /** A client whose input is a pipe, or a pseudo-terminal that {@code script} provides. */
  private final class Client implements AutoCloseable {
    private final Path transcript = directory.resolve("transcript");
    private final Process process;

    Client(ProcessBuilder builder) throws IOException {
      process = builder.redirectErrorStream(true).redirectOutput(transcript.toFile()).start();
    }

    void typeText(String text) throws IOException {
      process.getOutputStream().write(text.getBytes(UTF_8));
      process.getOutputStream().flush();
    }

    void waitForText(String text) {
      Polling.waitUntil(
          "the transcript has " + text, () -> Files.readString(transcript).contains(text));
    }

    @Override
    public void close() {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  @Test
  void restartThatWasTypedBeforeAnotherTasksHitIsRefused() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("compile", "sleep 600");
    workflow.addTask("link", probe.createCommand("write_heartbeats_until end"));
    TestRun run = workflow.submit();
    run.runJson("break", "link", "--at", "after");
    try (var prompt = new Client(cluster.getCli().createProcessBuilder("debug", run.id()))) {
      prompt.typeText("task compile\nrestart --command true");
      prompt.waitForText("Task compile");
      probe.openGate("end");
      prompt.waitForText("Selected task link");

      prompt.typeText("\n");

      prompt.waitForText("Repeat the command");
      assertThat(run.getTask("link").path("attempt").asInt()).isEqualTo(1);
    }
  }

  @Test
  void scriptExitsWithTheOutcomeOfItsLastWait() {
    TestWorkflow failing = cluster.createWorkflow();
    failing.addTask("link", "exit 1");
    runScript(failing.submit("--paused"), "continue").expectExitCode(1);

    TestRun run = submitEndlessTask();
    cluster.killNode(run.getTask("link").path("worker").asText());
    runScript(run, "pause").expectExitCode(3);
  }

  @Test
  void variablesOfAnUnreachableTaskAreUnknown() {
    TestRun run = submitEndlessTask();
    cluster.killNode(run.getTask("link").path("worker").asText());
    run.runCommand("pause");

    CommandResult result = runScript(run, "task link\ninfo locals\nprint balance");

    assertThat(result.expectExitCode(5).stdout())
        .containsSubsequence("info locals", "did not answer", "print balance", "did not answer");
  }

  @Test
  void quotedTaskMayContainTheWordIf() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("throws if empty", "true");
    TestRun run = workflow.submit("--paused");

    runScript(run, "break 'throws if empty'\nbreak \"throws if empty\" if task != 'a if b'")
        .expectSuccess();

    assertThat(run.getStatus().path("breakpoints").findValuesAsText("glob"))
        .containsExactly("throws if empty", "throws if empty");
    assertThat(run.getStatus().at("/breakpoints/1/condition").asText())
        .isEqualTo("task != 'a if b'");
  }

  @Test
  void interruptOnADumbTerminalPausesTheRunOrReachesTheCommand() throws IOException {
    TestRun run = submitEndlessTask();
    try (Client shell =
        startOnTerminal(
            "dumb",
            "exec",
            run.id(),
            "link",
            "--",
            "sh",
            "-c",
            "trap 'echo interrupted' INT; echo ready; while :; do sleep 1; done")) {
      shell.waitForText("ready");
      shell.typeText("\003");
      shell.waitForText("interrupted");
    }
    try (Client prompt = startOnTerminal("dumb", "debug", run.id())) {
      prompt.waitForText("(freezeframe)");
      prompt.typeText("\003");
      prompt.waitForText("frozen, epoch 2");
    }
  }

  @Test
  void interruptPausesTheRunWhileARestartIsPending() throws IOException {
    TestRun run = submitEndlessTask();
    try (Client prompt = startOnTerminal("vt100", "debug", run.id())) {
      prompt.waitForText("(freezeframe)");
      cluster.suspendNode(run.getTask("link").path("worker").asText());
      prompt.typeText("restart link\n");
      Polling.waitUntil("the restart has begun", () -> run.getStatus().path("epoch").asInt() == 2);

      prompt.typeText("\003");

      prompt.waitForText("frozen, epoch 3");
      // The restart's reply comes after 10 s. A pause that had waited for it would follow it.
      assertThat(Files.readString(prompt.transcript))
          .doesNotContainPattern("(?s)Restart .*frozen, epoch 3");
    }
  }

  @Test
  void interruptBeforeTheReplyToContinuePausesTheRun() throws IOException {
    TestRun run = submitEndlessTask();
    run.pause();
    String coordinator = cluster.findLeader().id();
    try (Client prompt = startOnTerminal("vt100", "debug", run.id())) {
      prompt.waitForText("(freezeframe)");
      // Leaves an open connection, on which the next request reaches the suspended coordinator.
      prompt.typeText("break link --at after\n");
      prompt.waitForText("Breakpoint 1");
      cluster.suspendNode(coordinator);
      long queuedBytes = countQueuedBytes();
      prompt.typeText("continue\n");
      Polling.waitUntil("the request is sent", () -> countQueuedBytes() > queuedBytes);
      prompt.typeText("\003");
      prompt.waitForText("^C");
      cluster.resumeNode(coordinator);

      prompt.waitForText("frozen, epoch 4");
    }
  }

  @Test
  @KnownIssue("ctrl-c-with-enter-is-lost")
  void interruptThatArrivesWithTheLineEndsTheCommand() throws IOException {
    TestRun run = submitEndlessTask();
    run.pause();
    try (Client prompt = startOnTerminal("vt100", "debug", run.id())) {
      prompt.waitForText("(freezeframe)");

      prompt.typeText("continue\n\003");

      Polling.waitForValue(
          "the command is abandoned or the run is paused again",
          Duration.ofSeconds(3),
          Duration.ofMillis(50),
          () -> Files.readString(prompt.transcript),
          text -> text.contains("was interrupted") || text.contains("frozen, epoch 4"));
    }
  }

  /** Returns the bytes that the suspended coordinator has not read on its HTTPS port. */
  private long countQueuedBytes() throws IOException {
    int port = ClientConfig.load(cluster.getClientConfigFile()).endpoints().getFirst().getPort();
    return CommandRunner.forProgram("ss", "-Htn", "state", "established")
        .run("sport = :" + port)
        .expectSuccess()
        .stdout()
        .lines()
        .mapToLong(line -> Long.parseLong(line.substring(0, line.indexOf(' '))))
        .sum();
  }

  @Test
  void eachLineOfAPasteIsACommand() throws IOException {
    TestRun run = submitEndlessTask();
    try (Client prompt = startOnTerminal("xterm", "debug", run.id())) {
      prompt.waitForText("(freezeframe)");

      prompt.typeText("\033[200~pause first\rbreak link --at after\r\033[201~\r");

      Polling.waitUntil(
          "the breakpoint is set", () -> !run.getStatus().path("breakpoints").isEmpty());
      assertThat(run.getState()).contains("frozen");
    }
  }

  private TestRun submitEndlessTask() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", probe.createCommand("write_heartbeats_until end"));
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("link");
    return run;
  }

  private CommandResult runScript(TestRun run, String script) {
    return cluster.getCli().runWithInput(script + "\n", "debug", run.id());
  }

  private Client startOnTerminal(String terminalType, Object... arguments) throws IOException {
    ProcessBuilder builder =
        cluster
            .getCli()
            .withEnvironment("TERM", terminalType)
            .withEnvironment("XDG_STATE_HOME", directory)
            .createProcessBuilder(arguments);
    String command =
        String.join(
            " ",
            builder.command().stream()
                .map(word -> "'" + word.replace("'", "'\\''") + "'")
                .toList());
    return new Client(
        builder.command(
            List.of(
                "script",
                "--quiet",
                "--command",
                "stty rows 40 cols 120; exec env --default-signal=INT " + command,
                "/dev/null")));
  }
}
