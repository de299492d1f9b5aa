package dev.freezeframe.worker.disturbance;

import java.time.Duration;
import java.util.Optional;

/**
 * What a thread was doing when it stopped.
 *
 * @param callName the system call, for messages
 * @param timeout present for {@code SLEEPING} and {@code TIMED}
 * @param reportsContinuedChild whether it has {@code WCONTINUED}, so that a thaw by SIGCONT ends it
 */
record ThreadWait(
    int threadId,
    Kind kind,
    String callName,
    Optional<Timeout> timeout,
    boolean reportsContinuedChild) {
  enum Kind {
    /** It executes, or waits for something that proceeds by itself, such as a disk. */
    ACTIVE,
    /** It waits for another thread or process, without a timeout. */
    BLOCKED,
    /** It is inside a call of the task API, whose timeouts exclude frozen time. */
    IN_TASK_CALL,
    /** It waits only for time to pass. */
    SLEEPING,
    /** The thread waits for an event, with a timeout. */
    TIMED,
    /** The worker may not read its system call. */
    UNKNOWN
  }

  /**
   * When a wait or a timer ends. Many calls show only their whole timeout, so these are bounds.
   *
   * @param maxRemaining the most that was left of it when the stop began
   * @param earliestExpiryNanos the earliest monotonic time at which it can expire
   */
  record Timeout(Duration maxRemaining, long earliestExpiryNanos) {
    /** Keeps sums of times from overflowing. {@code sleep infinity} exceeds it. */
    private static final Duration MAX_DURATION = Duration.ofDays(3650);

    private static final Duration MAX_POLLING_INTERVAL = Duration.ofSeconds(1);

    /** A timeout of {@code duration} that began at {@code startNanos} or later. */
    static Timeout startingAt(long startNanos, Duration duration) {
      Duration bounded = duration.compareTo(MAX_DURATION) > 0 ? MAX_DURATION : duration;
      return new Timeout(bounded, startNanos + (bounded.isNegative() ? 0 : bounded.toNanos()));
    }

    /** A timeout of any length, which can expire at once. */
    static Timeout createUnknown() {
      return new Timeout(MAX_DURATION, System.nanoTime());
    }

    /** Returns whether it is short enough to be the interval of a loop, which expects to expire. */
    boolean isPollingInterval() {
      return maxRemaining.compareTo(MAX_POLLING_INTERVAL) <= 0;
    }
  }
}
