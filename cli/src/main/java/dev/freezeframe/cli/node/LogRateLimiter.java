package dev.freezeframe.cli.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Drops a logger's warnings and errors beyond a rate, so that a failure that repeats in a loop does
 * not fill the disk. Thread-safe.
 */
final class LogRateLimiter extends Filter<ILoggingEvent> {
  static final long WINDOW_NANOS = 10_000_000_000L;

  /** Enough for a line about each worker of a rack that has failed. */
  static final int MAX_EVENTS_PER_WINDOW = 500;

  private final LongSupplier nanoClock;
  private final Map<String, Integer> eventCountsByLogger = new HashMap<>();
  private long windowStartNanos;

  LogRateLimiter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.windowStartNanos = nanoClock.getAsLong();
  }

  @Override
  public FilterReply decide(ILoggingEvent event) {
    return event.getLevel().isGreaterOrEqual(Level.WARN)
            && countEvent(event.getLoggerName()) > MAX_EVENTS_PER_WINDOW
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }

  private synchronized int countEvent(String logger) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      eventCountsByLogger.clear();
    }
    return eventCountsByLogger.merge(logger, 1, Integer::sum);
  }
}
