package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Epoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReceiveWindowTest {
  private static final String PAYLOAD = "x".repeat(1000);

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void collectorOfTenThousandSendersPrefetchesBoundedAmount() {
    FakeTask collector = startCollector(10_000, 3);
    cluster.runPendingEvents();

    assertThat(cluster.transferredBytes).isBetween(1L, 2L << 20);
    assertThat(collector.receiveAvailable()).hasSize(30_000);
  }

  @Test
  void longQueueStaysAtSender() {
    FakeTask receiver = startCollector(1, 20_000);

    assertThat(cluster.transferredBytes).isBetween(1L, 1L << 20);
    assertThat(receiver.receiveAvailable()).hasSize(20_000);
  }

  @Test
  void unreachableSendersDoNotStarveOthers() {
    FakeTask collector = new FakeTask(cluster, 0, 1, List.of(1, 2), List.of());
    for (int task : List.of(1, 2)) {
      FakeTask sender = new FakeTask(cluster, task, 1, List.of(), List.of(0));
      sender.send(0, "x".repeat(1 << 20));
      collector.setLiveSource(sender);
    }
    // The first pull is already pending, so this worker announces its backlog and gets the credit.
    cluster.unreachableWorkers.add(FakeCluster.getAddress(1));
    collector.call(new Request.Receive(TaskLimits.MAX_BATCH_COUNT, OptionalLong.empty()));
    cluster.runPendingEvents();
    assertThat(collector.replies).isEmpty();

    cluster.advanceTime(Duration.ofSeconds(1));
    cluster.runPendingEvents();

    assertThat(FakeTask.getPayloads(collector.replies.remove())).hasSize(1);
  }

  @Test
  void frozenReceiversOfOneWorkerShareABudgetAndLeaveRoomForARunningOne() {
    List<FakeTask> receivers = startBroadcast(80);
    receivers.forEach(receiver -> receiver.freeze(new Epoch(2)));
    cluster.runPendingEvents();
    assertThat(cluster.transferredBytes).isBetween(1L, 64L << 20);

    FakeTask running = receivers.getLast();
    running.resume(new Epoch(3));
    running.call(new Request.Receive(1, OptionalLong.empty()));
    cluster.runPendingEvents();

    assertThat(running.replies.poll()).isInstanceOf(Reply.Messages.class);
  }

  @Test
  void waitingReceiverIsServedAlthoughUnreadRepliesExhaustTheBudget() {
    FakeTask receiver = startBroadcast(1).getFirst();
    receiver.endpoint.chargeReplyBytes(1 << 30);
    receiver.call(new Request.Receive(1, OptionalLong.empty()));
    cluster.runPendingEvents();
    assertThat(receiver.replies.size()).isZero();

    cluster.advanceTime(Duration.ofMillis(300));
    cluster.runPendingEvents();

    assertThat(receiver.replies.poll()).isInstanceOf(Reply.Messages.class);
  }

  @Test
  void pullsFromOneSlowWorkerAreBoundedHoweverLongTheyTake() {
    List<FakeTask> receivers = startBroadcast(40);
    receivers.forEach(receiver -> receiver.call(new Request.Receive(1, OptionalLong.empty())));

    // The first answers only announce the backlog. The later ones stay in the network.
    while (cluster.transferredBytes == 0) {
      (cluster.frames.isEmpty() ? cluster.storage.operations : cluster.frames).removeFirst().run();
    }
    cluster.advanceTime(Duration.ofSeconds(10));
    while (!cluster.storage.operations.isEmpty()) {
      cluster.storage.operations.removeFirst().run();
    }

    assertThat(cluster.transferredBytes + ((long) cluster.frames.size() << 20))
        .isLessThan(48L << 20);
    cluster.runPendingEvents();
    assertThat(receivers).allMatch(receiver -> receiver.replies.size() == 1);
  }

  /** Sends one message of 2 MiB to each receiver. They share a worker, and have not pulled yet. */
  private List<FakeTask> startBroadcast(int receiverCount) {
    List<Integer> tasks = IntStream.rangeClosed(1, receiverCount).boxed().toList();
    FakeTask sender = new FakeTask(cluster, 0, 1, List.of(), tasks);
    for (int task : tasks) {
      sender.send(task, "x".repeat(2 << 20));
      cluster.runPendingEvents();
    }
    List<FakeTask> receivers = new ArrayList<>();
    for (int task : tasks) {
      receivers.add(
          new FakeTask(cluster, task, 1, List.of(0), List.of(), FakeCluster.getAddress(1)));
      receivers.getLast().setLiveSource(sender);
    }
    return receivers;
  }

  private FakeTask startCollector(int senderCount, int messagesPerSender) {
    List<Integer> senders = IntStream.rangeClosed(1, senderCount).boxed().toList();
    FakeTask collector = new FakeTask(cluster, 0, 1, senders, List.of());
    for (int task : senders) {
      FakeTask sender = new FakeTask(cluster, task, 1, List.of(), List.of(0));
      collector.setLiveSource(sender);
      for (int index = 0; index < messagesPerSender; index++) {
        sender.send(0, PAYLOAD);
        cluster.runPendingEvents();
      }
    }
    return collector;
  }
}
