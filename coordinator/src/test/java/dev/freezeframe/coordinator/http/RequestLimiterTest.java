package dev.freezeframe.coordinator.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RequestLimiterTest {
  private final AtomicLong nanoTime = new AtomicLong(-5);
  private final RequestLimiter limiter = new RequestLimiter(nanoTime::get);

  private void completeRequests(String user, int count) {
    for (int index = 0; index < count; index++) {
      limiter.admitRequest(user);
      limiter.finishRequest(user);
    }
  }

  @Test
  void rateLimitAppliesPerUserAndRecoversWithTime() {
    completeRequests("alice", RequestLimiter.REQUESTS_PER_SECOND);
    assertThatThrownBy(() -> limiter.admitRequest("alice"))
        .hasMessageContaining("requests per second");
    completeRequests("bob", 1);

    nanoTime.addAndGet(Duration.ofMillis(500).toNanos());

    completeRequests("alice", RequestLimiter.REQUESTS_PER_SECOND / 2);
    assertThatThrownBy(() -> limiter.admitRequest("alice"))
        .hasMessageContaining("requests per second");
  }

  @Test
  void finishedRequestFreesItsConcurrencySlot() {
    for (int index = 0; index < RequestLimiter.MAX_CONCURRENT_REQUESTS; index++) {
      limiter.admitRequest("alice");
    }
    limiter.finishRequest("alice");
    limiter.admitRequest("alice");

    assertThatThrownBy(() -> limiter.admitRequest("alice"))
        .hasMessageContaining("concurrent requests");
  }
}
