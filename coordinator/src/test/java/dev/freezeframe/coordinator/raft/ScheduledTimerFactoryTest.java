package dev.freezeframe.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.core.Scheduler;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ScheduledTimerFactoryTest {
  @Test
  void runsHeartbeatWhoseDelayIncludesBackwardClockJump() {
    Scheduler scheduler = JRaftUtils.raftTimerFactory().getRaftScheduler(false, 1, "test");
    try {
      Future<?> heartbeat = scheduler.schedule(() -> {}, 1, TimeUnit.HOURS);
      assertThat(heartbeat).succeedsWithin(Duration.ofSeconds(30));
    } finally {
      scheduler.shutdown();
    }
  }
}
