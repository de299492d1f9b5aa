package dev.freezeframe.coordinator.http;

import static dev.freezeframe.coordinator.http.ApiCluster.ADMIN_TOKEN;
import static dev.freezeframe.coordinator.http.ApiCluster.TIMEOUT;
import static dev.freezeframe.coordinator.http.ApiCluster.createTask;
import static dev.freezeframe.coordinator.http.ApiCluster.startRun;
import static dev.freezeframe.coordinator.http.ClientFailures.assertRefused;
import static dev.freezeframe.coordinator.http.ClientFailures.catchFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.cluster.UserRole;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.Priority;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.OpenRunClient;
import dev.freezeframe.client.TokenClient;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RemoteAction;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OpenRunRoutesTest {
  @AutoClose private final ApiCluster cluster = new ApiCluster();
  private final FreezeframeClient client = cluster.connect(ADMIN_TOKEN);
  private final OpenRunClient openRuns = new OpenRunClient(client.getConnection());
  private final String run = openRun(Duration.ofHours(1));

  @Test
  void runWithoutTasksCanBeReadAndStaysOpen() {
    assertThat(client.getStatus(run))
        .extracting(RunStatus::state, RunStatus::open)
        .containsExactly(RunState.RUNNING, true);
    for (String route : List.of("tasks", "task-map", "artifacts", "profile", "trace")) {
      JsonNode reply =
          client.getConnection().send(ApiCall.get("/v1/runs/{run}/" + route, run), JsonNode.class);
      assertThat(reply.isObject()).as(route).isTrue();
    }
  }

  @Test
  void openRunHasTheRequestedPriority() {
    var options = new SubmitOptions(false, OnFailure.STOP, null, false, List.of(), Priority.LOW);

    openRuns.openRun(
        WorkflowSettings.newBuilder().setName("low").build(), options, Duration.ofHours(1));

    assertThat(client.listRuns().runs().getLast().priority()).isEqualTo(Priority.LOW);
  }

  @Test
  void appendedTaskStartsAndIsRepeatableAcrossAFailover() {
    assertThat(appendTask(createTask("a").addOutputs("a.o"))).isZero();
    assertThat(appendTask(createConsumer("b", 0, "a.o"))).isEqualTo(1);
    await().atMost(TIMEOUT).until(() -> client.getStatus(run).countTasks(TaskStatus.RUNNING) == 1);
    cluster.electLeader(1);

    assertThat(appendTask(createTask("a").addOutputs("a.o"))).isZero();
    assertThat(openRuns.closeRun(run, 2).open()).isFalse();
    assertThat(openRuns.closeRun(run, 2).countTasks(TaskStatus.PENDING)).isEqualTo(1);
    assertThat(appendTask(createConsumer("b", 0, "a.o"))).isEqualTo(1);
    assertRefused("is closed", () -> appendTask(createTask("c")));
  }

  @Test
  void invalidTaskIsRefusedAndChangesNothing() {
    appendTask(createTask("a").addOutputs("out/a"));
    FileEntry source =
        FileEntry.newBuilder().setPath("s").setFile(Digest.getDefaultInstance()).build();

    assertRefused("different task", () -> appendTask(createTask("a")));
    assertRefused("command is empty", () -> appendTask(createTask("b").clearCommand()));
    assertRefused("task count of 1", () -> appendTask(createTask("b").addDependencies(1)));
    assertRefused("task count of 1", () -> appendTask(createTask("b").addDependencies(-1)));
    assertRefused("twice", () -> appendTask(createTask("b").addDependencies(0).addDependencies(0)));
    assertRefused("among its dependencies", () -> appendTask(createTask("b").addNeeds(0)));
    assertRefused("not an output", () -> appendTask(createConsumer("b", 0, "out/b")));
    assertRefused("channels", () -> appendTask(createTask("b").addReceivers(0)));
    assertRefused("upload_id", () -> appendTask(createTask("b").setUploadId("upload-1")));
    assertRefused("sources", () -> appendTask(createTask("b").addSources(source)));
    for (String output : List.of("out", "out/a", "out/a/b")) {
      assertRefused("overlaps", () -> appendTask(createTask("b").addOutputs(output)));
    }
    assertRefused("it has 1 tasks", () -> openRuns.closeRun(run, 2));

    assertThat(appendTask(createTask("b").addOutputs("out/a.o"))).isEqualTo(1);
  }

  @Test
  void submittedRunCannotGrow() {
    String closedRun = startRun(client, "a");

    assertRefused("is closed", () -> openRuns.appendTask(closedRun, createTask("b").build(), null));
  }

  @Test
  void anotherEngineerCanNeitherAppendNorClose() {
    String token =
        new TokenClient(client.getConnection()).createToken("alice", UserRole.ENGINEER, false);
    var other = new OpenRunClient(cluster.connect(token).getConnection());

    catchFailure(
        ClientException.Kind.UNAUTHORIZED,
        () -> other.appendTask(run, createTask("a").build(), null));
    catchFailure(ClientException.Kind.UNAUTHORIZED, () -> other.closeRun(run, 0));
  }

  @Test
  void idleRunIsCancelled() {
    String idleRun = openRun(Duration.ofMillis(1));

    await().atMost(TIMEOUT).until(() -> client.getStatus(idleRun).state() == RunState.CANCELLED);
    assertThat(client.getStatus(idleRun).lastEvent().user()).isEqualTo("(idle timeout)");
  }

  @Test
  void remoteBuildWithoutAClientIsCancelledWhileItsActionExecutes() {
    WorkflowSettings settings =
        WorkflowSettings.newBuilder().setName("remote").setIsRemoteBuild(true).build();
    String build =
        openRuns
            .openRun(
                settings,
                new SubmitOptions(/* paused= */ true, OnFailure.CONTINUE, null),
                Duration.ofMillis(1))
            .run();
    openRuns.appendTask(
        build,
        createTask("endless").setRemoteAction(RemoteAction.getDefaultInstance()).build(),
        null);
    client.resumeRun(build, CommandRequest.newBuilder().build());

    await().atMost(TIMEOUT).until(() -> client.getStatus(build).state() == RunState.CANCELLED);
  }

  private String openRun(Duration idleTimeout) {
    WorkflowSettings settings = WorkflowSettings.newBuilder().setName("open").build();
    return openRuns.openRun(settings, OnFailure.CONTINUE, idleTimeout).run();
  }

  private int appendTask(TaskPlan.Builder task) {
    return openRuns.appendTask(run, task.build(), null).index();
  }

  private static TaskPlan.Builder createConsumer(String name, int producer, String path) {
    return createTask(name)
        .addDependencies(producer)
        .addArtifactInputs(ArtifactInput.newBuilder().setProducer(producer).setPath(path));
  }
}
