package dev.freezeframe.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code freezeframe debug}, with commands on standard input. */
class DebugPromptIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @TempDir Path directory;

  @Test
  void failedLinkIsInspectedFixedAndResumed() {
    Path workflowFile =
        CommandRunner.findRepositoryRoot().resolve("examples/waveplot/workflow.yaml");
    String script =
        """
        tbreak link/* if task == "link/app"
        run
        wait
        messages test/canvas report
        continue
        wait
        print $LIBS
        shell nm -u obj/wave.o
        restart --env LIBS="-lm -lc"
        continue
        logs --attempt 1
        download '%s'
        """
            .formatted(directory);

    CommandResult result =
        cluster.getCli().runWithInput(script, "debug", workflowFile).expectSuccess();

    assertThat(result.stdout())
        .containsSubsequence(
            "link/app (attempt 1) at before",
            "PASS large values are clamped",
            "link/app (attempt 1) at failure",
            "$LIBS = \"\"",
            "U cos",
            "Restart acknowledged: 1 attempt superseded",
            "Tasks: 8 succeeded",
            "undefined reference")
        .doesNotContainPattern("(Run .*\n)\\1");
    assertThat(
            CommandRunner.forProgram(directory.resolve("bin/waveplot"))
                .run()
                .expectSuccess()
                .stdout())
        .hasLineCount(11);
  }

  @Test
  void hungLinkIsFoundFixedAndResumed() {
    TestRun run = submitHungLink();
    String script =
        """
        pause the link hangs
        wait
        info tasks --state frozen
        task link/app
        bt
        restart --command 'cc main.o -o app'
        continue
        """;

    CommandResult result =
        cluster.getCli().runWithInput(script, "debug", run.id(), "--json").expectSuccess();

    assertThat(result.stderr())
        .containsPattern("link/app +1 +frozen")
        .containsSubsequence(") bt", "sleep 1000", ") restart");
    assertThat(result.parseJson().get("state").asText()).isEqualTo("succeeded");
    CommandRunner.forProgram(run.downloadArtifacts().resolve("app")).run().expectExitCode(42);
  }

  @Test
  void commandOfAnotherWindowIsShownAndMakesTypedCommandStale() throws Exception {
    TestRun run = submitHungLink();
    run.pause();
    Path transcript = directory.resolve("transcript");
    Process prompt =
        cluster
            .getCli()
            .createProcessBuilder("debug", run.id())
            .redirectOutput(transcript.toFile())
            .start();
    try {
      Polling.waitUntil(
          "the prompt is open", () -> Files.readString(transcript).contains("Type 'help'"));
      run.runJson("restart", "link/app");
      Polling.waitUntil(
          "the restart is shown",
          () -> Files.readString(transcript).contains("restart link/app by admin"));

      prompt.outputWriter(UTF_8).append("continue\n").close();
      Polling.waitUntil("the prompt has exited", () -> !prompt.isAlive());

      assertThat(prompt.exitValue()).isEqualTo(4);
      assertThat(Files.readString(transcript))
          .containsPattern("error: .*admin.*\n.*Repeat the command");
      assertThat(run.getState()).endsWith("frozen");
    } finally {
      prompt.destroyForcibly();
      run.runJson("cancel");
    }
  }

  private static TestRun submitHungLink() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("main.c", "int main(void) { return 42; }");
    workflow.addTask("compile", "cc -c main.c").inputs("main.c").outputs("main.o");
    workflow.addTask("link/app", "sleep $((500 * 2))").inputs("main.o").outputs("app");
    TestRun run = workflow.submit();
    Polling.waitUntil(
        "the link hangs",
        () -> run.runJson("inspect", "link/app").toString().contains("sleep 1000"));
    return run;
  }
}
