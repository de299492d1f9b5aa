package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.LateAttempt;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import java.util.Locale;
import java.util.Optional;

/**
 * An attempt is moved or duplicated only for a delay that the history shows, and duplicated only if
 * its task allows that. The result of the attempt that was ended is never visible.
 */
final class LateAttemptCheck extends RunCheck {
  /** A worker reports the median of its last five seconds. */
  private static final long SLOWDOWN_REPORT_LAG_MS = 5_000;

  /** A save is overdue after 10 s. The leader's first sample may precede it by up to 3 s. */
  private static final long MIN_OVERDUE_SAVE_MS = 7_000;

  private final ClusterEvents cluster;

  LateAttemptCheck(RunRecords run, ClusterEvents cluster, Report report) {
    super(Promise.P6_SUPERSEDED_OUTPUTS, run, report);
    this.cluster = cluster;
  }

  @Override
  void checkRun() {
    run.listEvents(LateAttempt.class).forEach(this::checkLateAttempt);
    run.listArtifactReplies().stream()
        .flatMap(reply -> reply.artifacts().stream())
        .distinct()
        .forEach(
            artifact ->
                expectThat(
                    !wasEnded(artifact.attempt()),
                    "the artifact of %s was visible, but another attempt's result counts",
                    artifact.attempt()));
    for (Execution consumer : run.listExecutions()) {
      for (Activity input : consumer.listActivities(Activity.Kind.INPUT)) {
        Attempt producer = input.peer().attempt();
        expectThat(
            !wasEnded(producer)
                || (!run.isDiscardedDuplicate(producer)
                    && run.mayReadEarly(consumer.getAttempt(), producer)),
            "%s read the output of %s, but another attempt's result counts",
            consumer.getAttempt(),
            producer);
      }
    }
  }

  private boolean wasEnded(Attempt attempt) {
    return run.wasMoved(attempt) || run.hasLostRace(attempt);
  }

  private void checkLateAttempt(LateAttempt late) {
    Attempt attempt = late.attempt();
    String outcome = late.outcome().name().toLowerCase(Locale.ROOT);
    report.addCount("late attempts " + outcome, 1);
    Optional<Execution> next = run.findExecution(new Attempt(attempt.task(), attempt.number() + 1));
    Optional<Execution> original = run.findExecution(attempt);
    // An attempt that was moved before it started leaves no record of its machine.
    if (!original
        .map(execution -> wasDelayed(execution, next))
        .orElse(!cluster.slowdowns().isEmpty() || !cluster.outages().isEmpty())) {
      report.addViolation(
          Promise.PROGRESS, run.getId(), "%s was %s without a delay", attempt, outcome);
    }
    if (run.wasDuplicated(attempt)) {
      // No workflow of these scenarios has `cache` or `speculate`.
      expectThat(run.getSubmission().ninja(), "%s allows no duplicate", attempt);
      expectThat(
          original.isEmpty()
              || next.isEmpty()
              || !original.get().machine().equals(next.get().machine()),
          "%s was duplicated on its own machine",
          attempt);
    }
  }

  private boolean wasDelayed(Execution execution, Optional<Execution> next) {
    Interval lifetime = execution.getLifetime();
    long decisionMs =
        next.map(later -> later.getLifetime().startMs())
            .orElse(run.findReplacementMs(execution.getAttempt()));
    Interval assigned = new Interval(lifetime.startMs() - SLOWDOWN_REPORT_LAG_MS, decisionMs);
    return cluster.listStalls(execution.machine()).stream().anyMatch(assigned::overlaps)
        || (run.hasLargeOutput(execution.getAttempt().task())
            && decisionMs - lifetime.endMs() >= MIN_OVERDUE_SAVE_MS);
  }
}
