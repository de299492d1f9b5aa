package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRow;
import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A restart executes only the consumers whose inputs it has changed. */
class EarlyCutoffIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @BeforeEach
  void addTasks() {
    workflow
        .addTask(
            "generate",
            probe.createCommand(
                "mkdir out; echo same > out/stable; echo ${VALUE-old} > out/varying"))
        .outputs("out");
    addCopy("stable", "out/stable");
    addCopy("varying", "out/varying");
    addCopy("transitive", "stable");
    workflow
        .addTask("constant", probe.createCommand("echo 1 > constant"))
        .inputs("varying")
        .outputs("constant");
    addCopy("after-constant", "constant");
  }

  @Test
  void staleResultsAreHiddenAndThenRestoredWithTheirAttemptNumbers() {
    TestRun run = runToCompletion();

    JsonNode restart =
        run.runJson(
                "restart",
                "generate",
                "--command",
                probe.createCommand(
                    "wait_for_gate end; mkdir out; echo same > out/stable; echo old > out/varying"))
            .path("restart");

    assertThat(restart.path("stale").valueStream().map(JsonNode::asText))
        .containsExactlyInAnyOrder("stable", "varying", "transitive", "constant", "after-constant");
    assertThat(formatRow(run.getTask("transitive"), "state", "waiting_on"))
        .isEqualTo("pending revalidation");
    assertThat(formatRows(run.runJson("artifacts").path("artifacts"), "path")).isEmpty();
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(listRepeatedTasks(run)).containsExactly("generate");
    assertThat(formatRow(run.runJson("explain", "transitive"), "attempt", "decision"))
        .isEqualTo("1 restored");
    assertThat(run.readArtifact("transitive")).isEqualTo("same\n");
  }

  @Test
  @KnownIssue("restored-result-skips-breakpoint")
  void breakpointOnAStaleConsumerIsHit() {
    TestRun run = runToCompletion();
    run.runJson("break", "stable");

    run.runJson("restart", "generate");

    assertThat(run.waitUntilFrozen().path("breakpoint_hits")).hasSize(1);
  }

  @Test
  void changePropagatesUntilAnOutputIsIdentical() {
    TestRun run = runToCompletion();

    run.runJson("restart", "generate", "--env", "VALUE=new");
    run.waitUntilSucceeded();

    assertThat(listRepeatedTasks(run)).containsExactlyInAnyOrder("generate", "varying", "constant");
    assertThat(run.readArtifact("varying")).isEqualTo("new\n");
    assertThat(formatRow(run.runJson("explain", "varying"), "decision", "reason"))
        .isEqualTo("executed out/varying has changed");
    assertThat(run.runJson("explain", "generate").path("reason").asText())
        .contains("restarted it in epoch 2");
  }

  @Test
  void frozenConsumerContinuesOnlyIfItsInputsAreIdentical() throws InterruptedException {
    addLiveCopy("kept", "constant");
    addLiveCopy("replaced", "varying");
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("kept", "replaced");
    run.pause();

    run.runJson(
        "restart",
        "generate",
        "--command",
        probe.createCommand(
            "wait_for_gate generate; mkdir out; echo same > out/stable; echo new > out/varying"));
    run.resume();

    assertThat(formatRow(run.getTask("kept"), "state", "waiting_on"))
        .isEqualTo("pending revalidation");
    assertThat(run.runCommand("exec", "replaced", "--", "cat", "varying").toString())
        .contains("has superseded inputs");
    probe.expectNoHeartbeats("kept", "replaced");
    probe.openGate("end");
    probe.openGate("generate");
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("replaced")).isEqualTo("new\n");
    assertThat(listRepeatedTasks(run)).contains("replaced").doesNotContain("kept");
  }

  @Test
  void suspensionEndsAnOpenExecSession() throws InterruptedException {
    addLiveCopy("kept", "constant");
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("kept");
    run.pause();
    String script = probe.createCommand("FREEZEFRAME_TASK=session; write_heartbeats_until end");
    Thread session =
        Thread.startVirtualThread(() -> run.runCommand("exec", "kept", "--", "sh", "-c", script));
    probe.waitForHeartbeats("session");

    run.runJson("restart", "generate");

    probe.expectNoHeartbeats("session");
    session.join();
    run.resume();
    probe.waitForHeartbeats("kept");
    assertThat(
            run.runCommand("exec", "kept", "--", "sh", "-c", "echo attempt $FREEZEFRAME_ATTEMPT")
                .toString())
        .contains("attempt 1");
    probe.openGate("end");
    run.waitUntilSucceeded();
  }

  @Test
  void taskThatNeedsAnotherExecutesWheneverThatOneDoes() {
    workflow
        .addTask("needs-rerun", probe.createCommand("true"))
        .needs("constant")
        .inputs("constant");
    workflow.addTask("needs-restored", probe.createCommand("true")).needs("stable");
    TestRun run = runToCompletion();

    run.runJson("restart", "generate", "--env", "VALUE=new");
    run.waitUntilSucceeded();

    assertThat(listRepeatedTasks(run)).contains("needs-rerun").doesNotContain("needs-restored");
  }

  @Test
  void rerunConsumersExecutesEverythingDownstream() {
    TestRun run = runToCompletion();

    run.runJson("restart", "generate", "--rerun-consumers");
    run.waitUntilSucceeded();

    assertThat(listRepeatedTasks(run))
        .containsExactlyInAnyOrderElementsOf(run.listTasks().keySet());
  }

  @Test
  void rerunConsumersAlsoExecutesThoseThatAnEarlierRestartMadeStale() {
    workflow.addTask("unrelated", probe.createCommand("wait_for_gate end"));
    TestRun run = workflow.submit();
    run.waitForTaskState("transitive", "succeeded");
    run.waitForTaskState("after-constant", "succeeded");
    run.pause();
    run.runJson("restart", "generate");

    run.runJson("restart", "generate", "--rerun-consumers");
    run.resume();
    probe.openGate("end");
    run.waitUntilSucceeded();

    assertThat(listRepeatedTasks(run))
        .contains("generate", "stable", "varying", "transitive", "constant", "after-constant");
  }

  @Test
  void restartAddsAnOutputASourceAndALocalFileAsInputs() throws IOException {
    workflow.writeSource("data/submitted", "submitted\n");
    workflow.addTask("archive", "true").inputs("data");
    workflow.addTask("report", "cat stable data/submitted local > report").outputs("report");
    TestRun run = workflow.submit("--on-failure", "continue");
    run.waitUntilFailed();
    Path directory = cluster.createDirectory("local");
    Files.writeString(directory.resolve("local"), "local\n");

    cluster
        .getCli()
        .withWrapper("env", "--chdir", directory)
        .run(
            "restart",
            run.id(),
            "report",
            "--input",
            "stable",
            "--input",
            "data/submitted",
            "--input",
            "local")
        .expectSuccess();
    run.waitUntilSucceeded();

    assertThat(run.readArtifact("report")).isEqualTo("same\nsubmitted\nlocal\n");
    run.runJson(
        "restart", "generate", "--command", "mkdir out; echo other | tee out/stable > out/varying");
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("report")).startsWith("other\n");
  }

  @Test
  void fileReplacedInsideASourceDirectoryInvalidatesStaleAndCachedResults() {
    workflow.writeSource("data/value", "submitted\n");
    workflow
        .addTask("reader", "cat data/value varying > read")
        .inputs("data", "varying")
        .outputs("read")
        .cache();
    runToCompletion();
    TestRun run = runToCompletion();

    run.runJson(
        "restart",
        "generate",
        "--env",
        "VALUE=new",
        "--source",
        "data/value=" + workflow.writeSource("fix", "fixed\n"));
    run.waitUntilSucceeded();
    run.runJson("restart", "generate", "--env", "VALUE=old");
    run.waitUntilSucceeded();

    assertThat(run.readArtifact("read")).isEqualTo("fixed\nold\n");
  }

  @Test
  void unknownOrDownstreamInputIsRefusedAndChangesNothing() {
    TestRun run = runToCompletion();

    assertThat(run.runCommand("restart", "stable", "--input", "absent").toString())
        .contains("neither a source of the run nor an output");
    assertThat(run.runCommand("restart", "stable", "--input", "transitive").toString())
        .contains("which waits for it");

    assertThat(formatRow(run.getStatus(), "state", "epoch")).isEqualTo("succeeded 1");
  }

  private void addCopy(String taskId, String input) {
    workflow
        .addTask(taskId, probe.createCommand("cp " + input + " " + taskId))
        .inputs(input)
        .outputs(taskId);
  }

  private void addLiveCopy(String taskId, String input) {
    workflow
        .addTask(
            taskId, probe.createCommand("write_heartbeats_until end; cp " + input + " " + taskId))
        .inputs(input)
        .outputs(taskId);
  }

  private TestRun runToCompletion() {
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    return run;
  }

  private List<String> listRepeatedTasks(TestRun run) {
    return run.listTasks().keySet().stream()
        .filter(task -> probe.listStartedAttempts(task).size() > 1)
        .toList();
  }
}
