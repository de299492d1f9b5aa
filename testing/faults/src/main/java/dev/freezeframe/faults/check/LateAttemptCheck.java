package dev.freezeframe.faults.check;

import dev.freezeframe.api.Json;
import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.HostLoad;
import dev.freezeframe.faults.history.Event.LateAttempt;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.RunKind;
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
    long decisionMs =
        next.map(later -> later.getLifetime().startMs()).orElse(run.findReplacementMs(attempt));
    Interval assigned =
        new Interval(
            original
                    .map(execution -> execution.getLifetime().startMs())
                    .orElse(run.getSubmission().time().startMs())
                - SLOWDOWN_REPORT_LAG_MS,
            decisionMs);
    boolean wasDelayed =
        cluster.listStalls(late.machine()).stream().anyMatch(assigned::overlaps)
            || original.filter(execution -> wasSaveOverdue(execution, decisionMs)).isPresent();
    if (!wasDelayed
        && cluster.hostLoads().stream().map(HostLoad::time).anyMatch(assigned::overlaps)) {
      report.addCount("late attempts that only the host's load explains", 1);
    } else if (!wasDelayed) {
      report.addViolation(
          Promise.PROGRESS, run.getId(), "%s was %s without a delay", attempt, outcome);
    }
    original.ifPresent(
        execution ->
            expectThat(
                execution.machine().equals(late.machine()),
                "%s is listed on %s, but executed on %s",
                attempt,
                late.machine(),
                execution.machine()));
    if (run.wasDuplicated(attempt)) {
      RunKind kind = run.getSubmission().kind();
      expectThat(kind.allowsDuplicates(), "%s allows no duplicate", attempt);
      report.addCount(Json.formatEnum(kind) + " duplicates", 1);
      expectThat(
          next.isEmpty() || !late.machine().equals(next.get().machine()),
          "%s was duplicated on its own machine",
          attempt);
    }
  }

  private boolean wasSaveOverdue(Execution execution, long decisionMs) {
    return run.hasLargeOutput(execution.getAttempt().task())
        && decisionMs - execution.getLifetime().endMs() >= MIN_OVERDUE_SAVE_MS;
  }
}
