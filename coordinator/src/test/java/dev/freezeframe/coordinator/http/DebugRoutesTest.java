package dev.freezeframe.coordinator.http;

import static dev.freezeframe.coordinator.http.ApiCluster.ADMIN_TOKEN;
import static dev.freezeframe.coordinator.http.ApiCluster.TIMEOUT;
import static dev.freezeframe.coordinator.http.ApiCluster.createCommand;
import static dev.freezeframe.coordinator.http.ApiCluster.startRun;
import static dev.freezeframe.coordinator.http.ClientFailures.assertRefused;
import static dev.freezeframe.coordinator.http.ClientFailures.catchFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.breakpoint.BreakpointResult;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.api.task.WaitReason;
import dev.freezeframe.client.ClientException.Kind;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.protocol.LogRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DebugRoutesTest {
  @AutoClose private final ApiCluster cluster = new ApiCluster();
  private final FreezeframeClient client = cluster.connect(ADMIN_TOKEN);

  @Test
  void pauseCostsTwoRecordsAndNoLeadershipConfirmation() {
    String run = startRun(client, "a", "b");
    cluster.log.clear();
    cluster.isQuorumResponsive = false;

    RunStatus status = client.pauseRun(run, createCommand().setReason("link hangs").build());

    assertThat(cluster.log)
        .extracting(LogRecord::getKindCase)
        .containsExactly(
            LogRecord.KindCase.EPOCH_COMMAND, LogRecord.KindCase.FREEZE_COMPLETED_EPOCH);
    assertThat(status)
        .extracting(
            RunStatus::state, RunStatus::commandEpoch, RunStatus::pausedBy, RunStatus::pauseReason)
        .containsExactly(RunState.FROZEN, 2L, "admin", "link hangs");
    assertThat(status.countTasks(TaskStatus.FROZEN)).isEqualTo(2);
    assertThat(status.freezeTiming().totalMs()).isPositive();
  }

  @Test
  void partialFreezeNamesThirtyThousandMissingTasks() {
    String run =
        startRun(
            client,
            IntStream.range(0, 30_000)
                .mapToObj(index -> "compile/" + index)
                .toArray(String[]::new));
    cluster.isWorkerResponsive = false;

    RunStatus status = client.pauseRun(run, createCommand().setTimeout(Duration.ZERO).build());

    assertThat(status.state()).isEqualTo(RunState.PARTIALLY_FROZEN);
    assertThat(status.missingTasks())
        .hasSize(30_000)
        .contains(
            new RunStatus.MissingTask(
                "compile/7", 1, ApiCluster.WORKER_ID, "not_yet_acknowledged"));
    assertThat(status.countTasks(TaskStatus.FROZEN)).isZero();
    assertThat(client.listTasks(run, TaskQuery.ALL.withState(TaskStatus.RUNNING)).tasks())
        .hasSize(30_000);
  }

  @Test
  void repeatedPauseAfterResumeIsStale() {
    String run = startRun(client, "a");
    CommandRequest pause = createCommand().build();
    client.pauseRun(run, pause);
    client.resumeRun(run, createCommand().build());

    assertThat(catchFailure(Kind.STALE_EPOCH, () -> client.pauseRun(run, pause)).getError().epoch())
        .isEqualTo(3);
  }

  @Test
  void commandIdOfAPauseDoesNotSuppressAResume() {
    String run = startRun(client, "a");
    CommandRequest request = createCommand().setCommandId("1").build();
    client.pauseRun(run, request);

    assertThat(client.resumeRun(run, request).state()).isEqualTo(RunState.RUNNING);
  }

  @Test
  void commandIdOfADifferentCommandIsRefusedAlsoAfterAFailover() {
    String run = startRun(client, "a", "b");
    CommandRequest.Builder request = createCommand().setCommandId("1").setTask("a");
    client.restartTask(run, request.build());
    cluster.electLeader(1);

    assertThat(client.restartTask(run, request.setTimeout(Duration.ZERO).build()).commandEpoch())
        .isEqualTo(2);
    for (CommandRequest different :
        List.of(
            request.setTask("b").build(), request.setTask("a").setEnv(Map.of("A", "1")).build())) {
      assertThat(catchFailure(Kind.REFUSED, () -> client.restartTask(run, different)))
          .hasMessageContaining("different command");
    }
    assertThat(client.getStatus(run).epoch()).isEqualTo(2);
  }

  @Test
  void commandIdOfAnEarlierResumeIsRefusedInALaterEpoch() {
    String run = startRun(client, "a");
    client.pauseRun(run, createCommand().build());
    client.resumeRun(run, createCommand().setCommandId("1").setExpectedEpoch(2L).build());
    client.pauseRun(run, createCommand().build());
    CommandRequest second = createCommand().setCommandId("1").setExpectedEpoch(4L).build();

    assertThat(catchFailure(Kind.REFUSED, () -> client.resumeRun(run, second)))
        .hasMessageContaining("different command");
  }

  @Test
  void restartWhoseFreezeIsNotCommittedYetIsFrozenOrNamesATask() {
    String run = startRun(client, "a", "b");
    client.pauseRun(run, createCommand().build());
    cluster.freezeCommitDelay = Duration.ofMillis(600);

    RunStatus status =
        client.restartTask(
            run, createCommand().setTask("a").setTimeout(Duration.ofMillis(150)).build());

    assertThat(status.state())
        .isEqualTo(status.missingTasks().isEmpty() ? RunState.FROZEN : RunState.PARTIALLY_FROZEN);
  }

  @Test
  void dryRunPreviewsWhatTheRestartSupersedes() {
    String run = startRun(client, "a", "b");
    CommandRequest.Builder request =
        createCommand().setTask("a").setCommand("false").setEnv(Map.of("LIBS", "-lm"));

    RunStatus preview = client.restartTask(run, request.setDryRun(true).build());
    RunStatus restarted = client.restartTask(run, request.setDryRun(false).build());

    assertThat(preview.epoch()).isEqualTo(1);
    assertThat(preview.restart().state()).isEqualTo(RestartResult.State.DRY_RUN);
    assertThat(restarted.restart().state()).isEqualTo(RestartResult.State.ACKNOWLEDGED);
    assertThat(restarted.restart().superseded())
        .isEqualTo(preview.restart().superseded())
        .containsExactly(new RestartResult.SupersededAttempt("a", 1));
    assertThat(restarted.overrides())
        .containsExactly(
            new RunStatus.AppliedOverride(
                "a", "false", Map.of("LIBS", "-lm"), "true", null, null, null));
  }

  @Test
  void pendingRestartNamesTheWorker() {
    String run = startRun(client, "a");
    cluster.isWorkerResponsive = false;

    RestartResult restart =
        client
            .restartTask(run, createCommand().setTask("a").setTimeout(Duration.ZERO).build())
            .restart();

    assertThat(restart.state()).isEqualTo(RestartResult.State.PENDING);
    assertThat(restart.pending())
        .containsExactly(new RestartResult.PendingAttempt("a", 1, ApiCluster.WORKER_ID));
    assertThat(client.getNeighbors(run, "a").task().waitingOn())
        .isEqualTo(WaitReason.PREVIOUS_ATTEMPT);
  }

  @Test
  void invalidCommandsAreRefusedWithTheirCause() {
    String run = startRun(client, "a");

    assertRefused("\"task\" is missing", () -> client.restartTask(run, createCommand().build()));
    assertRefused(
        "no task \"b\"", () -> client.stepTask(run, createCommand().setTask("b").build()));
    assertRefused(
        "\"dry_run\" does not apply to pause",
        () -> client.pauseRun(run, createCommand().setDryRun(true).build()));
    assertRefused(
        "A=B",
        () ->
            client.restartTask(
                run, createCommand().setTask("a").setEnv(Map.of("A=B", "")).build()));
    assertThat(client.getStatus(run).epoch()).isEqualTo(1);
  }

  @Test
  void breakpointReplyNamesTheWorkersThatHaveNotInstalledIt() {
    String run = startRun(client, "link/app");

    BreakpointResult installed =
        client.setBreakpoint(
            run,
            new BreakpointRequest("link/*", "safepoint:x", null, false, "1", TIMEOUT.toMillis()));
    cluster.isWorkerResponsive = false;
    BreakpointResult pending =
        client.setBreakpoint(run, new BreakpointRequest("*", "failure", null, true, "2", 0L));

    assertThat(installed.installed()).isTrue();
    assertThat(pending.pendingWorkers()).containsExactly(ApiCluster.WORKER_ID);
    assertThat(client.listBreakpoints(run).breakpoints())
        .containsExactly(installed.breakpoint(), pending.breakpoint());
    assertThat(client.deleteBreakpoint(run, installed.breakpoint().id()).breakpoints())
        .containsExactly(pending.breakpoint());
  }

  @Test
  void invalidBreakpointsAreRefusedWithTheirCause() {
    String run = startRun(client, "link/app");

    assertRefused(
        "\"lnk/*\" matches no task",
        () -> client.setBreakpoint(run, BreakpointRequest.of("lnk/*", "before")));
    assertRefused(
        "but is \"safepoint:\"",
        () -> client.setBreakpoint(run, BreakpointRequest.of("*", "safepoint:")));
    assertRefused("no breakpoint 9", () -> client.deleteBreakpoint(run, 9));
  }
}
