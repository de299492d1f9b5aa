package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.storage.DownloadRequest;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.protocol.BulkDownloadRequest;
import dev.freezeframe.protocol.DownloadFrame;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A download delivers all current outputs, or none. */
class DownloadIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void downloadFailsOnceARestartHasMadeItsOutputStale() throws IOException {
    TestRun run = runCompileAndLink();
    BulkDownloadRequest deferred =
        readLastFrame(
                ApiCall.post("/v1/runs/{run}/download", run.id())
                    .withQuery("defers_large_files", true)
                    .withJson(new DownloadRequest(List.of("app"))))
            .getDeferred();
    ApiCall confirmation =
        ApiCall.post("/v1/bulk/download")
            .withBody(MediaTypes.PROTOBUF, deferred.toBuilder().clearFiles().build().toByteArray());
    assertThat(readLastFrame(confirmation).getComplete()).isTrue();

    run.restartThroughApi("compile");

    assertThat(readLastFrame(confirmation).getFailure().getMessage())
        .contains("\"link\" was superseded");
    probe.openGate("end");
  }

  @Test
  void downloadedOutputsSurviveAPowerLoss(@TempDir Path scratch) throws IOException {
    workflow
        .addTask("task", "mkdir tree; echo 1 > tree/file; echo 2 > file")
        .outputs("tree", "file");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    try (var disk = new FaultyDisk(scratch.resolve("backing"), scratch.resolve("disk"))) {
      Path directory = disk.getMountPoint().resolve("new/output");
      run.runCommand("download", "--output-directory", directory).expectSuccess();

      disk.simulatePowerLoss();

      assertThat(directory.resolve("tree/file")).hasContent("1");
      assertThat(directory.resolve("file")).hasContent("2");
    }
  }

  @Test
  void failedWritebackLeavesTheOldOutputs(@TempDir Path scratch) throws IOException {
    workflow.addTask("task", "yes | head -c 4000000 > file").outputs("file");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    try (var disk = new FaultyDisk(scratch.resolve("backing"), scratch.resolve("disk"))) {
      Path file = Files.writeString(disk.getMountPoint().resolve("file"), "old");
      disk.failWriteback();

      CommandResult download =
          run.runCommand("download", "--output-directory", disk.getMountPoint());

      assertThat(download.exitCode()).isNotZero();
      assertThat(download.stderr()).contains("cannot sync");
      assertThat(file).hasContent("old");
    }
  }

  @Test
  void downloadOfSelectedPathsNamesAnOutputWithAnotherExecutableBit() {
    workflow
        .addTask("task", "touch a b c; chmod +x c; test $FREEZEFRAME_ATTEMPT = 1 || chmod +x b")
        .outputs("a", "b", "c");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    Path directory = cluster.createDirectory("output");
    run.runJson("download", "--output-directory", directory);
    run.restartThroughApi("task");
    run.waitUntilSucceeded();

    var result = run.runJson("download", "a", "--output-directory", directory);

    assertThat(result.path("superseded_paths").toString()).isEqualTo("[\"b\"]");
  }

  @Test
  void downloadOfSelectedPathsNamesSupersededOutputsOfItsRun() {
    workflow
        .addTask(
            "task",
            "mkdir tree; for file in a b tree/c; do echo $FREEZEFRAME_ATTEMPT > $file; done")
        .outputs("a", "b", "tree");
    workflow
        .addTask("other", "mkdir kept; touch kept/a kept/b file; ln -s file link")
        .outputs("kept", "file", "link");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    Path directory = cluster.createDirectory("output");
    Function<List<String>, String> listSupersededPaths =
        paths ->
            run.runCommand(
                    "download",
                    Stream.concat(paths.stream(), Stream.of("--output-directory", directory))
                        .toArray())
                .expectSuccess()
                .parseJson()
                .path("superseded_paths")
                .toString();
    assertThat(listSupersededPaths.apply(List.of())).isEqualTo("[]");
    assertThat(listSupersededPaths.apply(List.of("a", "kept/a"))).isEqualTo("[]");
    run.restartThroughApi("task");
    run.waitUntilSucceeded();

    assertThat(listSupersededPaths.apply(List.of("a"))).isEqualTo("[\"b\",\"tree\"]");
    assertThat(listSupersededPaths.apply(List.of("b", "tree"))).isEqualTo("[]");
  }

  @Test
  void finalOutputsAreNotWrittenOnceARestartHasReopenedTheRun() throws IOException {
    TestRun run = runCompileAndLink();
    RunStatus succeeded = cluster.getClient().getStatus(run.id());
    DownloadClient client = new DownloadClient(cluster.getClient().getConnection());
    Path directory = cluster.createDirectory("output");
    run.restartThroughApi("compile");

    assertThat(client.downloadFinalOutputs(succeeded, directory)).isEmpty();
    assertThat(directory).isEmptyDirectory();

    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(client.downloadFinalOutputs(cluster.getClient().getStatus(run.id()), directory))
        .isPresent();
    assertThat(directory.resolve("app")).exists();
  }

  @Test
  void ninjaRunDeliversExactlyTheArtifactsThatItLists() throws IOException {
    assumeTrue(NinjaProject.areNamespacesPermitted(), "namespaces are not permitted");
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest(
        """
        build plugins: sh
          c = mkdir plugins full; touch full/file moved
        build target: sh plugins
          c = mv moved target
        """);
    TestRun run =
        new TestRun(cluster, project.runNinja().expectSuccess().parseJson().path("run").asText());

    Path directory = run.downloadArtifacts();

    assertThat(run.readResource("artifacts").findValuesAsText("path"))
        .containsExactlyInAnyOrder("plugins", "full", "full/file", "target")
        .allSatisfy(path -> assertThat(directory.resolve(path)).exists());
  }

  private TestRun runCompileAndLink() {
    workflow
        .addTask(
            "compile",
            probe.createCommand(
                "[ $FREEZEFRAME_ATTEMPT = 1 ] || write_heartbeats_until end; touch object"))
        .outputs("object");
    workflow.addTask("link", "head -c 20000000 /dev/zero > app").inputs("object").outputs("app");
    workflow.addTask("document", "touch manual").outputs("manual");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    return run;
  }

  private static DownloadFrame readLastFrame(ApiCall call) throws IOException {
    DownloadFrame last = DownloadFrame.getDefaultInstance();
    try (InputStream reply = cluster.getClient().getConnection().openStream(call)) {
      for (DownloadFrame frame; (frame = DownloadFrame.parseDelimitedFrom(reply)) != null; ) {
        last = frame;
      }
    }
    return last;
  }
}
