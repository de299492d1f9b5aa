package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static dev.freezeframe.fixture.Polling.waitForValue;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** P1: a run is reported frozen only when every live task is stopped. */
class TruthfulFreezeIT {
  private static final String[] TASK_IDS = {"a", "b", "c", "d", "e", "f"};

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void noHeartbeatFallsInsideAReportedFreeze() throws Exception {
    TestRun run = submitHeartbeatTasks();

    for (int cycle = 0; cycle < 25; cycle++) {
      assertThat(run.pauseThroughApi().countTasks(TaskStatus.FROZEN)).isEqualTo(TASK_IDS.length);
      probe.expectNoHeartbeats(TASK_IDS);
      run.resumeThroughApi();
      probe.waitForHeartbeats(TASK_IDS);
    }

    finishWithoutReruns(run);
  }

  @Test
  void tasksOfAStalledWorkerAreMissingUntilItAnswers() throws Exception {
    TestRun run = submitHeartbeatTasks();
    String worker = run.getTask("a").path("worker").asText();
    List<String> expectedMissing = listTasksOnWorker(run, worker);

    cluster.suspendNode(worker);
    CommandResult result = run.runCommand("pause", "--timeout", "2s");
    cluster.resumeNode(worker);

    JsonNode status = result.expectExitCode(3).parseJson();
    assertThat(status.path("state").asText()).isEqualTo("partially_frozen");
    assertThat(formatRows(status.path("missing_tasks"), "task"))
        .containsExactlyInAnyOrderElementsOf(expectedMissing);
    assertThat(formatRows(status.path("missing_tasks"), "worker", "reason"))
        .containsOnly(worker + " worker_unreachable");
    assertThat(run.waitUntilFrozen().required("epoch")).isEqualTo(status.required("epoch"));
    probe.expectNoHeartbeats(TASK_IDS);
    run.resume();
    finishWithoutReruns(run);
  }

  @Test
  void newIncarnationDoesNotAcknowledgeTheTasksOfItsPredecessor() {
    TestRun run = submitHeartbeatTasks();
    String worker = run.getTask("a").path("worker").asText();
    List<String> lostTasks = listTasksOnWorker(run, worker);

    cluster.killNode(worker);
    run.pauseThroughApi(Duration.ZERO);
    cluster.start();

    assertThat(formatRows(run.waitUntilFrozen().path("lost_tasks"), "task"))
        .containsExactlyInAnyOrderElementsOf(lostTasks);
    assertThat(run.getTask("a").path("state").asText()).isEqualTo("lost");
    assertThat(run.getStatus().at("/task_counts/lost").asInt()).isEqualTo(lostTasks.size());
    probe.openGate("end");
    run.resume();
    run.waitUntilSucceeded();
    for (String taskId : TASK_IDS) {
      assertThat(probe.listStartedAttempts(taskId)).hasSize(lostTasks.contains(taskId) ? 2 : 1);
    }
  }

  @Test
  void taskThatTheWatchdogHasKilledStaysLostWhenItsWorkerReturns() {
    TestRun run = submitHeartbeatTasks();
    String worker = run.getTask("a").path("worker").asText();
    List<String> lostTasks = listTasksOnWorker(run, worker);

    cluster.suspendNode(worker);
    try {
      run.pauseThroughApi(Duration.ZERO);
      waitUntil(
          "the worker is fenced",
          () ->
              cluster.getClient().listNodes().nodes().stream()
                  .anyMatch(node -> node.state() == NodeInfo.State.FENCED));
      waitForMissingTasks(run, lostTasks, "worker_unreachable");
      assertThat(run.getStatus().path("lost_tasks")).isEmpty();
    } finally {
      cluster.resumeNode(worker);
    }
    JsonNode status = run.waitUntilFrozen();

    assertThat(status.at("/task_counts/lost").asInt()).isEqualTo(lostTasks.size());
    assertThat(run.getTask("a").path("state").asText()).isEqualTo("lost");
    probe.openGate("end");
    run.resume();
    run.waitUntilSucceeded();
  }

  @Test
  void cooperativeTaskIsMissingUntilItReachesASafepoint() {
    probe.addPythonTask(
        workflow,
        "busy",
        """
        task = freezeframe.connect(safepoints="cooperative")
        write_heartbeat()
        wait_for_gate("safepoint")
        task.safepoint("reached")
        append_line("passed", "")
        """);
    TestRun run = workflow.submit();
    probe.waitForLines("busy.heartbeats", 1);

    run.pauseThroughApi(Duration.ZERO);
    waitForMissingTasks(run, List.of("busy"), "not_at_safepoint");
    probe.openGate("safepoint");

    run.waitUntilFrozen();
    assertThat(probe.readLines("passed")).isEmpty();
    run.resume();
    run.waitUntilSucceeded();
  }

  @Test
  void foreignContinueSignalLetsNoTaskExecute() throws Exception {
    TestRun run = submitHeartbeatTasks();
    run.pauseThroughApi();
    var expectedCounts = probe.countHeartbeats(TASK_IDS);

    continueProcessesOnWorker(cluster, run, "a");

    probe.expectNoHeartbeats(TASK_IDS);
    assertThat(probe.countHeartbeats(TASK_IDS)).isEqualTo(expectedCounts);
    assertThat(run.getState()).isEqualTo("frozen");
    run.resume();
    finishWithoutReruns(run);
  }

  @Test
  void foreignContinueSignalLetsNoTaskExecuteWhileExecIsOpen(@TempDir Path directory)
      throws Exception {
    TestRun run = submitHeartbeatTasks();
    run.pauseThroughApi();
    Path marker = directory.resolve("open");
    CompletableFuture<CommandResult> session = openSession(run, marker);
    var expectedCounts = probe.countHeartbeats(TASK_IDS);

    continueProcessesOnWorker(cluster, run, "a");
    Files.delete(marker);
    session.join().expectExitCode(0);

    var actualCounts = probe.countHeartbeats(TASK_IDS);
    run.resume();
    finishWithoutReruns(run);
    assertThat(actualCounts).isEqualTo(expectedCounts);
  }

  /** Runs a command in the task {@code a}, which creates {@code marker} and awaits its deletion. */
  static CompletableFuture<CommandResult> openSession(TestRun run, Path marker) {
    String script = ": >\"$0\"; while [ -e \"$0\" ]; do sleep 0.1; done";
    var session =
        CompletableFuture.supplyAsync(
            () -> run.runCommand("exec", "a", "--", "sh", "-c", script, marker),
            Thread::startVirtualThread);
    waitUntil("exec has started", () -> Files.exists(marker) || session.isDone());
    assertThat(session).isNotDone();
    return session;
  }

  static void continueProcessesOnWorker(TestCluster taskCluster, TestRun run, String taskId) {
    String worker = run.getTask(taskId).path("worker").asText();
    Object[] pids = taskCluster.getProcess(worker).descendants().map(ProcessHandle::pid).toArray();
    CommandRunner.forProgram("/bin/sh", "-c", "kill -CONT \"$@\"", "kill").run(pids);
  }

  private TestRun submitHeartbeatTasks() {
    for (String taskId : TASK_IDS) {
      workflow.addTask(taskId, probe.createCommand("write_heartbeats_until end"));
    }
    TestRun run = workflow.submit();
    probe.waitForHeartbeats(TASK_IDS);
    return run;
  }

  private void finishWithoutReruns(TestRun run) {
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(TASK_IDS)
        .allSatisfy(id -> assertThat(probe.listStartedAttempts(id)).containsExactly(1));
  }

  private static List<String> listTasksOnWorker(TestRun run, String worker) {
    return cluster.getClient().listTasks(run.id(), TaskQuery.ALL).tasks().stream()
        .filter(task -> worker.equals(task.worker()))
        .map(TaskInfo::task)
        .toList();
  }

  private static void waitForMissingTasks(TestRun run, List<String> taskIds, String reason) {
    Map<String, String> expected =
        taskIds.stream().collect(Collectors.toMap(id -> id, _ -> reason));
    RunStatus status =
        waitForValue(
            "the missing tasks are " + expected,
            () -> cluster.getClient().getStatus(run.id()),
            candidate -> getMissingReasons(candidate).equals(expected));
    assertThat(status.state()).isEqualTo(RunState.PARTIALLY_FROZEN);
  }

  private static Map<String, String> getMissingReasons(RunStatus status) {
    return status.missingTasks().stream()
        .collect(Collectors.toMap(RunStatus.MissingTask::task, RunStatus.MissingTask::reason));
  }
}
