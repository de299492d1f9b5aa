package dev.freezeframe.worker.control;

import dev.freezeframe.protocol.ClockAnswer;
import dev.freezeframe.protocol.ClockUpdate;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.worker.attempt.Attempt;
import dev.freezeframe.worker.attempt.AttemptContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Answers the rounds of one run's clock, and passes their results to the attempts.
 *
 * <p>The worker answers once it has the lease and the directive, and each attempt has been {@link
 * Attempt#checkUnhindered unhindered} at some instant since the round arrived. A fault therefore
 * makes the round slow, and the leader does not count that time.
 */
final class ClockRounds {
  private static final long MIN_CHECK_DELAY_NANOS = Duration.ofMillis(1).toNanos();

  private static final class Round {
    final ClockUpdate announcement;
    final long startNanos;
    final List<Attempt> attempts;
    final List<Attempt> uncheckedAttempts;
    boolean hasSeenDebuggerStop;

    Round(ClockUpdate announcement, long startNanos, Collection<Attempt> attempts) {
      this.announcement = announcement;
      this.startNanos = startNanos;
      this.attempts = List.copyOf(attempts);
      this.uncheckedAttempts = new ArrayList<>(attempts);
    }
  }

  private final ControlThread thread;
  private final LeaderSession session;
  private final AttemptContext run;
  private Optional<Round> round = Optional.empty();
  private boolean hasRequested;

  ClockRounds(ControlThread thread, LeaderSession session, AttemptContext run) {
    this.thread = thread;
    this.session = session;
    this.run = run;
  }

  static ClockAnswer.Builder createAnswer(ClockUpdate announcement) {
    return ClockAnswer.newBuilder().setRun(announcement.getRun()).setRound(announcement.getRound());
  }

  void applyUpdate(ClockUpdate update, Collection<Attempt> attempts) {
    hasRequested = false;
    Optional<Round> ended =
        round.filter(last -> last.announcement.getRound() == update.getLastResult().getRound());
    if (ended.isPresent()) {
      round = Optional.empty();
      ended.get().attempts.forEach(attempt -> attempt.endClockRound(update.getLastResult()));
    }
    if (update.hasRound()) {
      Round next = new Round(update, thread.getNanoTime(), attempts);
      round = Optional.of(next);
      attempts.forEach(Attempt::beginClockRound);
      checkRound(next);
    }
  }

  /** Another leader numbers its rounds anew. */
  void beginSession() {
    round = Optional.empty();
    hasRequested = false;
  }

  void requestRound() {
    if (!hasRequested) {
      hasRequested = true;
      session.getNextReport().addClockRequests(run.getDirective().getRun());
    }
  }

  private void checkRound(Round checked) {
    if (!round.equals(Optional.of(checked))) {
      return;
    }
    long waitedNanos = thread.getNanoTime() - checked.startNanos;
    long tickNanos = run.getTickInterval().toNanos();
    checked.hasSeenDebuggerStop |=
        checked.uncheckedAttempts.stream().anyMatch(Attempt::isStoppedByDebugger);
    // Most transfers end that soon. For the others the leader has to hear from the whole cluster.
    boolean awaitsTransfers = waitedNanos < tickNanos / 8;
    checked.uncheckedAttempts.removeIf(
        attempt ->
            attempt.checkUnhindered(checked.startNanos)
                && !(awaitsTransfers && attempt.isTransferring()));
    if (!checked.uncheckedAttempts.isEmpty()
        || !run.hasLease()
        || run.getDirective().getVersion() < checked.announcement.getDirectiveVersion()) {
      // While the round can still be prompt, a long delay would itself make it slow.
      long maxDelayNanos = waitedNanos < tickNanos ? tickNanos / 32 : tickNanos / 4;
      long delayNanos = Math.max(MIN_CHECK_DELAY_NANOS, Math.min(waitedNanos / 2, maxDelayNanos));
      thread.schedule(Duration.ofNanos(delayNanos), () -> checkRound(checked));
      return;
    }
    boolean isTransferring =
        !awaitsTransfers && checked.attempts.stream().anyMatch(Attempt::isTransferring);
    session
        .getNextReport()
        .addClockAnswers(
            createAnswer(checked.announcement)
                .setTransferring(isTransferring)
                .setStoppedByDebugger(checked.hasSeenDebuggerStop));
  }
}
