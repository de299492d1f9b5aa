package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRow;
import static dev.freezeframe.fixture.JsonRows.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** P3: epochs only increase, and commands from an older epoch are rejected. */
class MonotonicEpochsIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  private final FreezeframeClient client = cluster.getClient();
  private final TaskProbe probe = cluster.createProbe();
  private final TestRun run = submitRun();

  @Test
  void eachCommandTakesOneEpochAndARepeatedPauseNone() {
    long epoch = client.getStatus(run.id()).epoch();

    assertThat(run.pauseThroughApi().epoch()).isEqualTo(epoch + 1);
    assertThat(run.pauseThroughApi().epoch()).isEqualTo(epoch + 1);
    assertThat(run.restartThroughApi("loop").epoch()).isEqualTo(epoch + 2);
    assertThat(run.resumeThroughApi().epoch()).isEqualTo(epoch + 3);
    assertThat(formatRows(run.runJson("history").path("history"), "command"))
        .containsExactly("submit", "pause", "restart", "resume");
  }

  @Test
  void staleCommandsAreRejectedAlsoByANewLeader() throws Exception {
    long staleEpoch = run.pauseThroughApi().epoch();
    run.resumeThroughApi();
    long currentEpoch = run.pauseThroughApi().epoch();

    expectRejections(staleEpoch, currentEpoch);
    cluster.killNode(cluster.findLeader().id());
    expectRejections(staleEpoch, currentEpoch);

    cluster.start();
    assertThat(run.waitUntilFrozen().path("epoch").asLong()).isEqualTo(currentEpoch);
    probe.expectNoHeartbeats("loop");
  }

  @Test
  void retriedCommandTakesEffectOnceAcrossAFailover() {
    CommandRequest restart = CommandRequest.newBuilder().setTask("loop").build();
    long epoch = client.restartTask(run.id(), restart).epoch();

    cluster.killNode(cluster.findLeader().id());
    RunStatus reply = client.restartTask(run.id(), restart);
    cluster.start();

    assertThat(reply.epoch()).isEqualTo(epoch);
    assertThat(reply.commandEpoch()).isEqualTo(epoch);
    assertThat(run.getTask("loop").path("attempt").asInt()).isEqualTo(2);
  }

  @Test
  void retriedPauseThatAResumeHasOvertakenIsStale() {
    CommandRequest pause = CommandRequest.newBuilder().build();
    client.pauseRun(run.id(), pause);
    run.resumeThroughApi();

    assertThat(isAccepted(() -> client.pauseRun(run.id(), pause))).isFalse();
    assertThat(run.getState()).isEqualTo("running");
    probe.waitForHeartbeats("loop");
  }

  @Test
  void exactlyOneOfTwoRacingCommandsIsAccepted() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int round = 0; round < 20; round++) {
        long epoch = run.pauseThroughApi().epoch();
        CommandRequest resume = CommandRequest.newBuilder().setExpectedEpoch(epoch).build();
        CommandRequest restart =
            CommandRequest.newBuilder().setExpectedEpoch(epoch).setTask("loop").build();

        Future<Boolean> resumed =
            executor.submit(() -> isAccepted(() -> client.resumeRun(run.id(), resume)));
        Future<Boolean> restarted =
            executor.submit(() -> isAccepted(() -> client.restartTask(run.id(), restart)));

        assertThat(resumed.get()).isNotEqualTo(restarted.get());
        assertThat(client.getStatus(run.id()).epoch()).isEqualTo(epoch + 1);
      }
    }
  }

  @Test
  void lateAcknowledgementOfAnEarlierPauseDoesNotCount() throws Exception {
    String worker = run.getTask("loop").path("worker").asText();

    for (int round = 0; round < 10; round++) {
      cluster.suspendNode(worker);
      run.pauseThroughApi(Duration.ZERO);
      client.resumeRun(run.id(), CommandRequest.newBuilder().setTimeout(Duration.ZERO).build());
      long epoch = run.pauseThroughApi(Duration.ZERO).epoch();
      cluster.resumeNode(worker);

      assertThat(run.pauseThroughApi().epoch()).isEqualTo(epoch);
      probe.expectNoHeartbeats("loop");
      run.resumeThroughApi();
      probe.waitForHeartbeats("loop");
    }
  }

  private TestRun submitRun() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("loop", probe.createCommand("write_heartbeats_until end"));
    TestRun submitted = workflow.submit();
    probe.waitForHeartbeats("loop");
    return submitted;
  }

  @AfterEach
  void cancelRun() {
    client.cancelRun(run.id());
  }

  private void expectRejections(long staleEpoch, long currentEpoch) {
    List<CommandResult> results =
        List.of(
            run.runCommand("pause", "--epoch", staleEpoch),
            run.runCommand("resume", "--epoch", staleEpoch),
            run.runCommand("restart", "loop", "--epoch", staleEpoch),
            run.runCommand("step", "loop", "--epoch", staleEpoch));
    for (CommandResult result : results) {
      assertThat(formatRow(result.expectExitCode(4).parseJson(), "error", "epoch"))
          .isEqualTo("stale_epoch " + currentEpoch);
    }
  }

  /** Returns false if the command is rejected as stale. */
  private static boolean isAccepted(Runnable command) {
    try {
      command.run();
      return true;
    } catch (ClientException e) {
      assertThat(e.getKind()).as(e.getMessage()).isEqualTo(ClientException.Kind.STALE_EPOCH);
      return false;
    }
  }
}
