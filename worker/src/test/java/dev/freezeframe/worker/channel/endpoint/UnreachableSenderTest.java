package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.SavedChannel;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout of a receive counts only the time in which its senders could have reached it. */
class UnreachableSenderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Duration OUTAGE = Duration.ofSeconds(20);
  private static final Duration TIME_STEP = Duration.ofMillis(50);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeTask sender = new FakeTask(cluster, 0, 1, List.of(), List.of(1));
  private final FakeTask receiver = new FakeTask(cluster, 1, 1, List.of(0), List.of(2));

  @BeforeEach
  void requireProbes() {
    cluster.hasBackgroundTraffic = false;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 4000})
  void receiveIsHeldUntilThePartitionEnds(int timeoutMs) {
    disconnectSender();
    receiver.setLiveSource(sender);
    sender.send(1, "row");
    receiver.call(createReceive(Duration.ofMillis(timeoutMs)));

    advanceTime(OUTAGE);
    assertThat(receiver.replies).isEmpty();
    assertThat(receiver.callHeld).isTrue();
    assertThat(Duration.ofNanos(receiver.endpoint.getFrozenSenderNanos()))
        .isBetween(OUTAGE.minusMillis(1500), OUTAGE);

    reconnectSender();
    assertThat(FakeTask.getPayloads(receiver.replies.remove())).containsExactly("row");
    assertThat(receiver.callHeld).isFalse();
  }

  @Test
  void timeoutContinuesAfterThePartition() {
    receiver.setLiveSource(sender);
    receiver.call(createReceive(TIMEOUT));
    advanceTime(Duration.ofSeconds(2));
    disconnectSender();
    advanceTime(OUTAGE);

    reconnectSender();

    advanceTime(Duration.ofSeconds(2));
    assertThat(receiver.replies).isEmpty();
    assertThat(receiver.callHeld).isFalse();
    advanceTime(Duration.ofMillis(500));
    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 4000})
  void timeoutOfAReachableSenderIsPunctual(int timeoutMs) {
    receiver.setLiveSource(sender);
    receiver.call(createReceive(Duration.ofMillis(timeoutMs)));

    advanceTime(Duration.ofMillis(timeoutMs));

    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
    assertThat(receiver.callHeld).isFalse();
    assertThat(receiver.endpoint.getFrozenSenderNanos()).isZero();
  }

  @Test
  void slowLinkThatDeliversBytesHoldsNoCall() {
    cluster.hasBackgroundTraffic = true;
    receiver.setLiveSource(sender);
    receiver.call(new Request.Receive(1, OptionalLong.empty()));

    cluster.advanceTime(OUTAGE);

    assertThat(receiver.callHeld).isFalse();
    assertThat(receiver.endpoint.getFrozenSenderNanos()).isZero();
  }

  @Test
  void closedChannelNeedsNoReachableSender() {
    var collector = new FakeTask(cluster, 3, 1, List.of(4, 5), List.of());
    var closedSender = new FakeTask(cluster, 4, 1, List.of(), List.of(3));
    collector.setLiveSource(closedSender);
    collector.setLiveSource(new FakeTask(cluster, 5, 1, List.of(), List.of(3)));
    closedSender.call(new Request.CloseChannel(FakeTask.getName(3)));
    cluster.runPendingEvents();
    cluster.unreachableWorkers.add(FakeCluster.getAddress(4));

    collector.call(createReceive(TIMEOUT));
    advanceTime(TIMEOUT);

    assertThat(collector.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @Test
  void partitionHoldsTheReceiverOfARelay() {
    var collector = new FakeTask(cluster, 2, 1, List.of(1), List.of());
    collector.setLiveSource(receiver);
    receiver.setLiveSource(sender);
    receiver.call(new Request.Receive(1, OptionalLong.empty()));
    collector.call(createReceive(TIMEOUT));
    disconnectSender();

    advanceTime(OUTAGE);
    assertThat(collector.replies).isEmpty();
    assertThat(collector.callHeld).isTrue();

    reconnectSender();
    advanceTime(TIMEOUT);
    assertThat(collector.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @Test
  void restartedWorkerWithoutALeaseHoldsTheCall() {
    sender.destroy();
    sender.hub.extendLease(Long.MIN_VALUE / 2);
    receiver.setLiveSource(sender);
    receiver.call(createReceive(TIMEOUT));

    advanceTime(OUTAGE);

    assertThat(receiver.replies).isEmpty();
  }

  @Test
  void savedLogWithoutAReachableHolderHoldsTheCall() {
    disconnectSender();
    setUnreadableSavedSource(FakeCluster.getAddress(0));
    receiver.call(createReceive(TIMEOUT));

    advanceTime(OUTAGE);

    assertThat(receiver.replies).isEmpty();
    assertThat(receiver.callHeld).isTrue();
  }

  /** A fetch that is merely slow is no delay, since the next attempt would meet it again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiveDoesNotTimeOutWhileSavedMessagesAreBeingFetched(boolean isOneHolderSilent) {
    if (isOneHolderSilent) {
      disconnectSender();
    }
    setUnreadableSavedSource(FakeCluster.getAddress(0), FakeCluster.getAddress(1));
    receiver.call(createReceive(TIMEOUT));

    advanceTime(OUTAGE);

    assertThat(receiver.replies).isEmpty();
    assertThat(receiver.callHeld).isEqualTo(isOneHolderSilent);
  }

  private void setUnreadableSavedSource(WorkerAddress... holders) {
    AttemptId attempt = sender.endpoint.getAttempt();
    cluster.storage.storeChunks(
        attempt, List.of(new LogStorage.Chunk(1, 0, ByteString.copyFrom(new byte[100]))));
    cluster.storage.failing = true;
    receiver.endpoint.updateSource(
        ChannelSource.newBuilder()
            .setSender(attempt)
            .setReceiver(receiver.endpoint.getAttempt())
            .setSaved(
                SavedChannel.newBuilder()
                    .addAllHolders(List.of(holders))
                    .setState(
                        OutboundState.newBuilder()
                            .setReceiver(1)
                            .setSentCount(1)
                            .setLog(Digest.newBuilder().setSizeBytes(100))))
            .build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void silentLeaderHoldsTheCallOnlyIfASenderHasNoWorker(boolean isSenderAssigned) {
    if (isSenderAssigned) {
      receiver.setLiveSource(sender);
    }
    receiver.hub.extendLease(cluster.thread.getNanoTime() + Duration.ofSeconds(10).toNanos());
    receiver.call(createReceive(TIMEOUT));

    advanceTime(Duration.ofSeconds(8));
    assertThat(receiver.replies).hasSize(isSenderAssigned ? 1 : 0);

    receiver.hub.extendLease(Duration.ofDays(1).toNanos());
    advanceTime(TIMEOUT.plusMillis(500));
    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @Test
  void firstPollIsHeldWhileOnlyTheSenderIsFrozen() {
    receiver.setLiveSource(sender);
    sender.freeze(new Epoch(2));
    advanceTime(TIMEOUT);

    receiver.call(createReceive(Duration.ZERO));
    advanceTime(TIMEOUT);
    assertThat(receiver.replies).isEmpty();
    assertThat(receiver.callHeld).isTrue();

    sender.resume(new Epoch(3));
    cluster.runPendingEvents();
    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @Test
  void repeatedPollReturnsAtOnceAndIsUnconfirmedUntilAMessageArrives() {
    receiver.setLiveSource(sender);
    receiver.call(createReceive(Duration.ZERO));
    cluster.runPendingEvents();
    assertThat(receiver.replies.remove()).isEqualTo(Reply.Status.TIMEOUT);
    pollFor(TIMEOUT);
    assertThat(receiver.endpoint.hasUnconfirmedTimeout()).isFalse();

    disconnectSender();
    pollFor(TIMEOUT);
    assertThat(receiver.endpoint.hasUnconfirmedTimeout()).isTrue();

    reconnectSender();
    pollFor(TIMEOUT);
    assertThat(receiver.endpoint.hasUnconfirmedTimeout()).isTrue();

    sender.send(1, "row");
    assertThat(receiver.receiveAvailable()).containsExactly("row");
    assertThat(receiver.endpoint.hasUnconfirmedTimeout()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pollStaysUnconfirmedUntilTheHeldSenderHasDelivered(boolean isFrozen) {
    var collector = new FakeTask(cluster, 3, 1, List.of(4, 5, 6), List.of());
    var heldSender = new FakeTask(cluster, 4, 1, List.of(), List.of(3));
    var busySender = new FakeTask(cluster, 5, 1, List.of(), List.of(3));
    var idleSender = new FakeTask(cluster, 6, 1, List.of(), List.of(3));
    List.of(heldSender, busySender, idleSender).forEach(collector::setLiveSource);
    collector.call(createReceive(Duration.ZERO));
    cluster.runPendingEvents();
    assertThat(collector.replies.remove()).isEqualTo(Reply.Status.TIMEOUT);

    if (isFrozen) {
      heldSender.freeze(new Epoch(1));
    } else {
      cluster.unreachableWorkers.add(FakeCluster.getAddress(4));
    }
    for (int index = 0; index < 10; index++) {
      advanceTime(Duration.ofMillis(400));
      assertThat(collector.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);
      busySender.send(3, "other");
      assertThat(FakeTask.getPayloads(collector.receiveNow())).containsExactly("other");
    }
    assertThat(collector.endpoint.hasUnconfirmedTimeout()).isTrue();

    heldSender.resume(new Epoch(1));
    reconnectSender();
    advanceTime(TIMEOUT);
    assertThat(collector.endpoint.hasUnconfirmedTimeout()).isTrue();
    heldSender.send(3, "row");
    assertThat(collector.receiveAvailable()).containsExactly("row");
    assertThat(collector.endpoint.hasUnconfirmedTimeout()).isFalse();
  }

  @Test
  void holdOfTheLeaderDoesNotCountForAnIdleSenderThatHasAWorker() {
    var collector = new FakeTask(cluster, 3, 1, List.of(4, 5), List.of());
    collector.setLiveSource(new FakeTask(cluster, 4, 1, List.of(), List.of(3)));
    collector.call(createReceive(Duration.ZERO));
    cluster.runPendingEvents();
    assertThat(collector.replies.remove()).isEqualTo(Reply.Status.TIMEOUT);
    collector.endpoint.setUpstreamDelayed(true);
    advanceTime(TIMEOUT);
    assertThat(collector.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);
    collector.endpoint.setUpstreamDelayed(false);

    var lateSender = new FakeTask(cluster, 5, 1, List.of(), List.of(3));
    collector.setLiveSource(lateSender);
    lateSender.send(3, "row");

    assertThat(collector.receiveAvailable()).containsExactly("row");
    assertThat(collector.endpoint.hasUnconfirmedTimeout()).isFalse();
  }

  @Test
  void senderThatOnlyRelaysThePollersOwnNoticeNeedsNoConfirmation() {
    var collector = new FakeTask(cluster, 3, 1, List.of(4, 5), List.of(4));
    var cyclePeer = new FakeTask(cluster, 4, 1, List.of(3), List.of(3));
    var heldSender = new FakeTask(cluster, 5, 1, List.of(), List.of(3));
    List.of(cyclePeer, heldSender).forEach(collector::setLiveSource);
    cyclePeer.setLiveSource(collector);
    collector.call(createReceive(Duration.ZERO));
    cluster.runPendingEvents();
    assertThat(collector.replies.remove()).isEqualTo(Reply.Status.TIMEOUT);
    heldSender.freeze(new Epoch(1));
    advanceTime(TIMEOUT);
    assertThat(collector.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);

    heldSender.resume(new Epoch(1));
    advanceTime(TIMEOUT);
    heldSender.send(3, "row");

    assertThat(collector.receiveAvailable()).containsExactly("row");
    assertThat(collector.endpoint.hasUnconfirmedTimeout()).isFalse();
  }

  /** A command is killed only when none of its calls is held. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void disturbedReceiverStaysHeldDespiteMessagesUnlessItIsKept(boolean isKept) {
    receiver.setLiveSource(sender);
    receiver.endpoint.setUpstreamDelayed(true);
    receiver.call(new Request.Receive(1, OptionalLong.empty()));
    receiver.keptDisturbed = isKept;
    receiver.disturbed = !isKept;

    sender.send(1, "row");
    advanceTime(TIMEOUT);
    assertThat(receiver.callHeld).isEqualTo(!isKept);

    receiver.endpoint.setUpstreamDelayed(false);
    assertThat(receiver.callHeld).isFalse();
  }

  private void pollFor(Duration duration) {
    for (long index = 0; index < duration.toSeconds(); index++) {
      advanceTime(Duration.ofSeconds(1));
      assertThat(receiver.call(createReceive(Duration.ZERO))).contains(Reply.Status.TIMEOUT);
    }
  }

  private static Request createReceive(Duration timeout) {
    return new Request.Receive(1, OptionalLong.of(timeout.toNanos()));
  }

  private void disconnectSender() {
    cluster.unreachableWorkers.add(FakeCluster.getAddress(0));
  }

  private void reconnectSender() {
    cluster.unreachableWorkers.clear();
    cluster.reconnectWorkers();
    cluster.runPendingEvents();
  }

  private void advanceTime(Duration duration) {
    cluster.runPendingEvents();
    for (long index = 0; index < duration.dividedBy(TIME_STEP); index++) {
      cluster.advanceTime(TIME_STEP);
      cluster.runPendingEvents();
    }
  }
}
