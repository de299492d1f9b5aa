package dev.freezeframe.integration;

import static dev.freezeframe.integration.TruthfulFreezeIT.continueProcessesOnWorker;
import static dev.freezeframe.integration.TruthfulFreezeIT.openSession;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A worker without namespaces and {@code CAP_SYS_ADMIN} holds a task in which {@code exec} is open.
 */
class UnfilteredExecIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--workers", 2, "--sandbox", "none")
          .withWrapper("setpriv", "--bounding-set", "-sys_admin");

  private final TaskProbe probe = cluster.createProbe();
  private final Path marker = cluster.createDirectory("markers").resolve("open");
  private TestRun run;
  private CompletableFuture<CommandResult> session;

  @BeforeEach
  void openSessionInFrozenTask() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("a", probe.createCommand("write_heartbeats_until end"));
    run = workflow.submit();
    probe.waitForHeartbeats("a");
    run.pauseThroughApi();
    session = openSession(run, marker);
  }

  @AfterEach
  void finishWithoutReruns() throws IOException {
    Files.delete(marker);
    session.join().expectExitCode(0);
    run.resume();
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("a")).containsExactly(1);
  }

  @Test
  void foreignContinueSignalLetsNoTaskExecuteWhileExecIsOpen() throws Exception {
    var expectedCounts = probe.countHeartbeats("a");

    continueProcessesOnWorker(cluster, run, "a");

    probe.expectNoHeartbeats("a");
    assertThat(probe.countHeartbeats("a")).isEqualTo(expectedCounts);
    assertThat(cluster.getClient().getStatus(run.id()).state()).isEqualTo(RunState.FROZEN);
  }
}
