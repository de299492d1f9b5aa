package dev.freezeframe.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class HeartbeatMonitorTest {
  @Test
  void reportsEachSilenceOnceAfterTheTimeout() throws InterruptedException {
    BlockingQueue<String> silentLeaders = new LinkedBlockingQueue<>();
    var monitor = new HeartbeatMonitor(silentLeaders::add);
    monitor.start();
    try {
      assertThat(monitor.findSilentLeader()).isEmpty();
      for (String leader : List.of("a", "b")) {
        String peerId =
            PeerIds.encodeEndpoint(new CoordinatorEndpoint(leader, "localhost", 1, 2)).toString();
        long startNanos = System.nanoTime();
        monitor.recordHeartbeat(peerId);

        assertThat(silentLeaders.take()).isEqualTo(leader);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThan(HeartbeatMonitor.SILENCE_TIMEOUT);
        assertThat(monitor.findSilentLeader()).contains(leader);
      }
    } finally {
      monitor.stopMonitoring();
    }
  }
}
