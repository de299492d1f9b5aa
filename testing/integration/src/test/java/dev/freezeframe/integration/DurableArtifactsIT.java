package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRow;
import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** P5: an artifact counts as saved only once it is on two machines. */
class DurableArtifactsIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--workers", 4, "--machines", 2, "--slots", 2);

  @Test
  void savedArtifactsSurviveTheLossOfEitherMachine() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    String script = "head -c 3000000 /dev/urandom > $OUT; sha256sum $OUT >> $PROBE/digests";
    for (int index = 0; index < 8; index++) {
      String name = "blob" + index;
      workflow.addTask(name, probe.createCommand(script)).env("OUT", name).outputs(name);
    }
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    Map<String, List<ClusterNode>> workersByMachine = groupWorkersByMachine();

    for (JsonNode artifact : run.runJson("artifacts").required("artifacts")) {
      assertThat(artifact.path("machines").valueStream().map(JsonNode::asText))
          .containsExactlyInAnyOrderElementsOf(workersByMachine.keySet());
    }
    for (List<ClusterNode> workers : workersByMachine.values()) {
      cluster.start();
      workers.forEach(worker -> cluster.killNode(worker.id()));
      Path outputDirectory = run.downloadArtifacts();
      assertThat(probe.readLines("digests"))
          .hasSize(8)
          .map(line -> line.split(" +", 2))
          .allSatisfy(
              fields ->
                  assertThat(outputDirectory.resolve(fields[1])).hasDigest("SHA-256", fields[0]));
    }
  }

  @Test
  void taskDoesNotSucceedWhileOnlyOneMachineIsUp() throws Exception {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "producer",
            probe.createCommand("wait_for_gate write; echo data | tee out $PROBE/written"))
        .outputs("out");
    workflow.addTask("consumer", probe.createCommand("true")).inputs("out");
    TestRun run = workflow.submit();
    probe.waitForStart("producer");
    String producerWorker = run.getTask("producer").path("worker").asText();
    groupWorkersByMachine().values().stream()
        .filter(workers -> workers.stream().noneMatch(worker -> worker.id().equals(producerWorker)))
        .flatMap(List::stream)
        .forEach(worker -> cluster.killNode(worker.id()));

    probe.openGate("write");
    probe.waitForLines("written", 1);
    Thread.sleep(Duration.ofSeconds(2));

    assertThat(formatRow(run.getTask("producer"), "state", "waiting_on"))
        .isEqualTo("running second_machine");
    assertThat(formatRows(run.runJson("artifacts").path("artifacts"), "path")).isEmpty();
    assertThat(probe.listStartedAttempts("consumer")).isEmpty();

    cluster.start();
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("out")).isEqualTo("data\n");
    assertThat(probe.listStartedAttempts("producer")).containsExactly(1);
  }

  @Test
  void submissionRetriesItsUploadWhileOneMachineIsUnreachable() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("source", "data");
    workflow.addTask("copy", "cp source out").inputs("source").outputs("out");
    groupWorkersByMachine()
        .values()
        .iterator()
        .next()
        .forEach(worker -> cluster.killNode(worker.id()));

    CompletableFuture<TestRun> submission = CompletableFuture.supplyAsync(workflow::submit);
    // The leader refuses the first upload after 10 s.
    Thread.sleep(Duration.ofSeconds(15));
    assertThat(submission).isNotDone();
    cluster.start();

    TestRun run = submission.get();
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("out")).isEqualTo("data");
  }

  private Map<String, List<ClusterNode>> groupWorkersByMachine() {
    return cluster.listWorkers().stream().collect(Collectors.groupingBy(ClusterNode::machine));
  }
}
