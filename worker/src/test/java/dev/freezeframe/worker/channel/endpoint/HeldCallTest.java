package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Epoch;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls that a pause holds without stopping their process. */
class HeldCallTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Request RECEIVE = new Request.Receive(1, OptionalLong.of(TIMEOUT.toNanos()));

  private final FakeCluster cluster = new FakeCluster();
  private final FakeTask sender = new FakeTask(cluster, 0, 1, List.of(), List.of(1));
  private final FakeTask receiver = new FakeTask(cluster, 1, 1, List.of(0), List.of());

  @BeforeEach
  void connectChannel() {
    receiver.setLiveSource(sender);
    cluster.runPendingEvents();
  }

  @Test
  void receiveTimeoutExcludesTheTimeForWhichOnlyTheSenderIsFrozen() {
    receiver.call(RECEIVE);
    sender.freeze(new Epoch(2));

    advanceTime(TIMEOUT.multipliedBy(2));
    assertThat(receiver.replies).isEmpty();
    assertThat(receiver.callHeld).isTrue();

    sender.resume(new Epoch(3));
    advanceTime(TIMEOUT.dividedBy(2));
    assertThat(receiver.replies).isEmpty();
    assertThat(receiver.callHeld).isFalse();

    advanceTime(TIMEOUT);
    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  /** The relay and the collector form a cycle, whose notices must end with the source's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void frozenTimePassesThroughARelay(boolean isResumeLate) {
    FakeTask source = new FakeTask(cluster, 2, 1, List.of(), List.of(3));
    FakeTask relay = new FakeTask(cluster, 3, 1, List.of(2, 4), List.of(4));
    FakeTask collector = new FakeTask(cluster, 4, 1, List.of(3), List.of(3));
    relay.setLiveSource(source);
    relay.setLiveSource(collector);
    collector.setLiveSource(relay);
    cluster.runPendingEvents();
    collector.call(RECEIVE);
    source.freeze(new Epoch(2));
    if (isResumeLate) {
      List.of(relay, collector).forEach(task -> task.freeze(new Epoch(2)));
      advanceTime(TIMEOUT);
      List.of(relay, collector).forEach(task -> task.resume(new Epoch(3)));
    }

    advanceTime(TIMEOUT.multipliedBy(2));
    assertThat(collector.replies).isEmpty();
    assertThat(collector.callHeld).isTrue();
    assertThat(Duration.ofNanos(collector.endpoint.getFrozenSenderNanos()))
        .isBetween(TIMEOUT.multipliedBy(2).minusMillis(500), TIMEOUT.multipliedBy(2));

    source.resume(new Epoch(3));
    advanceTime(TIMEOUT.plusMillis(100));
    assertThat(collector.replies).containsExactly(Reply.Status.TIMEOUT);
    assertThat(collector.callHeld).isFalse();
  }

  @Test
  void receiveTimeoutExcludesTheTimeForWhichALapsedLeaseHasStoppedTheSender() {
    receiver.call(RECEIVE);
    sender.hub.extendLease(Long.MIN_VALUE / 2);
    sender.endpoint.closeGate();

    advanceTime(TIMEOUT.multipliedBy(2));

    assertThat(receiver.replies).isEmpty();
  }

  @Test
  void frozenSenderThatFailsSuspendsNoTimeout() {
    receiver.call(RECEIVE);
    sender.freeze(new Epoch(2));
    advanceTime(TIMEOUT);

    sender.destroy();
    advanceTime(TIMEOUT.multipliedBy(2));

    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @Test
  void closedGateReportsOnlyACallThatItHolds() {
    sender.endpoint.closeGate();
    sender.send(1, "row");
    assertThat(sender.callHeld).isFalse();

    sender.call(new Request.Safepoint("row"));
    assertThat(sender.callHeld).isTrue();

    sender.resume(new Epoch(3));
    assertThat(sender.callHeld).isFalse();
  }

  @Test
  void disturbedSenderReachesNoReceiver() {
    sender.endpoint.handleDisconnect(sender);
    assertThat(sender.call(new Request.Connect(false))).contains(Reply.Status.OK);
    sender.disturbed = true;

    assertThat(sender.call(FakeTask.createSend(1, "timed out"))).isEmpty();

    assertThat(receiver.receiveAvailable()).isEmpty();
  }

  @Test
  void disturbedCooperativeSenderGoesOnToItsSafepointAndReachesNoReceiver() {
    sender.disturbed = true;

    sender.send(1, "timed out");
    assertThat(sender.call(new Request.CloseChannel(FakeTask.getName(1))))
        .contains(Reply.Status.OK);

    assertThat(receiver.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);
    assertThat(sender.endpoint.beginDiscard()).as("at a safepoint between calls").isFalse();
    assertThat(sender.call(new Request.Safepoint("row"))).isEmpty();
    assertThat(sender.endpoint.beginDiscard()).as("at a safepoint in the call").isTrue();
    assertThat(sender.endpoint.getLivePart().getEndpoint().getOutbound(0).getSentCount()).isOne();
  }

  @Test
  void messageOfAKeptSenderMarksItsReceiverAndReachesNoSuccessor() {
    sender.send(1, "row");
    assertThat(receiver.receiveAvailable()).containsExactly("row");
    assertThat(receiver.endpoint.hasConsumedDisturbedSender()).isFalse();

    sender.keptDisturbed = true;
    sender.send(1, "timed out");
    assertThat(receiver.receiveAvailable()).containsExactly("timed out");
    assertThat(receiver.endpoint.hasConsumedDisturbedSender()).isTrue();
    assertThat(sender.receiverReplaced).isFalse();

    receiver.destroy();
    var successor = new FakeTask(cluster, 1, 2, List.of(0), List.of());
    successor.setLiveSource(sender);
    assertThat(successor.receiveAvailable()).isEmpty();
    assertThat(sender.receiverReplaced).isTrue();
  }

  @Test
  void callWaitsForTheVerdictOnAStall() {
    sender.awaitsStallVerdict = true;

    assertThat(sender.call(FakeTask.createSend(1, "row"))).isEmpty();
    advanceTime(TIMEOUT);
    assertThat(receiver.receiveAvailable()).isEmpty();

    sender.awaitsStallVerdict = false;
    advanceTime(TIMEOUT);
    assertThat(receiver.receiveAvailable()).containsExactly("row");
  }

  private void advanceTime(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 100) {
      cluster.advanceTime(Duration.ofMillis(100));
      cluster.runPendingEvents();
    }
  }
}
