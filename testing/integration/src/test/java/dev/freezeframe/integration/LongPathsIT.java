package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.util.List;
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
  void artifactWithALongPathCanBeDownloaded() {
    String parent = ("d".repeat(200) + "/").repeat(20);
    String name = "f".repeat(70);
    Path directory = cluster.createDirectory("download");
    CommandRunner shell = CommandRunner.forProgram("sh", "-ec");
    try {
      for (String outputRoot : List.of("a/", "a/", "c/")) {
        String path = outputRoot + parent + name;
        TestWorkflow workflow = cluster.createWorkflow();
        workflow.addTask("file", "echo $FREEZEFRAME_RUN > " + path).outputs(path);
        workflow
            .addTask(
                "tree",
                "mkdir -p b/%1$s; echo $FREEZEFRAME_RUN > b/%1$s%2$s".formatted(parent, name))
            .outputs("b");
        TestRun run = workflow.submit();
        run.waitUntilSucceeded();

        CommandResult download =
            run.runCommand("download", "--output-directory", directory).expectSuccess();

        assertThat(download.parseJson().hasNonNull("backup_directory"))
            .isEqualTo(outputRoot.equals("c/"));
        assertThat(
                shell
                    .run("cd $0; cat $1 $2", directory, path, "b/" + parent + name)
                    .expectSuccess()
                    .stdout()
                    .lines())
            .containsExactly(run.id(), run.id());
      }
      assertThat(directory.resolve("a")).doesNotExist();
    } finally {
      CommandRunner.forProgram("rm").run("-rf", directory).expectSuccess();
    }
  }
}
