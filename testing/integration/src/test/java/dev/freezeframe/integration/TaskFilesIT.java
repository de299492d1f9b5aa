package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.storage.DownloadRequest;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.storage.LogClient;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.protocol.DownloadFrame;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sources, inputs, outputs, logs and downloads, from the client to a task and back. */
class TaskFilesIT {
  private static final int LARGE_BYTES = 100_000_000;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  @Test
  void treesKeepTheirModesAndLinksAndEachTaskHasItsOwnCopy() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    Files.setPosixFilePermissions(
        workflow.writeSource("tools/größe", "#!/bin/sh\necho original"),
        PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.createSymbolicLink(workflow.getDirectory().resolve("tools/link"), Path.of("größe"));
    workflow
        .addTask("producer", "mkdir -p out/tree/empty; cp -a tools out/tree/")
        .inputs("tools/")
        .outputs("out/tree");
    workflow
        .addTask("modifier", "echo 'echo modified' | tee tools/größe out/tree/tools/größe")
        .inputs("tools", "out/tree");
    workflow
        .addTask(
            "consumer", "test ! -e out/tree/empty && (tools/link; out/tree/tools/link) > result")
        .inputs("tools", "out/tree/tools")
        .needs("modifier")
        .outputs("result");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    Path outputDirectory = run.downloadArtifacts();

    assertThat(outputDirectory.resolve("result")).hasContent("original\noriginal");
    assertThat(outputDirectory.resolve("out/tree/tools/link")).isSymbolicLink().isExecutable();
    assertThat(outputDirectory.resolve("out/tree/empty")).isEmptyDirectory();
    assertThat(run.readArtifact("out/tree/tools/größe")).endsWith("original");
  }

  @Test
  void largeInputsCanBeModifiedMovedAndOutputWithoutChangingTheStore() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "producer",
            "for name in a b c; do head -c 9000000 /dev/urandom > in/files/$name; done; chmod +x in/files/b; sha256sum in/files/* > digests")
        .outputs("in/files/a", "in/files/b", "in/files/c", "digests");
    workflow
        .addTask(
            "modifier",
            "test -x in/files/b -a ! -x in/files/a && echo modified > in/files/a && mv in/files/b moved && rmdir out && ln -s in out")
        .inputs("in/files/a", "in/files/b", "in/files/c")
        .outputs("moved", "out/files");
    workflow
        .addTask(
            "consumer",
            "sha256sum -c digests && cmp moved in/files/b && cmp out/files/c in/files/c && grep modified out/files/a && test ! -e out/files/b")
        .inputs("in/files/a", "in/files/b", "in/files/c", "digests", "moved", "out/files");
    TestRun run = workflow.submit();

    run.waitUntilSucceeded();

    // Only large blobs have files, to which inputs can be linked.
    List<String> largeDigests =
        run.readResource("artifacts")
            .path("artifacts")
            .valueStream()
            .filter(artifact -> artifact.path("size").asLong() == 9_000_000)
            .map(artifact -> artifact.path("sha256").asText())
            .toList();
    assertThat(largeDigests).hasSizeGreaterThanOrEqualTo(3);
    for (String digest : largeDigests) {
      assertThat(new StoredBlobs(cluster).listFiles(digest))
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file).hasDigest("SHA-256", digest));
    }
  }

  @Test
  void unusableOutputsAndInputsFailWithTheirCause() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("missing", "true").outputs("missing");
    workflow.addTask("fifo", "mkfifo fifo").outputs("fifo");
    workflow.addTask("tree", "mkdir tree").outputs("tree");
    workflow.addTask("reader", "true").inputs("tree/absent");

    assertThat(
            formatRows(
                workflow.submit("--on-failure", "continue").waitUntilFailed().path("failures"),
                "task",
                "cause"))
        .containsExactlyInAnyOrder("missing bad_output", "fifo bad_output", "reader setup_failed");
  }

  @Test
  void followsALiveLogAndKeepsItWhenTheAttemptIsSuperseded() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask(
        "task", "echo attempt $FREEZEFRAME_ATTEMPT >&2; [ $FREEZEFRAME_ATTEMPT = 2 ] || sleep 600");
    TestRun run = workflow.submit();
    ByteArrayOutputStream followed = new ByteArrayOutputStream();
    Future<Integer> follower =
        startInBackground(
            () ->
                new LogClient(cluster.getClient().getConnection())
                    .copyLog(run.id(), "task", OptionalInt.empty(), true, followed));
    waitUntil("the live log is read", () -> followed.toString(UTF_8).equals("attempt 1\n"));

    run.restartThroughApi("task");
    run.waitUntilSucceeded();

    assertThat(follower).succeedsWithin(Polling.TIMEOUT).isEqualTo(1);
    assertThat(cluster.getCli().run("logs", run.id(), "task", "--attempt", 1).stdout())
        .isEqualTo("attempt 1\n");
    assertThat(cluster.getCli().run("logs", run.id(), "task").stdout()).isEqualTo("attempt 2\n");
  }

  @Test
  void downloadThatOverlapsARestartEndsWithAFailure() throws IOException {
    TestRun run = produceLargeOutput();
    ApiCall call =
        ApiCall.post("/v1/runs/{run}/download", run.id()).withJson(new DownloadRequest(List.of()));

    // The output is larger than all buffers, so the server cannot finish before it is read.
    try (InputStream input =
        new BufferedInputStream(cluster.getClient().getConnection().openStream(call))) {
      run.restartThroughApi("producer");
      DownloadFrame frame;
      do {
        frame = DownloadFrame.parseDelimitedFrom(input);
      } while (!frame.hasComplete() && !frame.hasFailure());

      assertThat(frame.getFailure().getMessage()).contains("superseded during the download");
    }
    run.waitUntilSucceeded();
  }

  @Test
  void downloadUsesTheIntactCopyAndPublishesNothingWithoutOne() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask("producer", "for name in a b; do head -c 300000 /dev/urandom > $name; done")
        .outputs("a", "b");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    StoredBlobs blobs = new StoredBlobs(cluster);
    List<String> digests = formatRows(run.readResource("artifacts").path("artifacts"), "sha256");

    StoredBlobs.corruptFile(blobs.listFiles(digests.getFirst()).getFirst());
    StoredBlobs.corruptFile(blobs.listFiles(digests.getLast()).getLast());
    Path intactDirectory = run.downloadArtifacts();
    assertThat(intactDirectory.resolve("a")).hasDigest("SHA-256", digests.getFirst());
    assertThat(intactDirectory.resolve("b")).hasDigest("SHA-256", digests.getLast());

    run.restartThroughApi("producer");
    run.waitUntilSucceeded();
    for (Path file :
        blobs.listFiles(
            formatRows(run.readResource("artifacts").path("artifacts"), "sha256").getLast())) {
      StoredBlobs.corruptFile(file);
    }
    Path outputDirectory = cluster.createDirectory("download");
    run.runCommand("download", "--output-directory", outputDirectory).expectExitCode(5);
    assertThat(outputDirectory).isEmptyDirectory();
  }

  @Test
  void secondUploadSendsOnlyWhatChanged() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    IntStream.range(0, 50)
        .forEach(index -> workflow.writeSource("src/" + index, "source " + index));
    workflow.addTask("copy", "cp src/7 result").inputs("src").outputs("result");
    workflow.submit("--paused");
    workflow.writeSource("src/7", "changed");
    ScannedBlobs scanned = new ScannedBlobs();
    var entries = new TreeScanner(scanned).scanPaths(workflow.getDirectory(), List.of("src"));
    List<String> contents = new ArrayList<>();

    new UploadClient(cluster.getClient().getConnection())
        .uploadSources(
            entries,
            (digest, output) -> {
              contents.add(scanned.readContent(digest).toStringUtf8());
              scanned.copyBlob(digest, output);
            },
            workflow.getDirectory());

    assertThat(contents).contains("changed").noneMatch(content -> content.startsWith("source "));
  }

  @Test
  void uploadOutlivesTheLeaderThatReceivedIt() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("source", "old");
    workflow.addTask("copy", "cp source result").inputs("source").outputs("result");
    TestRun run = workflow.submit("--paused");
    ScannedBlobs scanned = new ScannedBlobs();
    var entry = new TreeScanner(scanned).scanFile(workflow.writeSource("fixed", "new"), "source");
    String uploadId =
        new UploadClient(cluster.getClient().getConnection())
            .uploadSources(List.of(entry), scanned, workflow.getDirectory());

    cluster.killNode(cluster.findLeader().id());
    cluster
        .getClient()
        .restartTask(
            run.id(), CommandRequest.newBuilder().setTask("copy").setSources(uploadId).build());

    cluster.start();
    run.resumeThroughApi();
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("result")).isEqualTo("new");
  }

  private static TestRun produceLargeOutput() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("producer", "head -c " + LARGE_BYTES + " /dev/zero > large").outputs("large");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    return run;
  }

  private static <T> Future<T> startInBackground(Callable<T> action) {
    FutureTask<T> task = new FutureTask<>(action);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
