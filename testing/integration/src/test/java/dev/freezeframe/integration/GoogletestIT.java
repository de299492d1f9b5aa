package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Builds and tests the sources of Debian's package {@code googletest}, with and without debugging.
 */
class GoogletestIT {
  private static final int PAUSE_COUNT = 50;
  private static final Duration BUILD_TIMEOUT = Duration.ofMinutes(6);

  /** In build order. Each is restarted after it has succeeded, which reruns its consumers too. */
  private static final List<String> RESTARTED_TASKS =
      List.of(
          "compile/gtest-port",
          "compile/sample1",
          "archive",
          "link/sample3_unittest",
          "compile/gtest-filepath");

  @RegisterExtension final TestCluster cluster = new TestCluster("--workers", 4, "--slots", 2);

  @BeforeAll
  static void requireSources() {
    assumeTrue(
        Files.isDirectory(GoogletestWorkflow.SOURCE_DIRECTORY), "install the package googletest");
  }

  @Test
  void pausesAndRestartsDoNotChangeAnyArtifact() throws Exception {
    TestWorkflow workflow = GoogletestWorkflow.generateWorkflow(cluster);
    TestRun undisturbed = workflow.submit();
    long buildTimeMs = waitForBuild(undisturbed).elapsedMs();

    TaskProbe probe = cluster.createProbe();
    workflow.addTask("keep-running", probe.createCommand("wait_for_gate end")).cpus(0.01);
    TestRun disturbed = workflow.submit();
    int interruptedTaskCount = pauseAndRestart(disturbed, buildTimeMs);
    probe.openGate("end");
    RunStatus status = waitForBuild(disturbed);

    assertThat(interruptedTaskCount).isGreaterThan(PAUSE_COUNT);
    assertThat(status.extraRetries()).isEmpty();
    Path expectedDirectory = undisturbed.downloadArtifacts();
    assertThat(expectedDirectory.resolve("results/sample1_unittest"))
        .content()
        .contains("[  PASSED  ] 6 tests");
    CommandRunner.forProgram("diff", "--recursive")
        .run(expectedDirectory, disturbed.downloadArtifacts())
        .expectSuccess();
  }

  /** Returns the number of times that a build task was frozen. */
  private int pauseAndRestart(TestRun run, long buildTimeMs) throws InterruptedException {
    Random random = new Random(1);
    int pausesPerRestart = PAUSE_COUNT / RESTARTED_TASKS.size();
    int interruptedTaskCount = 0;
    for (String taskId : RESTARTED_TASKS) {
      for (int index = 0; index < pausesPerRestart; index++) {
        boolean restarts = index == pausesPerRestart - 1;
        if (restarts) {
          waitForSuccess(run, taskId);
        }
        Thread.sleep(random.nextLong(2 * buildTimeMs / PAUSE_COUNT));
        interruptedTaskCount += run.pauseThroughApi().countTasks(TaskStatus.FROZEN) - 1;
        if (restarts) {
          assertThat(run.restartThroughApi(taskId).restart().state())
              .isEqualTo(RestartResult.State.ACKNOWLEDGED);
        }
        run.resumeThroughApi();
      }
    }
    return interruptedTaskCount;
  }

  private void waitForSuccess(TestRun run, String taskId) {
    TaskQuery query = TaskQuery.ALL.withGlob(taskId).withState(TaskStatus.SUCCEEDED);
    await(taskId + " has succeeded")
        .atMost(BUILD_TIMEOUT)
        .dontCatchUncaughtExceptions()
        .until(() -> cluster.getClient().listTasks(run.id(), query).total() == 1);
  }

  private RunStatus waitForBuild(TestRun run) {
    RunStatus status =
        cluster.getClient().waitForRun(run.id(), WaitCondition.FINISHED, BUILD_TIMEOUT);
    assertThat(status.state()).as("%s", status).isEqualTo(RunState.SUCCEEDED);
    return status;
  }
}
