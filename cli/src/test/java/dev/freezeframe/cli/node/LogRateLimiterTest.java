package dev.freezeframe.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import org.junit.jupiter.api.Test;

class LogRateLimiterTest {
  private long nowNanos;
  private final LogRateLimiter limiter = new LogRateLimiter(() -> nowNanos);

  @Test
  void dropsOnlyTheExcessOfOneLoggerInOneWindow() {
    for (int index = 0; index < LogRateLimiter.MAX_EVENTS_PER_WINDOW; index++) {
      assertThat(isLogged("accept", Level.WARN)).isTrue();
    }

    assertThat(isLogged("accept", Level.ERROR)).isFalse();
    assertThat(isLogged("accept", Level.INFO)).isTrue();
    assertThat(isLogged("raft", Level.ERROR)).isTrue();
    nowNanos += LogRateLimiter.WINDOW_NANOS;
    assertThat(isLogged("accept", Level.WARN)).isTrue();
  }

  private boolean isLogged(String logger, Level level) {
    LoggingEvent event = new LoggingEvent();
    event.setLoggerName(logger);
    event.setLevel(level);
    return limiter.decide(event) != FilterReply.DENY;
  }
}
