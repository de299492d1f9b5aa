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

/** A receive times out only when the run's clock has confirmed its deadline. */
class ReceiveTimeoutTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Duration TIME_STEP = Duration.ofMillis(10);
  private static final Request BLOCKING_RECEIVE = new Request.Receive(1, OptionalLong.empty());

  private final FakeCluster cluster = new FakeCluster();
  private final FakeTask sender = new FakeTask(cluster, 0, 1, List.of(), List.of(1));
  private final FakeTask receiver = new FakeTask(cluster, 1, 1, List.of(0), List.of());

  @BeforeEach
  void connectChannel() {
    cluster.hasBackgroundTraffic = false;
    receiver.setLiveSource(sender);
    cluster.runPendingEvents();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 2000})
  void timeoutOfAHealthyRunIsPunctualAndHoldsNoCall(int timeoutMs) {
    receiver.call(createReceive(Duration.ofMillis(timeoutMs)));

    advanceTime(Duration.ofMillis(timeoutMs));

    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
    assertThat(receiver.requestedRoundCount).isOne();
    assertThat(receiver.callHeld).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 4000})
  void receiveIsHeldWhileTheRoundsAreOverdueAndStillReturnsAMessage(int timeoutMs) {
    receiver.hasRoundsOnRequest = false;
    receiver.call(createReceive(Duration.ofMillis(timeoutMs)));

    advanceTime(Duration.ofSeconds(20));
    receiver.endpoint.checkClock();
    assertThat(receiver.replies).isEmpty();
    assertThat(receiver.callHeld).isTrue();
    assertThat(Duration.ofNanos(receiver.endpoint.getUnconfirmedWaitNanos())).hasSeconds(20);

    sender.send(1, "row");
    cluster.runPendingEvents();
    assertThat(FakeTask.getPayloads(receiver.replies.remove())).containsExactly("row");
    assertThat(receiver.callHeld).isFalse();
  }

  @Test
  void timeoutContinuesAfterTheClockHasStoodStill() {
    receiver.call(createReceive(TIMEOUT));
    runRounds(2, true);
    runRounds(20, false);
    assertThat(receiver.callHeld).isTrue();

    runRounds(1, true);
    assertThat(receiver.replies).isEmpty();
    runRounds(1, true);
    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @Test
  void taskThatHasComputedWhileTheClockStoodStillWaitsForThatTimeOnce() {
    runRounds(5, false);

    receiver.call(createReceive(Duration.ZERO));
    assertThat(receiver.callHeld).isTrue();
    runRounds(4, true);
    assertThat(receiver.replies).isEmpty();
    runRounds(1, true);
    assertThat(receiver.replies.remove()).isEqualTo(Reply.Status.TIMEOUT);

    receiver.call(createReceive(Duration.ofSeconds(1)));
    runRounds(1, true);
    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @Test
  void repeatedPollReturnsAtOnceForOneRoundInterval() {
    assertThat(receiver.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);
    receiver.hasRoundsOnRequest = false;

    advanceTime(FakeTask.ROUND_INTERVAL);
    assertThat(receiver.call(createReceive(Duration.ZERO))).contains(Reply.Status.TIMEOUT);
    advanceTime(TIME_STEP);
    assertThat(receiver.call(createReceive(Duration.ZERO))).isEmpty();

    receiver.runClockRound(true);
    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @Test
  void timeBehindAClosedGateIsNeitherSpentNorConfirmed() {
    receiver.call(createReceive(Duration.ofSeconds(2)));
    runRounds(1, true);
    receiver.freeze(new Epoch(2));
    runRounds(20, true);
    receiver.resume(new Epoch(3));

    advanceTime(Duration.ofMillis(990));
    assertThat(receiver.replies).isEmpty();
    advanceTime(TIME_STEP);
    assertThat(receiver.replies).containsExactly(Reply.Status.TIMEOUT);
  }

  @Test
  void probeSucceedsOnlyOnceTheSendersWorkerHasAnswered() {
    cluster.unreachableWorkers.add(FakeCluster.getAddress(0));
    assertThat(probeWorkers(receiver)).isFalse();

    cluster.unreachableWorkers.clear();
    assertThat(probeWorkers(receiver)).isTrue();
  }

  @Test
  void slowLinkThatDeliversBytesNeedsNoProbe() {
    cluster.hasBackgroundTraffic = true;

    assertThat(receiver.endpoint.probeWorkers(cluster.thread.getNanoTime(), false)).isTrue();
    assertThat(cluster.frames).isEmpty();
  }

  @Test
  void closedChannelNeedsNoReachableSender() {
    cluster.unreachableWorkers.add(FakeCluster.getAddress(0));
    assertThat(probeWorkers(receiver)).isFalse();

    sender.call(new Request.CloseChannel(FakeTask.getName(1)));
    cluster.runPendingEvents();

    assertThat(probeWorkers(receiver)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiveDoesNotTimeOutWhileSavedMessagesAreBeingFetched(boolean isOneHolderSilent) {
    if (isOneHolderSilent) {
      cluster.unreachableWorkers.add(FakeCluster.getAddress(0));
    }
    setUnreadableSavedSource(FakeCluster.getAddress(0), FakeCluster.getAddress(1));
    receiver.call(createReceive(TIMEOUT));

    runRounds(20, true);

    assertThat(receiver.replies).isEmpty();
    assertThat(receiver.callHeld).isFalse();
    assertThat(probeWorkers(receiver)).isEqualTo(!isOneHolderSilent);
  }

  /** A command is killed only when none of its calls is held. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void disturbedReceiverStaysHeldDespiteMessagesUnlessItIsKept(boolean isKept) {
    runRounds(3, false);
    receiver.call(BLOCKING_RECEIVE);
    receiver.keptDisturbed = isKept;
    receiver.disturbed = !isKept;

    sender.send(1, "row");
    cluster.runPendingEvents();
    assertThat(receiver.callHeld).isEqualTo(!isKept);

    runRounds(1, true);
    assertThat(receiver.callHeld).isFalse();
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

  private boolean probeWorkers(FakeTask task) {
    advanceTime(FakeTask.ROUND_INTERVAL);
    long startNanos = cluster.thread.getNanoTime();
    task.endpoint.probeWorkers(startNanos, false);
    cluster.runPendingEvents();
    return task.endpoint.probeWorkers(startNanos, false);
  }

  private void runRounds(int count, boolean isHealthy) {
    receiver.hasRoundsOnRequest = false;
    for (int index = 0; index < count; index++) {
      advanceTime(FakeTask.ROUND_INTERVAL);
      receiver.runClockRound(isHealthy);
    }
    receiver.hasRoundsOnRequest = true;
  }

  private static Request createReceive(Duration timeout) {
    return new Request.Receive(1, OptionalLong.of(timeout.toNanos()));
  }

  private void advanceTime(Duration duration) {
    cluster.runPendingEvents();
    for (long index = 0; index < duration.dividedBy(TIME_STEP); index++) {
      cluster.advanceTime(TIME_STEP);
      cluster.runPendingEvents();
    }
  }
}
