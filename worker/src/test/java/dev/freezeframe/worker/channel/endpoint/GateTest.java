package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.worker.attempt.TaskEndpoint.Gate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class GateTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FakeTask task = new FakeTask(cluster, 0, 1, List.of(1), List.of(1));
  private final AtomicBoolean atSafepoint = new AtomicBoolean();

  @Test
  void cooperativeTaskRunsOnToItsSafepoint() {
    requestSafepoint();
    task.send(1, "a");
    task.call(new Request.SetState("balance", "9"));
    assertThat(atSafepoint).isFalse();

    assertThat(task.call(new Request.Safepoint("loop"))).isEmpty();
    assertThat(atSafepoint).isTrue();

    task.freeze(new Epoch(2));
    assertThat(task.getRecordedState().getVariablesMap()).containsEntry("balance", "9");
    assertThat(task.endpoint.getRecordedPart().orElseThrow().getWaitingCallsList())
        .containsExactly("safepoint:loop");
    task.resume(new Epoch(3));
    assertThat(task.replies).containsExactly(Reply.Status.OK);
    assertThat(task.endpoint.getRecordedPart()).isEmpty();
  }

  @Test
  void cutExcludesEventsBetweenItsRecordingAndItsFirstRead() {
    task.send(1, "before");
    task.call(new Request.SetState("balance", "9"));
    CutPart expected = task.endpoint.getLivePart().toBuilder().setEpoch(2).build();
    task.freeze(new Epoch(2));

    task.call(FakeTask.createSend(1, "after"));
    task.endpoint.sealLogs();

    assertThat(task.endpoint.getRecordedPart()).contains(expected);
  }

  @Test
  void unansweredAndClosedConnectionsDoNotDelaySafepoint() {
    requestSafepoint();
    List<Reply> connectReplies = new ArrayList<>();
    task.endpoint.handleRequest(connectReplies::add, new Request.Connect(true));
    task.endpoint.handleDisconnect(task);

    assertThat(atSafepoint).isTrue();
    assertThat(connectReplies).isEmpty();
  }

  @Test
  void closedGateAnswersPreemptiveConnect() {
    requestSafepoint();
    List<Reply> connectReplies = new ArrayList<>();
    task.endpoint.handleRequest(connectReplies::add, new Request.Connect(false));

    assertThat(connectReplies).containsExactly(Reply.Status.OK);
  }

  @Test
  void receiveTimeoutExcludesFrozenTime() {
    task.call(new Request.Receive(1, OptionalLong.of(Duration.ofSeconds(100).toNanos())));
    runClockRounds(30);
    task.freeze(new Epoch(2));
    cluster.advanceTime(Duration.ofHours(1));
    task.resume(new Epoch(3));
    runClockRounds(69);
    assertThat(task.replies).isEmpty();

    runClockRounds(1);
    assertThat(task.replies).containsExactly(Reply.Status.TIMEOUT);
    assertThat(task.endpoint.getReceiveWaitNanos()).isEqualTo(Duration.ofSeconds(100).toNanos());
  }

  @Test
  void watchedSafepointIsReportedOnceAndNeedsReleaseAndOpenGate() {
    task.endpoint.closeGate();
    task.call(new Request.Safepoint("link"));
    task.endpoint.openGate(new Gate(new Epoch(3), Set.of("link"), false));
    task.resume(new Epoch(3));
    task.freeze(new Epoch(4));
    task.reportedSafepoints.get("link").run();
    assertThat(task.replies).isEmpty();

    task.endpoint.openGate(new Gate(new Epoch(5), Set.of("link"), false));
    assertThat(task.replies).containsExactly(Reply.Status.OK);
  }

  @Test
  void stepLeavesCurrentSafepointAndReportsNext() {
    task.endpoint.closeGate();
    task.call(new Request.Safepoint("first"));
    task.freeze(new Epoch(2));

    task.endpoint.openGate(new Gate(new Epoch(3), Set.of(), true));

    assertThat(task.replies.remove()).isEqualTo(Reply.Status.OK);
    assertThat(task.call(new Request.Safepoint("second"))).isEmpty();
    assertThat(task.reportedSafepoints).containsOnlyKeys("second");
  }

  @Test
  void eachStepReportsBlockedReceiveOnce() {
    task.call(new Request.Receive(1, OptionalLong.empty()));
    task.endpoint.openGate(new Gate(new Epoch(3), Set.of(), true));
    task.endpoint.openGate(new Gate(new Epoch(3), Set.of("link"), true));
    task.freeze(new Epoch(4));
    task.endpoint.openGate(new Gate(new Epoch(5), Set.of(), true));

    assertThat(task.blockedStepEpochs).containsExactly(new Epoch(3), new Epoch(5));
  }

  @Test
  void refusesStateAboveLimitAndKeepsOldValues() {
    String largeValue = "1".repeat(TaskLimits.MAX_STATE_BYTES - 1);
    assertThat(task.call(new Request.SetState("a", largeValue))).contains(Reply.Status.OK);
    assertThat(task.call(new Request.SetState("b", "1"))).containsInstanceOf(Reply.Refusal.class);
    assertThat(task.call(new Request.SetState("a", "1"))).contains(Reply.Status.OK);
    assertThat(task.call(new Request.SetState("c", "2"))).contains(Reply.Status.OK);
    assertThat(task.endpoint.getVariables()).isEqualTo(Map.of("a", "1", "c", "2"));
  }

  @Test
  void cutKeepsAVariableForEachOfVeryManySenders() {
    for (int sender = 0; sender < 300_000; sender++) {
      task.call(new Request.SetState("results_from/test-" + sender, "1"));
    }
    task.freeze(new Epoch(2));

    assertThat(task.getRecordedState().getVariablesCount()).isEqualTo(300_000);
  }

  private void requestSafepoint() {
    task.endpoint.closeGate();
    task.endpoint.awaitSafepoint(() -> atSafepoint.set(true));
  }

  private void runClockRounds(int count) {
    for (int index = 0; index < count; index++) {
      cluster.advanceTime(FakeTask.ROUND_INTERVAL);
      task.runClockRound(true);
    }
  }
}
