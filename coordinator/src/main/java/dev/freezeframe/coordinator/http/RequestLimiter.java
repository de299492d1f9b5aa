package dev.freezeframe.coordinator.http;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.blocking.ApiException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Limits the rate of each user's requests and the number in progress. Thread-safe. */
final class RequestLimiter {
  /** Fifty debug loops that share a token and never sleep send a fraction of this. */
  static final int REQUESTS_PER_SECOND = 20_000;

  /** Long polls and event streams count. */
  static final int MAX_CONCURRENT_REQUESTS = 4_096;

  private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long INTERVAL_NANOS = BURST_NANOS / REQUESTS_PER_SECOND;

  /**
   * The generic cell rate algorithm: the requests so far are paid for until {@code paidUntilNanos}.
   */
  private record Usage(long paidUntilNanos, int requestCount) {}

  private final LongSupplier nanoClock;
  private final Map<String, Usage> usageByUser = new ConcurrentHashMap<>();

  RequestLimiter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Admits a request, for which {@link #finishRequest} must be called, or refuses it. */
  void admitRequest(String user) {
    long nowNanos = nanoClock.getAsLong();
    usageByUser.merge(
        user,
        new Usage(nowNanos + INTERVAL_NANOS, 1),
        (usage, _) -> {
          long backlogNanos = Math.max(0, usage.paidUntilNanos() - nowNanos);
          if (backlogNanos >= BURST_NANOS) {
            throw createRefusal(user, REQUESTS_PER_SECOND + " requests per second");
          }
          if (usage.requestCount() >= MAX_CONCURRENT_REQUESTS) {
            throw createRefusal(user, MAX_CONCURRENT_REQUESTS + " concurrent requests");
          }
          return new Usage(nowNanos + backlogNanos + INTERVAL_NANOS, usage.requestCount() + 1);
        });
  }

  void finishRequest(String user) {
    usageByUser.computeIfPresent(
        user, (_, usage) -> new Usage(usage.paidUntilNanos(), usage.requestCount() - 1));
  }

  private static ApiException createRefusal(String user, String limit) {
    return new ApiException(
        ErrorCode.RATE_LIMITED, "user " + user + " has exceeded the limit of " + limit);
  }
}
