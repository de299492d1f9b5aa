package dev.freezeframe.worker.channel.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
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
    assertThat(collector.receiveAvailable()).isEmpty();

    cluster.advanceTime(Duration.ofSeconds(1));

    assertThat(collector.receiveAvailable()).hasSize(1);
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
