package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Exactly-once delivery with lost, duplicated and reordered frames and a failing disk. */
class ChannelFaultTest {
  private static final int RECEIVER = 0;
  private static final List<Integer> SENDERS = List.of(1, 2, 3, 4);
  private static final int EVENT_COUNT = 1500;

  private final FakeCluster cluster = new FakeCluster();
  private final FakeTask receiver = new FakeTask(cluster, RECEIVER, 1, SENDERS, List.of());
  private final Map<String, FakeTask> liveSenders = new HashMap<>();
  private final Map<String, List<ByteString>> sentPayloads = new HashMap<>();
  private final Map<String, List<ByteString>> receivedPayloads = new HashMap<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("freezeframe.seeds", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void deliversEveryMessageOnceAndInOrder(int seed) {
    for (int task : SENDERS) {
      String name = FakeTask.getName(task);
      liveSenders.put(name, new FakeTask(cluster, task, 1, List.of(), List.of(RECEIVER)));
      sentPayloads.put(name, new ArrayList<>());
      receivedPayloads.put(name, new ArrayList<>());
      receiver.setLiveSource(liveSenders.get(name));
    }
    Random random = new Random(seed);
    for (int index = 0; index < EVENT_COUNT; index++) {
      runRandomEvent(random);
    }

    cluster.storage.failing = false;
    cluster.reconnectWorkers();
    cluster.runPendingEvents();
    cluster.advanceTime(Duration.ofSeconds(2));
    for (Reply reply = receiver.receiveNow();
        reply instanceof Reply.Messages;
        reply = receiver.receiveNow()) {
      recordMessages(reply);
    }

    assertThat(receivedPayloads).isEqualTo(sentPayloads);
    liveSenders.values().forEach(sender -> receiver.setSavedSource(sender, true));
    assertThat(receiver.receiveNow()).isEqualTo(Reply.Status.END_OF_STREAM);
  }

  private void runRandomEvent(Random random) {
    String sender = FakeTask.getName(SENDERS.get(random.nextInt(SENDERS.size())));
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4 -> sendMessage(sender, random);
      case 5, 6 -> {
        receiver.runClockRound(true);
        recordMessages(
            receiver
                .call(new Request.Receive(1 + random.nextInt(4), OptionalLong.of(0)))
                .orElseThrow());
      }
      case 7, 8, 9 -> {
        cluster.storage.failing = random.nextInt(10) == 0;
        removeRandom(cluster.storage.operations, random).ifPresent(Runnable::run);
      }
      case 10 -> cluster.advanceTime(Duration.ofMillis(random.nextInt(700)));
      case 11 ->
          removeRandom(cluster.frames, random)
              .ifPresent(frame -> cluster.frames.addAll(List.of(frame, frame)));
      case 12 ->
          removeRandom(cluster.frames, random)
              .ifPresent(_ -> cluster.thread.execute(cluster::reconnectWorkers));
      case 13 -> {
        if (random.nextInt(40) == 0 && liveSenders.containsKey(sender)) {
          receiver.setSavedSource(liveSenders.remove(sender), true);
        }
      }
      default -> removeRandom(cluster.frames, random).ifPresent(Runnable::run);
    }
  }

  private void sendMessage(String senderName, Random random) {
    FakeTask sender = liveSenders.get(senderName);
    if (sender != null && !sender.endpoint.getOutbox().isFull()) {
      byte[] bytes = new byte[random.nextInt(random.nextInt(15) == 0 ? 300_000 : 200)];
      random.nextBytes(bytes);
      ByteString payload = ByteString.copyFrom(bytes);
      assertThat(sender.call(new Request.Send(FakeTask.getName(RECEIVER), List.of(payload))))
          .contains(Reply.Status.OK);
      sentPayloads.get(senderName).add(payload);
    }
  }

  private void recordMessages(Reply reply) {
    if (reply instanceof Reply.Messages(List<Reply.Message> messages)) {
      for (Reply.Message message : messages) {
        List<ByteString> payloads = receivedPayloads.get(message.sender());
        payloads.add(message.payload());
        assertThat(message.sequence()).isEqualTo(payloads.size());
      }
    }
  }

  private static Optional<Runnable> removeRandom(List<Runnable> events, Random random) {
    return events.isEmpty()
        ? Optional.empty()
        : Optional.of(events.remove(random.nextInt(events.size())));
  }
}
