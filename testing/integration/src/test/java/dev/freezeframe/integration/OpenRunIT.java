package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.client.OpenRunClient;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs that grow by single tasks, each with its own upload. */
class OpenRunIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  private final OpenRunClient openRuns = new OpenRunClient(cluster.getClient().getConnection());

  @Test
  void growsAcrossAPauseARestartAndAFailover() throws Exception {
    TestRun run = openRun();
    int first = appendTask(run, createTask("first", "cat a.txt >first"), "a.txt", "one ");
    run.waitForTaskState("first", "succeeded");
    run.pause();
    int second =
        appendTask(
            run,
            addInput(createTask("second", "cat first b.txt >second"), first, "first"),
            "b.txt",
            "two ");
    Path replacement = Files.writeString(cluster.createDirectory("fix").resolve("a.txt"), "fixed ");
    run.runJson("restart", "first", "--source", "a.txt=" + replacement);
    run.resume();
    cluster.killNode(cluster.findLeader().id());
    appendTask(
        run,
        addInput(createTask("third", "cat second b.txt >third"), second, "second"),
        "b.txt",
        "three");
    run.waitForTaskState("third", "succeeded");
    assertThat(run.getState()).isEqualTo("running");

    openRuns.closeRun(run.id(), 3);

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("third")).isEqualTo("fixed two three");
  }

  @Test
  void appendedTaskUsesTheCache() throws Exception {
    TaskPlan.Builder task = createTask("copy", "cat c.txt >copy").setCacheable(true);
    for (String expectedDecision : List.of("executed", "cached")) {
      TestRun run = openRun();
      appendTask(run, task.clone(), "c.txt", "content");
      openRuns.closeRun(run.id(), 1);

      run.waitUntilSucceeded();
      assertThat(run.runJson("explain", "copy").path("decision").asText())
          .isEqualTo(expectedDecision);
      assertThat(run.readArtifact("copy")).isEqualTo("content");
    }
  }

  private TestRun openRun() {
    WorkflowSettings settings = WorkflowSettings.newBuilder().setName("open").build();
    return new TestRun(
        cluster, openRuns.openRun(settings, OnFailure.STOP, Duration.ofHours(1)).run());
  }

  private static TaskPlan.Builder createTask(String name, String command) {
    return TaskPlan.newBuilder().setName(name).setCommand(command).addOutputs(name);
  }

  private static TaskPlan.Builder addInput(TaskPlan.Builder task, int producer, String path) {
    return task.addDependencies(producer)
        .addArtifactInputs(ArtifactInput.newBuilder().setProducer(producer).setPath(path));
  }

  private int appendTask(TestRun run, TaskPlan.Builder task, String sourcePath, String content)
      throws IOException, InterruptedException {
    Path directory = cluster.createDirectory("sources");
    Files.writeString(directory.resolve(sourcePath), content);
    ScannedBlobs blobs = new ScannedBlobs();
    List<FileEntry> sources = new TreeScanner(blobs).scanPaths(directory, List.of(sourcePath));
    String uploadId =
        new UploadClient(cluster.getClient().getConnection())
            .uploadSources(sources, blobs, directory);
    return openRuns.appendTask(run.id(), task.addAllSources(sources).build(), uploadId).index();
  }
}
