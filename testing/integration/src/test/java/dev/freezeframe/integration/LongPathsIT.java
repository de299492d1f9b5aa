package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A path within the limit works although it exceeds PATH_MAX below a worker's directory. */
class LongPathsIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void artifactWithALongPathReachesItsConsumer() {
    String suffix = ("d".repeat(200) + "/").repeat(20) + "f".repeat(68);
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("file", "echo 1 > a/" + suffix).outputs("a/" + suffix);
    workflow
        .addTask("tree", "mkdir -p $(dirname b/%1$s) && echo 2 > b/%1$s".formatted(suffix))
        .outputs("b");
    workflow
        .addTask("consumer", "cat a/%1$s b/%1$s > result".formatted(suffix))
        .inputs("a/" + suffix, "b")
        .outputs("result");
    TestRun run = workflow.submit();

    run.waitUntilSucceeded();

    assertThat(run.readArtifact("result")).isEqualToIgnoringWhitespace("12");
  }

  @Test
  @KnownIssue("long-path-cannot-be-downloaded")
  void artifactWithALongPathCanBeDownloaded() {
    String path = ("d".repeat(200) + "/").repeat(20) + "f".repeat(70);
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("file", "echo 1 > " + path).outputs(path);
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    Path directory = cluster.createDirectory("download");

    CommandResult download = run.runCommand("download", "--output-directory", directory);

    CommandRunner.forProgram("rm").run("-rf", directory).expectSuccess();
    assertThat(download.exitCode()).as(download.stderr()).isZero();
  }
}
