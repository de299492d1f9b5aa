package dev.freezeframe.coordinator.http;

import static dev.freezeframe.coordinator.http.ApiCluster.ADMIN_TOKEN;
import static dev.freezeframe.coordinator.http.ApiCluster.TIMEOUT;
import static dev.freezeframe.coordinator.http.ApiCluster.createCommand;
import static dev.freezeframe.coordinator.http.ApiCluster.createPlan;
import static dev.freezeframe.coordinator.http.ApiCluster.createTask;
import static dev.freezeframe.coordinator.http.ApiCluster.startRun;
import static dev.freezeframe.coordinator.http.ClientFailures.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.RunSummary;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskList;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.WaitReason;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Release;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RunRoutesTest {
  @AutoClose private final ApiCluster cluster = new ApiCluster();
  private final FreezeframeClient client = cluster.connect(ADMIN_TOKEN);

  @Test
  void idempotencyKeyReturnsTheFirstRun() {
    SubmitOptions options = new SubmitOptions(true, OnFailure.HOLD, "nightly & größe");

    RunStatus first = client.submitPlan(createPlan(createTask("a")), null, options);
    client.submitPlan(createPlan(createTask("a")), null, options);

    assertThat(first)
        .extracting(RunStatus::state, RunStatus::onFailure)
        .containsExactly(RunState.FROZEN, OnFailure.HOLD);
    assertThat(client.listRuns().runs())
        .extracting(RunSummary::run, RunSummary::name, RunSummary::taskCount)
        .containsExactly(tuple(first.run(), "test", 1));
  }

  @Test
  void serverVerifiesThePlan() {
    WorkflowPlan cycle =
        createPlan(createTask("a").addDependencies(1), createTask("b").addDependencies(0));

    assertRefused("cycle", () -> client.submitPlan(cycle, null, SubmitOptions.DEFAULT));
    assertThat(client.listRuns().runs()).isEmpty();
  }

  @Test
  void planWithSourcesNeedsAnUpload() {
    FileEntry source =
        FileEntry.newBuilder()
            .setPath("main.c")
            .setFile(Digest.newBuilder().setSizeBytes(5))
            .build();
    WorkflowPlan plan = createPlan(createTask("a").addSources(source));

    assertRefused("their upload", () -> client.submitPlan(plan, null, SubmitOptions.DEFAULT));
    assertThat(client.listRuns().runs()).isEmpty();
  }

  @Test
  void tasksSayWhyTheyAreNotPlaced() {
    WorkflowPlan plan =
        createPlan(
            createTask("../gpu & co")
                .setRequirements(Requirements.newBuilder().putLabels("gpu", "yes")),
            createTask("link").addDependencies(0));
    String run = client.submitPlan(plan, null, SubmitOptions.DEFAULT).run();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(client.listTasks(run, TaskQuery.ALL).tasks())
                    .extracting(TaskInfo::waitingOn, TaskInfo::waitingDetail)
                    .containsExactly(
                        tuple(WaitReason.MATCHING_WORKER, "a worker that offers cpus=1, gpu=yes"),
                        tuple(WaitReason.DEPENDENCY, "../gpu & co")));
    assertThat(client.listTasks(run, TaskQuery.ALL.withWaitingOn(WaitReason.DEPENDENCY)).tasks())
        .extracting(TaskInfo::task)
        .containsExactly("link");
    assertThat(client.getNeighbors(run, "../gpu & co").dependents().tasks())
        .extracting(TaskInfo::task)
        .containsExactly("link");
  }

  @Test
  void tasksAreFilteredAndSortedBeforePaging() {
    String run = startRun(client, "test/c", "test/a", "link", "test/b");

    TaskList page =
        client.listTasks(
            run, TaskQuery.ALL.withGlob("test/*").withSort(TaskQuery.Sort.NAME).withPage(1, 1));

    assertThat(page.total()).isEqualTo(3);
    assertThat(page.tasks()).extracting(TaskInfo::task).containsExactly("test/b");
  }

  @Test
  void longestRunningTaskSortsFirst() {
    String run = startRun(client, "restarted", "hung");
    await().atMost(TIMEOUT).until(() -> client.getNeighbors(run, "hung").task().elapsedMs() > 10);
    client.restartTask(run, createCommand().setTask("restarted").build());

    assertThat(client.listTasks(run, TaskQuery.ALL.withSort(TaskQuery.Sort.ELAPSED)).tasks())
        .extracting(TaskInfo::task)
        .containsExactly("hung", "restarted");
  }

  @Test
  void onlyAFinishedRunCanBeDeleted() {
    String run = startRun(client, "a");
    assertThat(client.waitForRun(run, WaitCondition.FINISHED, Duration.ofMillis(20)).state())
        .isEqualTo(RunState.RUNNING);
    assertRefused("running", () -> client.deleteRun(run));

    client.cancelRun(run);

    assertThat(client.waitForRun(run, WaitCondition.FROZEN, Duration.ofDays(400)).state())
        .isEqualTo(RunState.CANCELLED);
    assertThat(client.getHistory(run).history())
        .extracting(HistoryEntry::command)
        .containsExactly("submit", "cancel");
    client.deleteRun(run);
    assertRefused(run, () -> client.getStatus(run));
  }

  @Test
  void drainNamesTheTasksThatItWaitsFor() {
    String run = startRun(client, "a");

    assertThat(client.startDrain(ApiCluster.MACHINE_ID).tasks())
        .containsExactly(new DrainStatus.LiveTask(run, "a", 1, ApiCluster.WORKER_ID));
    assertThat(client.listNodes().nodes().getLast())
        .extracting(NodeInfo::state, NodeInfo::version)
        .containsExactly(NodeInfo.State.DRAINING, Release.VERSION);
    client.cancelRun(run);
    // This cluster has no repair, which would move the log of the killed attempt.
    assertThat(client.getDrainStatus(ApiCluster.MACHINE_ID))
        .isEqualTo(
            new DrainStatus(
                ApiCluster.MACHINE_ID,
                DrainStatus.State.DRAINING,
                List.of(),
                1,
                List.of(run),
                false));
    assertThat(client.undoDrain(ApiCluster.MACHINE_ID).state()).isEqualTo(DrainStatus.State.ACTIVE);
    assertRefused("no node is on machine", () -> client.startDrain("machine-2"));
  }

  @Test
  void idempotencyKeyReturnsTheFirstRunOnlyForTheSameSubmission() {
    FreezeframeClient user = cluster.connect(ApiCluster.ADMIN_TOKEN);
    var plan = ApiCluster.createPlan(ApiCluster.createTask("a"));
    var options = new SubmitOptions(true, OnFailure.STOP, "same-key");
    RunStatus first = user.submitPlan(plan, null, options);
    RunStatus second = user.submitPlan(plan, null, options);

    assertThat(second.run()).isEqualTo(first.run());
    assertThat(List.of(first, second)).extracting(RunStatus::repeated).containsExactly(false, true);
    ClientFailures.assertRefused(
        "different workflow",
        () -> user.submitPlan(ApiCluster.createPlan(ApiCluster.createTask("b")), null, options));
    ClientFailures.assertRefused(
        "different workflow",
        () -> user.submitPlan(plan, null, new SubmitOptions(false, OnFailure.STOP, "same-key")));
  }
}
