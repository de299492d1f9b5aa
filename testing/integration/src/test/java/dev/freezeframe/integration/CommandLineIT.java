package dev.freezeframe.integration;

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

/** The CLI accepts any task ID, and says what to do when a command cannot proceed. */
class CommandLineIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--machines", 1);

  @Test
  void taskIdMayBeginWithDash() {
    String receiver = "--é +&%41/..";
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("-x", "true").sendsTo(receiver);
    workflow.addTask(receiver, "true");
    TestRun run = workflow.submit("--paused");

    assertThat(run.runJson("inspect", receiver).path("task").asText()).isEqualTo(receiver);
    assertThat(run.runJson("messages", "-x", receiver).path("complete").asBoolean()).isTrue();
    assertThat(run.runJson("logs", "-x").path("task").asText()).isEqualTo("-x");
    assertThat(run.runJson("restart", "-x", "--dry-run").at("/restart/state").asText())
        .isEqualTo("dry_run");
    assertThat(run.runCommand("restart", "-x", "--dryrun").expectExitCode(2).stderr())
        .contains("--dryrun");
  }

  @Test
  void staleCommandNamesTheEpochOption() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("idle", "true");
    TestRun run = workflow.submit("--paused");

    assertThat(run.runCommand("resume", "--epoch", 7).expectExitCode(4).stderr())
        .contains("current --epoch");
  }

  @Test
  void streamingCommandsEndWhenTheReaderOfTheirOutputExits() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("loop", "while sleep 0.1; do echo line; done");
    TestRun run = workflow.submit();
    CommandRunner pipeline =
        cluster
            .getCli()
            .withWrapper("sh", "-c", "\"$@\" | head -n 1", "sh")
            .withTimeout(Polling.TIMEOUT);

    assertThat(pipeline.run("logs", run.id(), "loop", "--follow").stdout()).isEqualTo("line\n");
    assertThat(pipeline.run("exec", run.id(), "loop", "--", "yes").stdout()).isEqualTo("y\n");
    run.runJson("cancel");
  }

  @Test
  void printFindsAFieldWhoseNameContainsASlash() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask("report", "python3 -c \"$PROGRAM\"")
        .env(
            "PROGRAM",
            """
        import freezeframe
        task = freezeframe.connect()
        task.set_state("results", {"test/app": 2**70, "test": {"app": 0}})
        task.safepoint("published")
        """);
    TestRun run = workflow.submit("--paused");
    run.runJson("break", "report", "--at", "safepoint:published");
    run.resume();
    run.waitUntilFrozen();

    CommandResult session =
        cluster.getCli().runWithInput("print results.test/app\nkill\n", "debug", run.id());

    assertThat(session.stdout()).contains("results.test/app = 1180591620717411303424");
  }

  @Test
  void commandFailsIfItsOutputDoesNotFitOnTheDisk() {
    CommandResult result =
        cluster.getCli().withWrapper("sh", "-c", "\"$@\" > /dev/full", "sh").run("nodes");

    assertThat(result.expectExitCode(1).stderr()).contains("cannot write to standard output");
  }

  @Test
  void runOnOneMachineSaysWhyItWaitsAndFinishesOnceAnotherIsAdded() throws Exception {
    assertThat(startCluster(2, 1).stderr()).contains("two machine IDs");
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("write", "echo 1 >result").outputs("result");
    Path progressFile = cluster.createDirectory("run").resolve("progress");
    Process process =
        cluster
            .getCli()
            .createProcessBuilder("run", workflow.writeFile(), "--no-download")
            .redirectError(progressFile.toFile())
            .start();
    try {
      Polling.waitUntil(
          "the reason is shown",
          () ->
              Files.readString(progressFile)
                  .contains("Task write is waiting for a second machine"));

      assertThat(startCluster(3, 2).stderr()).doesNotContain("two machine IDs");

      Polling.waitUntil("the run has finished", () -> !process.isAlive());
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  private static CommandResult startCluster(int workerCount, int machineCount) {
    return cluster
        .getCli()
        .run(
            "local",
            "start",
            "--directory",
            cluster.getDirectory(),
            "--workers",
            workerCount,
            "--machines",
            machineCount)
        .expectSuccess();
  }
}
