package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs survive the compaction of the replicated log. */
class SnapshotIT {
  private static final String LARGE_VALUE = "x".repeat(50_000);

  @RegisterExtension final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 2);

  @Test
  void frozenRunIsRestoredFromSnapshotsOnEveryReplica() throws Exception {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("compile", probe.createCommand("echo object > main.o")).outputs("main.o");
    workflow.addTask("link", probe.createCommand("cp $OBJECT app")).inputs("main.o").outputs("app");
    List<ClusterNode> replicas = cluster.listCoordinators();
    String laggingReplica = replicas.getFirst().id();
    cluster.killNode(laggingReplica);
    TestRun run = workflow.submit("--on-failure", "freeze");
    JsonNode expectedStatus = run.waitUntilFrozen();

    waitUntil(
        "a replica has taken a snapshot",
        () -> {
          growLog();
          return hasSnapshot(replicas.getLast().id());
        });
    cluster.start();
    waitUntil("the lagging replica has a snapshot", () -> hasSnapshot(laggingReplica));
    replicas.forEach(replica -> cluster.killNode(replica.id()));
    cluster.start();

    JsonNode status = run.waitUntilFrozen();
    for (String field : List.of("epoch", "breakpoint_hits", "breakpoints", "task_counts")) {
      assertThat(status.required(field)).isEqualTo(expectedStatus.required(field));
    }
    run.runJson("restart", "link", "--env", "OBJECT=main.o");
    run.resume();
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("app")).isEqualTo("object\n");
    assertThat(probe.listStartedAttempts("compile")).containsExactly(1);
  }

  /** Appends about 5 MB to the log. */
  private void growLog() {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < 100; index++) {
      workflow.addTask("task" + index, "true").env("VALUE", LARGE_VALUE);
    }
    cluster.getClient().cancelRun(workflow.submit("--paused").id());
  }

  private boolean hasSnapshot(String replicaId) {
    Path replicaDirectory = cluster.getDirectory().resolve(replicaId);
    return !CommandRunner.forProgram("find")
        .run(replicaDirectory, "-name", "snapshot_*")
        .stdout()
        .isEmpty();
  }
}
