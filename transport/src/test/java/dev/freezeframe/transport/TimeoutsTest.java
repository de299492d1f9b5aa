package dev.freezeframe.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimeoutsTest {
  private final BlockingQueue<String> expired = new LinkedBlockingQueue<>();

  @Test
  void earlierDeadlineRunsFirstAndNotEarly() throws InterruptedException {
    Timeouts.Timeout unlimited = schedule("unlimited", Duration.ofSeconds(Long.MAX_VALUE));
    long startNanos = System.nanoTime();
    schedule("short", Duration.ofMillis(50));

    assertThat(takeExpired()).isEqualTo("short");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
        .isGreaterThanOrEqualTo(50);
    unlimited.cancel();
  }

  @Test
  void cancelledTimeoutDoesNotRunOrDelayLaterOnes() throws InterruptedException {
    schedule("cancelled", Duration.ofSeconds(1)).cancel();
    schedule("later", Duration.ofMillis(1_100));

    assertThat(takeExpired()).isEqualTo("later");
  }

  @Test
  void failedActionDoesNotStopTheTimer() throws InterruptedException {
    Timeouts.schedule(
        Duration.ZERO,
        () -> {
          throw new IllegalStateException("expected by the test");
        });
    schedule("next", Duration.ZERO);

    assertThat(takeExpired()).isEqualTo("next");
  }

  private Timeouts.Timeout schedule(String name, Duration delay) {
    return Timeouts.schedule(delay, () -> expired.add(name));
  }

  private String takeExpired() throws InterruptedException {
    return String.valueOf(expired.poll(1, TimeUnit.MINUTES));
  }
}
