package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P6: once a restart is acknowledged, the outputs of a superseded attempt are never visible. */
class SupersededOutputsIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 4);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @BeforeEach
  void addTasks() {
    workflow.writeSource("version", "original");
    workflow
        .addTask(
            "producer", probe.createCommand("echo $(cat version) $FREEZEFRAME_ATTEMPT > library"))
        .inputs("version")
        .outputs("library");
    addConsumer("finished", "library", "");
    addConsumer("transitive", "finished", "");
    addConsumer("running", "library", "write_heartbeats_until end;");
    addConsumer("pending", "library", "").needs("unrelated");
    workflow.addTask("unrelated", probe.createCommand("write_heartbeats_until end"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyConsumerEndsWithTheOutputOfTheNewAttempt(boolean paused) {
    TestRun run = submitAndWaitForConsumers();
    if (paused) {
      run.pause();
    }

    JsonNode restart = run.runJson("restart", "producer").path("restart");

    assertThat(restart.path("state").asText()).isEqualTo("acknowledged");
    assertThat(formatRows(restart.path("superseded"), "task", "attempt"))
        .containsExactlyInAnyOrder("producer 1", "finished 1", "transitive 1", "running 1");
    if (paused) {
      run.resume();
    }
    finishAndExpectOutputs(run, "original 2");
    assertThat(probe.listStartedAttempts("unrelated")).containsExactly(1);
    assertThat(probe.listStartedAttempts("pending")).hasSize(1);
  }

  @Test
  void supersededArtifactsCanNeitherBeListedNorDownloaded() {
    TestRun run = submitAndWaitForConsumers();
    run.pause();
    assertThat(run.readArtifact("transitive")).isEqualTo("original 1\n");

    run.runJson("restart", "producer");

    assertThat(formatRows(run.runJson("artifacts").path("artifacts"), "path")).isEmpty();
    Path outputDirectory = cluster.createDirectory("download");
    for (String path : List.of("library", "transitive")) {
      run.runCommand("download", path, "--output-directory", outputDirectory).expectExitCode(2);
    }
    assertThat(outputDirectory).isEmptyDirectory();
    run.waitUntilFrozen();
    assertThat(probe.listStartedAttempts("producer")).containsExactly(1);
    run.resume();
    finishAndExpectOutputs(run, "original 2");
  }

  @Test
  void restartIsPendingWhileTheWorkerOfAConsumerDoesNotAnswer() {
    TestRun run = submitAndWaitForConsumers();
    run.pause();
    String worker = run.getTask("running").path("worker").asText();

    cluster.suspendNode(worker);
    CommandResult result = run.runCommand("restart", "producer", "--timeout", "500ms");
    cluster.resumeNode(worker);

    JsonNode restart = result.expectExitCode(3).parseJson().path("restart");
    assertThat(restart.path("state").asText()).isEqualTo("pending");
    assertThat(formatRows(restart.path("pending"), "task", "worker"))
        .containsExactly("running " + worker);
    run.resume();
    finishAndExpectOutputs(run, "original 2");
  }

  @Test
  void replacedSourceReachesEveryConsumer() {
    TestRun run = submitAndWaitForConsumers();
    Path replacement = workflow.writeSource("version.patched", "patched");

    run.runJson("restart", "producer", "--source", "version=" + replacement);

    finishAndExpectOutputs(run, "patched 2");
  }

  @Test
  void refusesAReplacementThatWouldLeaveATaskWithAnOldSource() {
    Path header = workflow.writeSource("include/value.h", "original");
    workflow.addTask("reads-directory", "true").inputs("include");
    workflow.addTask("reads-file", "true").inputs("include/value.h");
    TestRun run = workflow.submit("--paused");

    CommandResult byDirectory =
        run.runCommand("restart", "reads-directory", "--source", "include=" + header.getParent());
    CommandResult byFile =
        run.runCommand("restart", "reads-directory", "--source", "include=" + header);
    run.runJson("cancel");

    assertThat(byDirectory.expectExitCode(2).stderr()).contains("must be a regular file");
    assertThat(byFile.expectExitCode(2).stderr()).contains("include/value.h");
  }

  @Test
  void dryRunListsTheSupersededAttemptsAndChangesNothing() {
    TestRun run = submitAndWaitForConsumers();
    JsonNode epoch = run.getStatus().required("epoch");

    JsonNode restart = run.runJson("restart", "finished", "--dry-run").path("restart");

    assertThat(formatRows(restart.path("superseded"), "task", "attempt"))
        .containsExactlyInAnyOrder("finished 1", "transitive 1");
    assertThat(run.getStatus().required("epoch")).isEqualTo(epoch);
    finishAndExpectOutputs(run, "original 1");
    assertThat(probe.listStartedAttempts("finished")).containsExactly(1);
  }

  private TestWorkflow.TaskBuilder addConsumer(String taskId, String input, String prologue) {
    String command = probe.createCommand("%s cp %s %s".formatted(prologue, input, taskId));
    return workflow.addTask(taskId, command).inputs(input).outputs(taskId);
  }

  private TestRun submitAndWaitForConsumers() {
    TestRun run = workflow.submit();
    probe.waitForHeartbeats("running", "unrelated");
    run.waitForTaskState("transitive", "succeeded");
    return run;
  }

  private void finishAndExpectOutputs(TestRun run, String expectedContent) {
    probe.openGate("end");
    run.waitUntilSucceeded();
    Path outputDirectory = run.downloadArtifacts();
    for (String path : List.of("library", "finished", "transitive", "running", "pending")) {
      assertThat(outputDirectory.resolve(path)).hasContent(expectedContent);
    }
  }
}
