package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TemporaryDirectory;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Drains and restarts every node in turn, as an upgrade does, while runs keep arriving. */
class RollingRestartIT {
  private static final int CHAIN_COUNT = 3;
  private static final int CHAIN_LENGTH = 6;

  private record LoadRun(TestRun run, TaskProbe probe) {}

  @RegisterExtension final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private volatile boolean restartFinished;

  @Test
  void rollingRestartLosesNoArtifactAndRerunsNoTask() throws Exception {
    List<LoadRun> runs = new ArrayList<>(List.of(executeRun()));
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<List<LoadRun>> load = executor.submit(this::executeRunsUntilRestartFinished);
      try {
        for (ClusterNode worker : cluster.listWorkers()) {
          replaceWorkerDisk(worker);
        }
        for (ClusterNode replica : cluster.listCoordinators()) {
          cluster.terminateNode(replica.id());
          cluster.start();
        }
      } finally {
        restartFinished = true;
      }
      runs.addAll(load.get());
    }

    for (LoadRun loadRun : runs) {
      Path outputDirectory = loadRun.run().downloadArtifacts();
      for (int chain = 0; chain < CHAIN_COUNT; chain++) {
        StringBuilder expectedContent = new StringBuilder("source\n");
        for (int index = 0; index < CHAIN_LENGTH; index++) {
          String taskId = getTaskId(chain, index);
          expectedContent.append(taskId + " " + loadRun.run().id() + "\n");
          assertThat(outputDirectory.resolve(taskId)).hasContent(expectedContent.toString());
          assertThat(loadRun.probe().listStartedAttempts(taskId)).containsExactly(1);
        }
      }
    }
  }

  @Test
  void drainNamesTheTaskThatItWaitsFor() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("slow", probe.createCommand("wait_for_gate end"));
    TestRun run = workflow.submit();
    probe.waitForStart("slow");
    String workerId = run.getTask("slow").path("worker").asText();
    String machine =
        cluster.listWorkers().stream()
            .filter(worker -> worker.id().equals(workerId))
            .findFirst()
            .orElseThrow()
            .machine();

    JsonNode drain =
        cluster.runCommand("drain", machine, "--timeout", "100ms").expectExitCode(3).parseJson();

    assertThat(formatRows(drain.path("tasks"), "run", "task", "worker"))
        .containsExactly(run.id() + " slow " + workerId);
    assertThat(formatRows(executeRun().run().readResource("tasks").path("tasks"), "worker"))
        .isNotEmpty()
        .doesNotContain(workerId);
    probe.openGate("end");
    drainMachine(machine);
    run.waitUntilSucceeded();
  }

  /** Emptying every worker's disk in turn shows that a drain has moved all replicas. */
  private void replaceWorkerDisk(ClusterNode worker) throws IOException {
    drainMachine(worker.machine());
    cluster.terminateNode(worker.id());
    new TemporaryDirectory(new StoredBlobs(cluster).getDataDirectory(worker.id())).close();
    cluster.start();
    cluster.runJson("drain", worker.machine(), "--undo");
  }

  private void drainMachine(String machine) {
    JsonNode drain = cluster.runJson("drain", machine, "--timeout", Polling.TIMEOUT_ARGUMENT);
    assertThat(drain.path("state").asText()).isEqualTo("drained");
  }

  private List<LoadRun> executeRunsUntilRestartFinished() {
    List<LoadRun> runs = new ArrayList<>();
    while (!restartFinished) {
      runs.add(executeRun());
    }
    return runs;
  }

  /** Runs chains of tasks, each of which appends its ID to the output of the one before. */
  private LoadRun executeRun() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("source", "source\n");
    for (int chain = 0; chain < CHAIN_COUNT; chain++) {
      for (int index = 0; index < CHAIN_LENGTH; index++) {
        String taskId = getTaskId(chain, index);
        String input = index == 0 ? "source" : getTaskId(chain, index - 1);
        // The run ID makes each run's blobs its own, so a later run cannot replace a lost one.
        String script =
            "sleep 0.5; { cat %s; echo %s $FREEZEFRAME_RUN; } > %s"
                .formatted(input, taskId, taskId);
        workflow.addTask(taskId, probe.createCommand(script)).inputs(input).outputs(taskId);
      }
    }
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    return new LoadRun(run, probe);
  }

  private static String getTaskId(int chain, int index) {
    return "chain" + chain + "-" + index;
  }
}
