package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large outputs reach a second machine in their final state, while their consumer may run. */
class UnsavedOutputsIT {
  private static final int OUTPUT_BYTES = 20_000_000;

  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 3, "--machines", 3);

  private TaskProbe probe;
  private StoredBlobs blobs;

  @BeforeEach
  void createProbe() {
    probe = cluster.createProbe();
    blobs = new StoredBlobs(cluster);
  }

  @Test
  void savesWhatTheCommandWroteLast() throws IOException {
    TestRun run = submitProducer();
    probe.waitForStart("producer");

    probe.openGate("finish");

    assertIntactCopies(run);
  }

  /**
   * The producer's worker may choose either peer first. The other peer stays suspended until the
   * upload to the killed one has failed, so every order requires a failover.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void savesOnAnotherPeerIfOneIsKilled(int killedPeerIndex) throws IOException {
    TestRun run = submitProducer();
    List<String> peers = executeConsumerWithSuspendedPeers(run);
    String producerWorker = run.getTask("producer").path("worker").asText();
    String killedPeer = peers.get(killedPeerIndex);

    cluster.killNode(killedPeer);
    Polling.waitUntil(
        "the upload to " + killedPeer + " fails",
        () ->
            cluster
                .readNodeLog(producerWorker)
                .lines()
                .filter(line -> line.contains("cannot store a replica"))
                .anyMatch(line -> line.contains("peer=\"" + killedPeer + "\"")));
    cluster.resumeNode(peers.get(1 - killedPeerIndex));

    assertIntactCopies(run);
  }

  @Test
  void consumerStartsFromTheLocalCopyAndSucceedsAfterItsProducer() throws IOException {
    TestRun run = submitProducer();
    List<String> peers = executeConsumerWithSuspendedPeers(run);

    assertThat(run.getTask("consumer").path("state").asText()).isEqualTo("running");
    assertThat(run.runJson("artifacts").path("artifacts")).isEmpty();
    run.pauseThroughApi();
    peers.forEach(cluster::resumeNode);
    run.resumeThroughApi();

    assertIntactCopies(run);
    assertThat(probe.listStartedAttempts("consumer")).containsExactly(1);
  }

  @Test
  void rerunsAnEarlyConsumerIfTheOnlyCopyOfItsInputIsLost() {
    TestRun run = submitProducer();
    List<String> peers = executeConsumerWithSuspendedPeers(run);

    cluster.killNode(run.getTask("producer").path("worker").asText());
    peers.forEach(cluster::resumeNode);

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("consumer")).containsExactly(1, 2);
    assertThat(run.readArtifact("digest")).startsWith(probe.readLines("sha256").getFirst());
  }

  @Test
  void execDuringTheSaveDoesNotChangeTheStoredCopy() throws IOException {
    TestRun run = submitProducer();
    List<String> peers = executeConsumerWithSuspendedPeers(run);
    String sha256 = probe.readLines("sha256").getFirst();
    run.pauseThroughApi();

    CommandResult exec =
        cluster
            .getCli()
            .run(
                "exec",
                run.id(),
                "producer",
                "--",
                "sh",
                "-ec",
                "stat --format %h output; printf patched | dd of=output conv=notrunc status=none; sha256sum output");

    List<String> lines = exec.expectSuccess().stdout().lines().toList();
    assertThat(lines.getFirst()).isEqualTo("1");
    assertThat(blobs.listFiles(sha256))
        .isNotEmpty()
        .allSatisfy(copy -> assertThat(copy).hasDigest("SHA-256", sha256));
    peers.forEach(cluster::resumeNode);
    run.resumeThroughApi();
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("digest")).isEqualToIgnoringNewLines(lines.getLast());
  }

  /** Returns the workers other than the producer's, which stay suspended. */
  private List<String> executeConsumerWithSuspendedPeers(TestRun run) {
    List<String> peers = listPeers(run);
    peers.forEach(cluster::suspendNode);
    probe.openGate("finish");
    probe.waitForLines("consumed", 1);
    return peers;
  }

  /** The producer fails if it finds the metadata of its output changed. */
  private TestRun submitProducer() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "producer",
            probe.createCommand(
                """
            set -e
            head -c $BYTES /dev/urandom > output
            metadata=$(stat --format '%h %x %y %z' output)
            wait_for_gate finish
            test "$(stat --format '%h %x %y %z' output)" = "$metadata"
            printf header | dd of=output conv=notrunc
            printf trailer >> output
            sha256sum < output | cut -c 1-64 > "$PROBE/sha256"
            """))
        .env("BYTES", OUTPUT_BYTES)
        .outputs("output");
    workflow
        .addTask("consumer", probe.createCommand("sha256sum output | tee digest $PROBE/consumed"))
        .inputs("output")
        .outputs("digest");
    return workflow.submit();
  }

  private void assertIntactCopies(TestRun run) throws IOException {
    run.waitUntilSucceeded();
    String expectedSha256 = probe.readLines("sha256").getFirst();
    assertThat(blobs.listFiles(expectedSha256))
        .hasSize(2)
        .allSatisfy(copy -> assertThat(copy).hasDigest("SHA-256", expectedSha256));
    assertThat(run.readArtifact("digest")).startsWith(expectedSha256);
    assertThat(probe.listStartedAttempts("producer")).containsExactly(1);
  }

  private List<String> listPeers(TestRun run) {
    probe.waitForStart("producer");
    String producerWorker = run.getTask("producer").path("worker").asText();
    return blobs.workers().stream()
        .map(ClusterNode::id)
        .filter(id -> !id.equals(producerWorker))
        .toList();
  }
}
