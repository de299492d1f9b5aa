package dev.freezeframe.faults.check;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.Drain;
import dev.freezeframe.faults.history.Event.HolderReply;
import dev.freezeframe.faults.history.Event.Holders;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import java.util.List;
import java.util.Map;

/** A drained machine can be switched off: no result and no second copy depends on it. */
final class DrainCheck extends RunCheck {
  private final ClusterEvents cluster;
  private final Map<Attempt, Long> savedMsByAttempt;

  DrainCheck(RunRecords run, ClusterEvents cluster, Report report) {
    super(Promise.DRAIN, run, report);
    this.cluster = cluster;
    this.savedMsByAttempt = run.computeSavedTimes();
  }

  /** Checks that every drain completed. One that a failover forgot ends as {@code ACTIVE}. */
  static void checkStates(List<Drain> drains, Report report) {
    for (Drain drain : drains) {
      if (drain.state() == DrainStatus.State.DRAINED) {
        report.addCount("drains completed", 1);
      } else {
        report.addViolation(Promise.DRAIN, drain.machine(), "the drain ended as %s", drain.state());
      }
    }
  }

  @Override
  void checkRun() {
    for (Drain drain : cluster.drains()) {
      if (drain.state() == DrainStatus.State.DRAINED) {
        checkExecutions(drain);
        run.listEvents(HolderReply.class).stream()
            .filter(
                reply ->
                    drain.time().contains(reply.time().startMs())
                        && drain.time().contains(reply.time().endMs()))
            .forEach(
                reply -> reply.holders().forEach(holders -> checkHolders(drain, reply, holders)));
      }
    }
  }

  /** A drain does not wait for superseded attempts, so only those that were ever saved count. */
  private void checkExecutions(Drain drain) {
    for (Execution execution : run.listExecutions()) {
      if (execution.machine().equals(drain.machine())
          && savedMsByAttempt.containsKey(execution.getAttempt())) {
        Interval lifetime = execution.getLifetime();
        expectThat(
            lifetime.endMs() < drain.time().startMs() + run.getClockToleranceMs()
                || lifetime.startMs() > drain.time().endMs() - run.getClockToleranceMs(),
            "%s was live on %s during %s, which was drained during %s",
            execution.getAttempt(),
            drain.machine(),
            lifetime,
            drain.time());
      }
    }
  }

  private void checkHolders(Drain drain, HolderReply listing, Holders holders) {
    if (savedMsByAttempt.getOrDefault(holders.attempt(), RunRecords.END_OF_TIME_MS)
        < drain.requestMs()) {
      // One of the two new copies can be lost after the drained machine has ceased to be a holder.
      int minCount =
          !holders.machines().contains(drain.machine())
                  && cluster.mayHaveLostCopy(run, listing, holders)
              ? 1
              : 2;
      expectThat(
          holders.machines().stream().filter(machine -> !machine.equals(drain.machine())).count()
              >= minCount,
          "%s was drained, but the artifact of %s was only on %s",
          drain.machine(),
          holders.attempt(),
          holders.machines());
      report.addCount("artifacts located after a drain", 1);
    }
  }
}
