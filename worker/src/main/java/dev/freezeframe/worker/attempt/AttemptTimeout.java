package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.Termination;
import java.time.Duration;
import java.util.Optional;

/** The timeout of one attempt, and that of the test which it runs. */
final class AttemptTimeout {
  private static final long MAX_TEST_TIMEOUT_LEAD_MS = 2000;

  private final ExecutionClock clock;
  private final TaskEndpoint endpoint;

  /** The value of {@link #readTimeoutClock} from which the task's timeout counts. */
  private Duration timeoutStart = Duration.ZERO;

  AttemptTimeout(ExecutionClock clock, TaskEndpoint endpoint) {
    this.clock = clock;
    this.endpoint = endpoint;
  }

  /** Returns how an attempt has ended whose processes were killed for its timeout. */
  static Termination applyTimeout(Termination reported, Assignment assignment) {
    return reported.getCause() == Termination.Cause.SUCCESS
            || reported.getCause() == Termination.Cause.LOST
            || reported.getCause() == Termination.Cause.DISTURBED
        ? reported
        : reported.toBuilder()
            .setCause(Termination.Cause.TIMEOUT)
            .setMessage("exceeded its timeout of " + assignment.getTimeoutMs() + " ms")
            .build();
  }

  void restartTimeout() {
    timeoutStart = readTimeoutClock();
  }

  boolean hasExpired(Assignment assignment) {
    return !findRemainingTime(assignment).map(Duration::isPositive).orElse(true);
  }

  boolean isTestTimeoutDue(Assignment assignment) {
    return !findTimeUntilTestTimeout(assignment).map(Duration::isPositive).orElse(true);
  }

  Optional<Duration> findRemainingTime(Assignment assignment) {
    return assignment.hasTimeoutMs()
        ? Optional.of(timeoutStart.plusMillis(assignment.getTimeoutMs()).minus(readTimeoutClock()))
        : Optional.empty();
  }

  /** Ends early enough for a breakpoint to stop the task before its test runner kills the test. */
  Optional<Duration> findTimeUntilTestTimeout(Assignment assignment) {
    long timeoutMs = assignment.getTestTimeoutMs();
    return assignment.hasTestTimeoutMs()
        ? Optional.of(
            Duration.ofMillis(timeoutMs - Math.min(timeoutMs / 5, MAX_TEST_TIMEOUT_LEAD_MS))
                .minus(clock.getElapsed()))
        : Optional.empty();
  }

  private Duration readTimeoutClock() {
    return clock.getElapsed().minusNanos(endpoint.getUnconfirmedWaitNanos());
  }
}
