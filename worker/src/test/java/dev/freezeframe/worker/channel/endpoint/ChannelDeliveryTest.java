package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.PartCopy;
import dev.freezeframe.worker.attempt.CopyBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ChannelDeliveryTest {
  private static final int SENDER = 1;
  private static final int RECEIVER = 0;

  private final FakeCluster cluster = new FakeCluster();
  private final FakeTask sender = startSender(1);
  private final FakeTask receiver = startReceiver(1);

  @Test
  void idleChannelHasNoFramesOrTimers() {
    sender.send(RECEIVER, "a");
    assertThat(receiver.receiveAvailable()).containsExactly("a");
    assertThat(cluster.isIdle()).isTrue();
  }

  @Test
  void withholdsMessagesAndEndOfStreamFromLaterEpoch() {
    sender.send(RECEIVER, "epoch 1");
    sender.resume(new Epoch(3));
    sender.send(RECEIVER, "epoch 3");
    sender.resume(new Epoch(5));
    sender.call(new Request.CloseChannel(FakeTask.getName(RECEIVER)));

    assertThat(receiver.receiveAvailable()).containsExactly("epoch 1");
    receiver.resume(new Epoch(3));
    assertThat(receiver.receiveAvailable()).containsExactly("epoch 3");
    assertThat(receiver.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);
    receiver.resume(new Epoch(5));
    assertThat(receiver.receiveNow()).isEqualTo(Reply.Status.END_OF_STREAM);
  }

  @Test
  void sendAfterCutIsNeitherCountedNorDeliveredUntilResume() {
    sender.send(RECEIVER, "before");
    sender.freeze(new Epoch(2));

    assertThat(sender.call(FakeTask.createSend(RECEIVER, "after"))).isEmpty();
    sender.freeze(new Epoch(3));
    assertThat(sender.getRecordedState().getOutbound(0).getSentCount()).isEqualTo(1);
    assertThat(receiver.receiveAvailable()).containsExactly("before");

    sender.resume(new Epoch(4));
    receiver.resume(new Epoch(4));
    assertThat(sender.replies).containsExactly(Reply.Status.OK);
    assertThat(receiver.receiveAvailable()).containsExactly("after");
  }

  @Test
  void prefetchedMessagesAreNotConsumed() {
    sender.send(RECEIVER, "a");
    cluster.runPendingEvents();

    assertThat(cluster.transferredBytes).isPositive();
    assertThat(receiver.freeze(new Epoch(2))).isEmpty();
    assertThat(receiver.getRecordedState().getInboundList()).isEmpty();
  }

  @Test
  void endOfStreamCountsAsConsumption() {
    receiver.setSavedSource(sender, true);
    assertThat(receiver.receiveNow()).isEqualTo(Reply.Status.END_OF_STREAM);
    assertThat(receiver.freeze(new Epoch(2))).containsExactly(SENDER);
  }

  @Test
  void discardsMessagesAndEndOfSupersededSender() {
    sender.send(RECEIVER, "old");
    sender.call(new Request.CloseChannel(FakeTask.getName(RECEIVER)));
    cluster.runPendingEvents();

    FakeTask newSender = startSender(2);
    receiver.setLiveSource(newSender);
    receiver.setLiveSource(sender);
    newSender.send(RECEIVER, "new");

    var expected =
        new Reply.Message(FakeTask.getName(SENDER), 2, 1, ByteString.copyFromUtf8("new"));
    assertThat(receiver.receiveNow()).isEqualTo(new Reply.Messages(List.of(expected)));
    assertThat(receiver.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);
  }

  @Test
  void consumerOfSupersededSenderGetsNothingFromItsSuccessor() {
    sender.send(RECEIVER, "old");
    assertThat(receiver.receiveAvailable()).containsExactly("old");

    FakeTask newSender = startSender(2);
    receiver.setLiveSource(newSender);
    newSender.send(RECEIVER, "new");

    assertThat(receiver.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);
  }

  @Test
  void replaysLogToRestartedReceiver() throws IOException {
    sender.send(RECEIVER, "a");
    assertThat(receiver.receiveAvailable()).containsExactly("a");
    sender.send(RECEIVER, "b");
    cluster.runPendingEvents();
    sender.endpoint.recordCut(new Epoch(2));
    assertThat(getFirstCopiedSequence()).isEqualTo(2);

    receiver.destroy();
    cluster.runPendingEvents();
    sender.endpoint.updateReceiver(receiver.endpoint.getAttempt().toBuilder().setNumber(2).build());

    assertThat(getFirstCopiedSequence()).isEqualTo(1);
    assertThat(startReceiver(2).receiveAvailable()).containsExactly("a", "b");
  }

  private long getFirstCopiedSequence() throws IOException {
    Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();
    sender.endpoint.describeCut(acknowledgement, new CopyBudget(1000));
    return PartCopy.parseFrom(acknowledgement.getPartCopy()).getTails(0).getFirstSequence();
  }

  @Test
  void continuesInSavedLogWhoseFailedSenderDidNotClose() {
    sender.send(RECEIVER, "a");
    assertThat(receiver.receiveAvailable()).containsExactly("a");
    sender.send(RECEIVER, "b");
    cluster.frames.clear();

    receiver.setSavedSource(sender, false);

    assertThat(receiver.receiveAvailable()).containsExactly("b");
    assertThat(receiver.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);
  }

  @Test
  void servesNothingWithoutLease() {
    sender.hub.extendLease(0);
    sender.send(RECEIVER, "a");
    assertThat(receiver.receiveAvailable()).isEmpty();

    sender.hub.extendLease(Long.MAX_VALUE);
    cluster.advanceTime(Duration.ofSeconds(1));
    assertThat(receiver.receiveAvailable()).containsExactly("a");
  }

  @Test
  void deliversNothingWithoutLease() {
    sender.send(RECEIVER, "a");
    cluster.runPendingEvents();
    receiver.hub.extendLease(0);
    assertThat(receiver.call(new Request.Receive(1, OptionalLong.empty()))).isEmpty();

    receiver.hub.extendLease(Long.MAX_VALUE);
    assertThat(FakeTask.getPayloads(receiver.replies.remove())).containsExactly("a");
  }

  @Test
  void sendWaitsWhileLogCannotSpill() {
    String largePayload = "x".repeat(TaskLimits.MAX_PAYLOAD_BYTES);
    cluster.storage.failing = true;
    sender.send(RECEIVER, largePayload);
    cluster.runPendingEvents();
    assertThat(sender.call(FakeTask.createSend(RECEIVER, "b"))).isEmpty();

    cluster.storage.failing = false;
    cluster.advanceTime(Duration.ofSeconds(1));

    assertThat(receiver.receiveAvailable()).containsExactly(largePayload, "b");
  }

  @Test
  void refusesUnknownAndClosedChannels() {
    assertThat(sender.call(FakeTask.createSend(7, "a")))
        .contains(new Reply.Refusal("\"task-7\" is not in this task's sends_to"));
    sender.call(new Request.CloseChannel("task-0"));
    assertThat(sender.call(FakeTask.createSend(RECEIVER, "a")))
        .contains(new Reply.Refusal("the channel to \"task-0\" is closed"));
  }

  @Test
  void malformedDataHasNoEffect() {
    ChannelData malformed =
        ChannelData.newBuilder()
            .setSender(sender.endpoint.getAttempt())
            .setReceiver(receiver.endpoint.getAttempt())
            .setRecords(ByteString.copyFromUtf8("these bytes are not records"))
            .build();
    assertThatThrownBy(() -> receiver.hub.handleData(malformed))
        .hasMessageContaining("invalid payload length");

    sender.send(RECEIVER, "a");
    assertThat(receiver.receiveAvailable()).containsExactly("a");
  }

  private FakeTask startSender(int attemptNumber) {
    return new FakeTask(cluster, SENDER, attemptNumber, List.of(), List.of(RECEIVER));
  }

  private FakeTask startReceiver(int attemptNumber) {
    FakeTask task = new FakeTask(cluster, RECEIVER, attemptNumber, List.of(SENDER), List.of());
    task.setLiveSource(sender);
    return task;
  }
}
