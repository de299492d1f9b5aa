package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Epoch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The calls that a pause holds without stopping their process. */
class HeldCallTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeTask sender = new FakeTask(cluster, 0, 1, List.of(), List.of(1));
  private final FakeTask receiver = new FakeTask(cluster, 1, 1, List.of(0), List.of());

  @BeforeEach
  void connectChannel() {
    receiver.setLiveSource(sender);
    cluster.runPendingEvents();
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
