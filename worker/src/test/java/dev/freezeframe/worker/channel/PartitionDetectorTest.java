package dev.freezeframe.worker.channel;

import static dev.freezeframe.worker.channel.PartitionDetector.MIN_OUTAGE_DURATION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.UnreachablePeers;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PartitionDetectorTest {
  private static final WorkerAddress PEER = WorkerAddress.newBuilder().setWorker("peer").build();
  private static final UnreachablePeers OPENING =
      UnreachablePeers.newBuilder().addOpeningWorkers(PEER).build();

  private final ManualControlThread thread = new ManualControlThread();
  private final PartitionDetector detector = new PartitionDetector(thread, _ -> {});
  private final List<UnreachablePeers> reports = new ArrayList<>();

  @BeforeEach
  void beginConnection() {
    detector.setListener(reports::add);
    detector.setPeers(List.of(PEER));
    detector.beginOutage(PEER);
  }

  @Test
  void slowHandshakeIsNoPartition() {
    thread.advanceTime(Duration.ofSeconds(50));

    assertThat(reports).containsExactly(OPENING);
  }

  @Test
  void partitionCountsFromTheFirstFailure() {
    thread.advanceTime(MIN_OUTAGE_DURATION);
    detector.recordFailure(PEER);
    thread.advanceTime(MIN_OUTAGE_DURATION.minusSeconds(1));
    detector.recordFailure(PEER);
    assertThat(reports).containsExactly(OPENING);

    thread.advanceTime(Duration.ofSeconds(1));

    assertThat(reports)
        .containsExactly(
            OPENING, UnreachablePeers.newBuilder().addWorkers(PEER).setIsolated(true).build());
  }

  @Test
  void openedConnectionEndsTheReport() {
    detector.recordFailure(PEER);
    thread.advanceTime(MIN_OUTAGE_DURATION);

    detector.endOutage(PEER);
    thread.advanceTime(Duration.ofSeconds(1));

    assertThat(reports.getLast()).isEqualTo(UnreachablePeers.getDefaultInstance());
  }
}
