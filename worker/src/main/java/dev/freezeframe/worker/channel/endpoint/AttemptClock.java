package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.Stopwatch;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Relates one attempt's time to its run's clock.
 *
 * <p>The <em>task time</em> is what the attempt has experienced since its launch. The <em>confirmed
 * time</em> is the part of it that the run's clock has matched. A timeout is a deadline in task
 * time, and expires when the confirmed time reaches it. A task that has computed for 5 s while the
 * run's clock stood still is 5 s ahead, and its next timeout takes that much longer.
 */
final class AttemptClock {
  /** The times at the start of a round. */
  private record Mark(long openNanos, long taskNanos) {}

  /** Runs from the launch on while the gate is open, except in a step. */
  private final Stopwatch openTime;

  /** Runs with {@link #openTime}, except while a call waits for the run's clock. */
  private final Stopwatch taskTime;

  private long intervalNanos;
  private boolean holdsWhenAhead;
  private boolean isGateOpen;
  private boolean isWaiting;
  private long confirmedNanos;
  private Mark confirmedMark = new Mark(0, 0);
  private Optional<Mark> pendingMark = Optional.empty();
  private boolean hasAdvanced;
  private boolean isStopped;

  /** For how long the run's clock has been standing still, as of the last round. */
  private long stoppedNanos;

  AttemptClock(LongSupplier nanoTime) {
    this.openTime = new Stopwatch(nanoTime);
    this.taskTime = new Stopwatch(openTime::getElapsedNanos);
    taskTime.setRunning(true);
  }

  /** See {@link dev.freezeframe.worker.attempt.TaskEndpoint#startClock}. */
  void start(Duration roundInterval, boolean holdsAhead) {
    intervalNanos = roundInterval.toNanos();
    holdsWhenAhead = holdsAhead;
    setGateOpen(isGateOpen);
  }

  void setGateOpen(boolean open) {
    isGateOpen = open;
    openTime.setRunning(open && isStarted());
  }

  private boolean isStarted() {
    return intervalNanos > 0;
  }

  void setWaiting(boolean waiting) {
    isWaiting = waiting;
    taskTime.setRunning(!waiting);
  }

  boolean isWaiting() {
    return isWaiting;
  }

  long getTaskNanos() {
    return taskTime.getElapsedNanos();
  }

  /** Returns how long the gate has been open without the run's clock confirming that time. */
  long getUnconfirmedNanos() {
    return openTime.getElapsedNanos() - confirmedNanos;
  }

  void beginRound() {
    pendingMark = isStarted() ? Optional.of(createMark()) : Optional.empty();
  }

  void endRound(long maxCreditNanos) {
    pendingMark.ifPresent(
        mark -> {
          long creditNanos = Math.min(mark.openNanos() - confirmedMark.openNanos(), maxCreditNanos);
          confirmedNanos = Math.min(confirmedNanos + creditNanos, mark.taskNanos());
          isStopped = maxCreditNanos == 0;
          stoppedNanos =
              isStopped ? stoppedNanos + mark.openNanos() - confirmedMark.openNanos() : 0;
          confirmedMark = mark;
          hasAdvanced |= !isStopped;
        });
    pendingMark = Optional.empty();
  }

  /** Counts the present as confirmed, for timeouts that start again. */
  void discardLead() {
    confirmedMark = createMark();
    confirmedNanos = confirmedMark.taskNanos();
    pendingMark = Optional.empty();
    hasAdvanced = false;
  }

  /**
   * Returns how far a deadline may be ahead of the confirmed time. It lets a round overlap the end
   * of a wait, and a task poll without waiting for a round each time.
   */
  long getAllowanceNanos(boolean isRepeatedPoll) {
    return isRepeatedPoll ? intervalNanos : intervalNanos / 10;
  }

  boolean isConfirmedThrough(long taskNanos) {
    return hasAdvanced && !isStopped && confirmedNanos >= taskNanos;
  }

  /** Returns whether an early round can confirm the present, or only the regular ones will. */
  boolean benefitsFromRound() {
    return !isStopped && getLeadNanos() <= intervalNanos;
  }

  /** Returns whether a receive has to be held, so that the task's own clocks stop too. */
  boolean isHolding() {
    return (holdsWhenAhead && Math.max(getLeadNanos(), stoppedNanos) > 2 * intervalNanos)
        || openTime.getElapsedNanos() - confirmedMark.openNanos() > 3 * intervalNanos;
  }

  private long getLeadNanos() {
    return confirmedMark.taskNanos() - confirmedNanos;
  }

  private Mark createMark() {
    return new Mark(openTime.getElapsedNanos(), taskTime.getElapsedNanos());
  }
}
