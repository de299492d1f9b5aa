package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.ConsumedPrefix;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Replay;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.attempt.ReplayEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Task 2 merges the channels of tasks 0 and 1 into one to task 3, and runs again. */
class ReplayEndpointTest implements ReplayEndpoint.Listener {
  private static final WorkerAddress HOLDER = FakeCluster.getAddress(10);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeTask left = new FakeTask(cluster, 0, 1, List.of(), List.of(2));
  private final FakeTask right = new FakeTask(cluster, 1, 1, List.of(), List.of(2));
  private final FakeTask merger = createMerger(1);
  private final FakeTask sink = new FakeTask(cluster, 3, 1, List.of(2), List.of());
  private final List<String> events = new ArrayList<>();

  @BeforeEach
  void connectSink() {
    merger.hub.setPeers(List.of(HOLDER));
    getReplayEndpoint(merger).recordHistory();
    sink.setLiveSource(merger);
  }

  @Test
  void replayMergesInTheRecordedOrderAndTheSinkContinuesBehindItsPrefix() {
    forwardMessages(right, right, left);
    assertThat(sink.receiveAvailable()).hasSize(3);
    forwardMessages(left);

    FakeTask replay = startReplay(true);

    for (String expected : List.of("from 1", "from 1", "from 0")) {
      assertThat(events).containsExactly("prepared");
      assertThat(receiveMessage(replay)).isEqualTo(expected);
      replay.send(3, expected);
    }
    assertThat(events).containsExactly("prepared", "repeated 3");
    replay.send(3, "new");
    sink.setLiveSource(replay);
    assertThat(sink.receiveAvailable()).containsExactly("new");
  }

  @Test
  void replayReceivesOnlyOnceItHasSentWhatItsPredecessorHadSent() {
    merger.send(3, "request");
    forwardMessages(left);
    sink.receiveAvailable();
    FakeTask replay = startReplay(true);

    assertThat(replay.receiveNow()).isEqualTo(Reply.Status.TIMEOUT);
    replay.send(3, "request");
    assertThat(receiveMessage(replay)).isEqualTo("from 0");
  }

  /** The backlog of the other channel takes all of the receiver's credit. */
  @Test
  void replayGetsALargeMessageWhileAnotherChannelFillsItsWindow() {
    String payload = "x".repeat(300_000);
    right.send(2, payload);
    merger.send(3, String.valueOf(receiveMessage(merger).length()));
    sink.receiveAvailable();
    for (int count = 0; count < 3; count++) {
      left.send(2, payload);
      cluster.runPendingEvents();
    }
    cluster.unreachableWorkers.add(FakeCluster.getAddress(1));
    FakeTask replay = startReplay(true);

    cluster.unreachableWorkers.clear();
    cluster.reconnectWorkers();

    assertThat(receiveMessage(replay)).hasSize(payload.length());
  }

  @ParameterizedTest
  @CsvSource({"true, prepared|abandoned", "false, prepared"})
  void silentHolderEndsOnlyAReplayOnACycle(boolean isOnCycle, String expectedEvents) {
    forwardMessages(left);
    sink.receiveAvailable();
    cluster.unreachableWorkers.add(HOLDER);
    startReplay(isOnCycle);
    assertThat(events).isEmpty();

    cluster.advanceTime(TIMEOUT);

    assertThat(events).containsExactlyInAnyOrder(expectedEvents.split("\\|"));
  }

  @Test
  void historyThatEndsBeforeThePrefixEndsAReplayOnACycle() {
    forwardMessages(left);
    sink.receiveAvailable();
    cluster.unreachableWorkers.add(HOLDER);
    forwardMessages(right);
    sink.receiveAvailable();
    cluster.unreachableWorkers.clear();

    startReplay(true);

    assertThat(events).contains("abandoned");
  }

  /** The history of 40,000 messages has several chunks. */
  @Test
  void newHolderGetsTheWholeHistoryInAnyOrderOfFrames() {
    merger.hub.setPeers(List.of(FakeCluster.getAddress(11)));
    for (int count = 0; count < 20_000; count++) {
      forwardMessages(left, right);
    }
    assertThat(sink.receiveAvailable()).hasSize(40_000);

    merger.hub.setPeers(List.of(HOLDER));
    assertThat(cluster.frames).hasSizeGreaterThan(3);
    cluster.frames.addAll(List.copyOf(cluster.frames));
    Collections.shuffle(cluster.frames, new Random(1));
    cluster.runPendingEvents();

    FakeTask replay = startReplay(true);
    for (int count = 0; count < 40_000; count++) {
      replay.send(3, receiveMessage(replay));
    }
    assertThat(events).containsExactly("prepared", "repeated 3");
  }

  @ParameterizedTest
  @CsvSource({"a b c, repeated 3", "a b d, abandoned", "x, abandoned", "ab  c, abandoned"})
  void comparisonCoversEachPayloadAndItsLength(String payloads, String expectedEvent) {
    List.of("a", "b", "c").forEach(payload -> merger.send(3, payload));
    sink.receiveAvailable();
    FakeTask replay = startReplay(false);

    List.of(payloads.split(" ")).forEach(payload -> replay.send(3, payload));

    assertThat(events).containsExactly("prepared", expectedEvent);
  }

  @Override
  public void onReplayPrepared() {
    events.add("prepared");
  }

  @Override
  public void onPrefixRepeated(int receiver) {
    events.add("repeated " + receiver);
  }

  @Override
  public void onReplayAbandoned(String reason) {
    events.add("abandoned");
  }

  private FakeTask createMerger(int attemptNumber) {
    var task = new FakeTask(cluster, 2, attemptNumber, List.of(0, 1), List.of(3));
    task.setLiveSource(left);
    task.setLiveSource(right);
    return task;
  }

  private void forwardMessages(FakeTask... senders) {
    for (FakeTask sender : senders) {
      sender.send(2, "from " + sender.endpoint.getAttempt().getTask());
      merger.send(3, receiveMessage(merger));
    }
  }

  private String receiveMessage(FakeTask task) {
    task.endpoint.handleRequest(task, new Request.Receive(1, OptionalLong.empty()));
    cluster.runPendingEvents();
    return FakeTask.getPayloads(task.replies.remove()).getFirst();
  }

  private FakeTask startReplay(boolean isOnCycle) {
    merger.destroy();
    sink.endpoint.updateSource(
        ChannelSource.newBuilder()
            .setReceiver(sink.endpoint.getAttempt())
            .setSender(Identifiers.createAttemptId("r-1", 2, 2))
            .setAwaitsReplay(true)
            .build());
    ConsumedPrefix prefix = getReplayEndpoint(sink).describePrefix(2);
    FakeTask replay = createMerger(2);
    Replay.Builder description =
        Replay.newBuilder()
            .putPrefixes(3, prefix)
            .setFollowedAttempt(1)
            .addHistoryHolders(HOLDER)
            .setIsOnCycle(isOnCycle);
    getReplayEndpoint(replay).prepareReplay(description.build(), TIMEOUT, this);
    cluster.runPendingEvents();
    return replay;
  }

  private static ReplayEndpoint getReplayEndpoint(FakeTask task) {
    return task.endpoint.getReplayEndpoint();
  }
}
