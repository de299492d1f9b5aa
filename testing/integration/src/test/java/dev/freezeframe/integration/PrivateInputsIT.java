package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each input is a file of its own, so neither the store nor another input shows through it. */
class PrivateInputsIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 3);

  private final TaskProbe probe = cluster.createProbe();

  @Test
  void damageToTheStoreDoesNotReachARunningTask() throws IOException {
    TestRun run = createWorkflow().submit();
    probe.waitForStart("consumer");

    corruptInput(run);

    expectOneIntactRead(run);
    assertThat(probe.listStartedAttempts("consumer")).containsExactly(1);
  }

  @Test
  void damageToTheStoreDoesNotReachAFrozenTask() throws IOException {
    TestRun run = createWorkflow().submit();
    probe.waitForStart("consumer");
    run.pause();
    run.waitUntilFrozen();

    corruptInput(run);
    run.resume();

    expectOneIntactRead(run);
    assertThat(probe.listStartedAttempts("consumer")).containsExactly(1);
  }

  @Test
  void aTaskAtABreakpointDoesNotStartWithAChangedInput() throws IOException {
    TestRun run = createWorkflow().submit("--paused");
    run.runJson("break", "consumer", "--once");
    run.resume();
    run.waitUntilFrozen();

    corruptInput(run);
    run.resume();

    expectOneIntactRead(run);
    assertThat(probe.listStartedAttempts("consumer")).containsExactly(1);
  }

  @Test
  void execDoesNotReadAChangedInputAfterTheCommandHasEnded() throws IOException {
    TestRun run = createWorkflow().submit("--paused");
    run.runJson("break", "consumer", "--at", "after", "--once");
    probe.openGate("read");
    run.resume();
    run.waitUntilFrozen();

    corruptInput(run);

    assertThat(
            cluster
                .getCli()
                .run("exec", run.id(), "consumer", "--", "sha256sum", "-c", "digest")
                .stdout())
        .isEqualToIgnoringNewLines("input: OK");
    run.resume();
    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("consumer")).containsExactly(1);
  }

  @Test
  void anOutputCanBeARenamedDirectoryOfLargeInputs() throws IOException {
    checkRenamedInputs(cluster);
  }

  @Test
  void equalLargeInputsAreSeparateFilesWithOneLinkAndNoSetUserIdBit() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "producer", "head -c 9000000 /dev/zero | tee first > second; chmod 4755 first second")
        .outputs("first", "second");
    workflow
        .addTask(
            "consumer",
            "(stat --format '%h' first second; find . -perm -4000; stat --format %i first second | uniq | wc -l) > listing")
        .inputs("first", "second")
        .outputs("listing");
    TestRun run = workflow.submit();

    run.waitUntilSucceeded();

    assertThat(run.readArtifact("listing")).isEqualTo("1\n1\n2\n");
  }

  private static void checkRenamedInputs(TestCluster cluster) throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    String[] inputs = {"data/deep/large", "data/deleted", "data/digest"};
    workflow
        .addTask(
            "producer",
            "cd data; head -c 9000000 /dev/urandom | tee deep/large > deleted; echo >> deleted; sha256sum deep/large > digest")
        .outputs(inputs);
    workflow
        .addTask("mover", "rm data/deleted && perl -e 'rename \"data\", \"moved\" or die $!'")
        .inputs(inputs)
        .outputs("moved");
    workflow
        .addTask("reader", "(cd moved && ls && sha256sum -c digest) > listing")
        .inputs("moved")
        .outputs("listing");
    TestRun run = workflow.submit();

    run.waitUntilSucceeded();

    assertThat(run.readArtifact("listing")).isEqualTo("deep\ndigest\ndeep/large: OK\n");
  }

  private TestWorkflow createWorkflow() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask("producer", "head -c 9000000 /dev/urandom > input; sha256sum input > digest")
        .outputs("input", "digest");
    workflow
        .addTask(
            "consumer",
            probe.createCommand("wait_for_gate read; sha256sum -c digest >> $PROBE/reads"))
        .inputs("input", "digest");
    return workflow;
  }

  /** Overwrites the input's blob on the consumer's worker. */
  private static void corruptInput(TestRun run) throws IOException {
    StoredBlobs blobs = new StoredBlobs(cluster);
    JsonNode input =
        run.readResource("artifacts")
            .path("artifacts")
            .valueStream()
            .filter(artifact -> artifact.path("path").asText().equals("input"))
            .findFirst()
            .orElseThrow();
    Path dataDirectory = blobs.getDataDirectory(run.getTask("consumer").path("worker").asText());
    StoredBlobs.corruptFile(
        blobs.listFiles(input.path("sha256").asText()).stream()
            .filter(file -> file.startsWith(dataDirectory))
            .findFirst()
            .orElseThrow());
  }

  private void expectOneIntactRead(TestRun run) {
    probe.openGate("read");
    run.waitUntilSucceeded();
    assertThat(probe.readLines("reads")).containsExactly("input: OK");
  }
}
