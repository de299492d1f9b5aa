package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.files.Digests;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.UploadPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rest of a cluster works while the ext4 disk of one worker is full. */
class FullWorkerIT {
  private static final String FULL_WORKER = "worker-1";

  @TempDir Path backingDirectory;

  @Test
  void uploadsAvoidTheFullWorker() throws IOException {
    try (TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 3).start();
        FaultyDisk disk = mountDisk(cluster)) {
      disk.fillFreeSpace();
      byte[] digests =
          DigestList.newBuilder()
              .addDigests(Digests.computeDigest(ByteString.copyFromUtf8("source")))
              .build()
              .toByteArray();

      for (int key = 0; key < 20; key++) {
        ApiCall call =
            ApiCall.post("/v1/uploads/plan")
                .withQuery("key", key)
                .withBody(MediaTypes.PROTOBUF, digests);
        assertThat(
                UploadPlan.parseFrom(cluster.getClient().getConnection().send(call))
                    .getWorkersList())
            .containsExactlyInAnyOrder("worker-2", "worker-3");
      }
    }
  }

  @Test
  void aSaveThatWaitsForSpaceNamesTheCause() throws IOException {
    try (TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2).start();
        FaultyDisk disk = mountDisk(cluster)) {
      disk.fillFreeSpace();

      TestRun run = submitLinkTask(cluster);

      waitUntil(
          "the status names the shortage",
          () ->
              run.getTask("link")
                  .path("waiting_detail")
                  .asText()
                  .contains("every other machine is low on disk space"));
      disk.restoreFreeSpace();
      run.waitUntilSucceeded();
    }
  }

  @Test
  void theFullWorkerStartsAndServesItsCopies() throws IOException {
    try (TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2).start();
        FaultyDisk disk = mountDisk(cluster)) {
      TestRun run = submitLinkTask(cluster);
      run.waitUntilSucceeded();

      for (int startCount = 0; startCount < 2; startCount++) {
        cluster.killNode(FULL_WORKER);
        disk.fillFreeSpace();
        cluster.start();
      }

      cluster.killNode("worker-2");
      assertThat(run.readArtifact("app").lines()).hasSize(100_000);
    }
  }

  /** The layers leave more than the headroom free, so no periodic check deletes them. */
  @Test
  void unusedLayersMakeRoomForATask() throws IOException {
    try (TestCluster cluster =
            new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 1).start();
        FaultyDisk disk = mountDisk(cluster)) {
      Path markerDirectory = cluster.createDirectory("markers");
      NinjaProject project = new NinjaProject(cluster);
      // The store keeps one copy of these files, and the layer each one that has been read.
      for (int index = 0; index < 30; index++) {
        project.writeFile("asset-" + index, "x".repeat(2 << 20));
      }
      // Each edge waits for the other, so each worker executes one.
      project.writeManifest(
          """
          rule meet
            command = cat ../asset-* >/dev/null; touch $out %1$s/$out; until [ -e %1$s/a -a -e %1$s/b ]; do sleep 0.1; done
          build a: meet ../asset-0
          build b: meet ../asset-0
          """
              .formatted(markerDirectory));
      project.buildTargets();
      cluster.terminateNode("worker-2");
      long freeBytes = disk.getMountPoint().toFile().getUsableSpace();
      assertThat(freeBytes).as("the space that the layer leaves").isLessThan(90 << 20);
      long requiredBytes = freeBytes + (10 << 20);
      Path marker = markerDirectory.resolve("allocated");
      TestWorkflow workflow = cluster.createWorkflow();
      workflow.addTask(
          "large", "fallocate -l %d file && touch %s".formatted(requiredBytes, marker));

      TestRun run = workflow.submit();

      waitUntil(
          "the task has had its space, or has failed",
          () -> Files.exists(marker) || run.getState().equals("failed"));
      assertThat(marker).exists();
    }
  }

  /** The first two releases kept no reserve. */
  @Test
  void workerWithoutAStartupReserveStartsOnAFullDisk() throws IOException {
    try (TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2).start();
        FaultyDisk disk = mountDisk(cluster)) {
      TestRun run = submitLinkTask(cluster);
      run.waitUntilSucceeded();
      cluster.killNode(FULL_WORKER);
      CommandRunner.forProgram("sh", "-ec")
          .run("cd \"$0\"; rm -r startup-*; rm -rf attempts/*", disk.getMountPoint())
          .expectSuccess();
      disk.fillFreeSpace();

      cluster.start();

      cluster.killNode("worker-2");
      assertThat(run.readArtifact("app").lines()).hasSize(100_000);
    }
  }

  /** The free space exceeds half the headroom, but no pin succeeds before the log is rewritten. */
  @Test
  void workerWithoutSpaceToRewriteItsPinLogCountsAsLowOnSpace() throws IOException {
    try (TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2).start();
        FaultyDisk disk = mountDisk(cluster)) {
      TestWorkflow workflow = cluster.createWorkflow();
      workflow
          .addTask("split", "mkdir parts; head -c 30M /dev/urandom | split -b 60K - parts/")
          .outputs("parts");
      workflow.submit().waitUntilSucceeded();
      cluster.killNode(FULL_WORKER);
      CommandRunner.forProgram("sh", "-ec")
          .run(
              """
              cd "$0"; rm -rf blobs/tmp/* attempts/*; sync -f .
              fallocate -l $(($(stat -f -c '%a * %S' .) - (24 << 20))) filler
              """,
              disk.getMountPoint())
          .expectSuccess();
      cluster.start();

      TestRun run = submitLinkTask(cluster);

      waitUntil(
          "the status names the shortage",
          () ->
              run.getTask("link")
                  .path("waiting_detail")
                  .asText()
                  .contains("every other machine is low on disk space"));
      disk.restoreFreeSpace();
      run.waitUntilSucceeded();
    }
  }

  @Test
  void workerStartsWithoutFreeInodes() throws IOException {
    try (TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 1).start();
        FaultyDisk disk = mountDisk(cluster)) {
      cluster.killNode(FULL_WORKER);
      disk.fillFreeInodes();

      cluster.start();

      assertThat(cluster.getProcess(FULL_WORKER).isAlive()).isTrue();
    }
  }

  /** The whole node directory is on the disk, so {@code node.pid} cannot get a new block either. */
  @Test
  void workerStartsAndDeletesTheTaskThatHasFilledItsDisk() throws IOException {
    try (TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 1).start()) {
      cluster.terminateNode(FULL_WORKER);
      Path directory = cluster.getDirectory().resolve(FULL_WORKER);
      Path original = cluster.createDirectory("original").resolve(FULL_WORKER);
      Files.move(directory, original);
      try (var disk = new FaultyDisk(backingDirectory, directory)) {
        CommandRunner.forProgram("cp").run("-a", original + "/.", directory).expectSuccess();
        // Its log would need space too.
        Files.delete(directory.resolve("node.log"));
        Files.createSymbolicLink(directory.resolve("node.log"), original.resolve("node.log"));
        cluster.start();
        cluster.killNode(FULL_WORKER);
        Path sandbox = Files.createDirectories(directory.resolve("data/attempts/1/work"));
        disk.overfillFromDirectory(sandbox);

        cluster.start();

        assertThat(sandbox).doesNotExist();
        cluster.terminateNode(FULL_WORKER);
      }
    }
  }

  private static TestRun submitLinkTask(TestCluster cluster) {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", "seq 100000 > app").outputs("app");
    return workflow.submit();
  }

  private FaultyDisk mountDisk(TestCluster cluster) throws IOException {
    cluster.terminateNode(FULL_WORKER);
    var disk =
        new FaultyDisk(backingDirectory, cluster.getDirectory().resolve(FULL_WORKER + "/data"));
    cluster.start();
    return disk;
  }
}
