package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.storage.DownloadRequest;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.protocol.BulkDownloadRequest;
import dev.freezeframe.protocol.DownloadFrame;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Large uploads and downloads pass through followers. */
class BulkTransferIT {
  private static final int FILE_COUNT = 5;
  private static final int FILE_BYTES = 10_000_000;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 3, "--workers", 2);

  @Test
  void uploadsAndDownloadsThroughFollowers() throws IOException {
    assertRoundTrip();

    assertThat(readFollowerMetrics() + readFollowerMetrics())
        .containsPattern("/v1/bulk/uploads.*200")
        .containsPattern("/v1/bulk/download.*200");
  }

  @Test
  void usesAnotherReplicaIfAFollowerIsStalled() throws IOException {
    String leader = cluster.findLeader().id();
    String follower =
        cluster.listCoordinators().stream()
            .map(ClusterNode::id)
            .filter(id -> !id.equals(leader))
            .findFirst()
            .orElseThrow();
    cluster.suspendNode(follower);
    try {
      assertRoundTrip();
    } finally {
      cluster.resumeNode(follower);
    }
  }

  @Test
  void refusesDeferredFilesOnceAnyAttemptOfTheirDownloadIsSuperseded() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("large", "head -c 20000000 /dev/urandom > large").outputs("large");
    workflow.addTask("small", "date > small").outputs("small");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    BulkDownloadRequest deferred;
    try (InputStream reply =
        cluster
            .getClient()
            .getConnection()
            .openStream(
                ApiCall.post("/v1/runs/{run}/download", run.id())
                    .withQuery("defers_large_files", true)
                    .withJson(new DownloadRequest(List.of())))) {
      deferred = readLastFrame(reply).getDeferred();
    }
    assertThat(deferred.getFilesList()).extracting(FileEntry::getPath).containsExactly("large");
    assertThat(requestFromFollower(deferred).getComplete()).isTrue();

    run.restartThroughApi("small");

    assertThat(requestFromFollower(deferred).getFailure().getMessage())
        .contains("\"small\" was superseded");
    assertThat(
            requestFromFollower(deferred.toBuilder().clearAttempts().build())
                .getFailure()
                .getError())
        .isEqualTo("invalid_request");
  }

  private static void assertRoundTrip() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    List<String> contents =
        Stream.generate(() -> UUID.randomUUID() + "x".repeat(FILE_BYTES))
            .limit(FILE_COUNT)
            .toList();
    for (int index = 0; index < FILE_COUNT; index++) {
      workflow.writeSource("in/" + index, contents.get(index));
    }
    workflow.addTask("copy", "mkdir -p out && cp -r in out/").inputs("in/").outputs("out/");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    Path directory = run.downloadArtifacts();

    for (int index = 0; index < FILE_COUNT; index++) {
      assertThat(Files.readString(directory.resolve("out/in/" + index)).equals(contents.get(index)))
          .as("file %d is intact", index)
          .isTrue();
    }
  }

  private static String readFollowerMetrics() {
    ClusterConnection connection = cluster.getClient().getConnection();
    // Finds the leader.
    connection.send(ApiCall.get("/v1/runs"));
    return connection
        .getFollowers()
        .tryCall(
            ApiCall.get("/metrics"),
            reply -> new String(reply.readAllBytes(), StandardCharsets.UTF_8))
        .orElseThrow();
  }

  private static DownloadFrame requestFromFollower(BulkDownloadRequest request) {
    return cluster
        .getClient()
        .getConnection()
        .getFollowers()
        .tryCall(
            ApiCall.post("/v1/bulk/download").withBody(MediaTypes.PROTOBUF, request.toByteArray()),
            BulkTransferIT::readLastFrame)
        .orElseThrow();
  }

  private static DownloadFrame readLastFrame(InputStream reply) throws IOException {
    DownloadFrame frame;
    do {
      frame = DownloadFrame.parseDelimitedFrom(reply);
    } while (frame.hasEntry() || frame.hasData() || frame.hasFileValid());
    return frame;
  }
}
