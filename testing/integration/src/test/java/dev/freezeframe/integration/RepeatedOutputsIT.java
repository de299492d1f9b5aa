package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An output that an earlier run has saved is pinned where it is. */
class RepeatedOutputsIT {
  private static final int FILE_TASK_COUNT = 6;

  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 4);

  @Test
  void aSecondRunStoresOnlyWhatHasChangedAndOutlivesTheFirst() throws IOException {
    var blobs = new StoredBlobs(cluster);
    TestRun first = submitNight(1);
    first.waitUntilSucceeded();
    int firstCopyCount = blobs.listFiles("").size();

    TestRun second = submitNight(2);
    second.waitUntilSucceeded();

    assertThat(listMachines(second)).isEqualTo(listMachines(first));
    assertThat(blobs.listFiles("")).hasSize(firstCopyCount + 2);
    first.runJson("delete");
    Polling.waitUntil(
        "the first run's own blob is deleted", () -> blobs.listFiles("").size() == firstCopyCount);
    cluster.killNode("worker-1");
    Path outputDirectory = second.downloadArtifacts();
    assertThat(outputDirectory.resolve("tree/changed")).content().startsWith("2\n3\n");
    assertThat(outputDirectory.resolve("tree/unchanged")).content().endsWith("\n100000\n");
    assertThat(outputDirectory.resolve("file0")).content().endsWith("\n30000\n");
  }

  @Test
  void aHolderThatIsDrainedDuringTheCommandIsReplaced() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow firstWorkflow = cluster.createWorkflow();
    firstWorkflow.addTask("task", "seq 30000 >out").outputs("out");
    TestRun first = firstWorkflow.submit();
    first.waitUntilSucceeded();
    TestWorkflow secondWorkflow = cluster.createWorkflow();
    secondWorkflow
        .addTask("task", probe.createCommand("wait_for_gate write; seq 30000 >out"))
        .outputs("out");
    TestRun second = secondWorkflow.submit();
    probe.waitForStart("task");
    String producer = second.getTask("task").path("worker").asText().replace("worker", "machine");
    String drained =
        listMachines(first).getOrDefault("out", Set.of()).stream()
            .filter(machine -> !machine.equals(producer))
            .findFirst()
            .orElseThrow();
    cluster.runJson("drain", drained, "--timeout", Polling.TIMEOUT_ARGUMENT);

    probe.openGate("write");
    second.waitUntilSucceeded();

    assertThat(listMachines(second).get("out")).hasSize(2).doesNotContain(drained);
    assertThat(probe.listStartedAttempts("task")).containsExactly(1);
  }

  /** The tasks are in another order each night, so they execute on other workers. */
  private TestRun submitNight(int night) {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < FILE_TASK_COUNT; index++) {
      String name = "file" + (index + night) % FILE_TASK_COUNT;
      workflow.addTask(name, "(echo %1$s; seq 30000) >%1$s".formatted(name)).outputs(name);
    }
    workflow
        .addTask(
            "tree",
            "mkdir -p tree; seq 100000 >tree/unchanged; seq %d 20000 >tree/changed"
                .formatted(night))
        .outputs("tree/");
    return workflow.submit();
  }

  private static Map<String, Set<String>> listMachines(TestRun run) {
    return run.runJson("artifacts")
        .required("artifacts")
        .valueStream()
        .collect(
            Collectors.toMap(
                artifact -> artifact.path("path").asText(),
                artifact ->
                    artifact
                        .path("machines")
                        .valueStream()
                        .map(JsonNode::asText)
                        .collect(Collectors.toSet())));
  }
}
