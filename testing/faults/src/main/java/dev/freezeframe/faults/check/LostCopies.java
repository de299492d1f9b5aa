package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.HolderReply;
import dev.freezeframe.faults.history.Event.Holders;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A saved output may be computed again only after the copies on two machines have been unavailable
 * together for 10 s, during which the coordinators had no outage. A copy is unavailable during an
 * outage of its machine, and from damage to its disk on.
 */
record LostCopies(RunRecords run, ClusterEvents cluster) {
  private static final long MIN_WAIT_MS = 10_000;

  private record Unavailability(String machine, Interval time) {}

  boolean mayHaveLostAllCopies(Attempt saved) {
    Optional<Execution> execution = run.findExecution(saved);
    if (execution.isEmpty()) {
      return false;
    }
    Interval stored =
        new Interval(
            execution.get().getLifetime().endMs() - run.getClockToleranceMs(),
            run.findReplacementMs(saved) + run.getClockToleranceMs());
    List<Unavailability> candidates =
        Stream.concat(streamOutages(stored), streamDamage(stored)).toList();
    return candidates.stream()
        .anyMatch(
            first ->
                candidates.stream()
                    .filter(second -> !second.machine().equals(first.machine()))
                    .filter(second -> isLongEnough(first.time().intersect(second.time())))
                    .anyMatch(
                        second -> mayBeHolders(saved, Set.of(first.machine(), second.machine()))));
  }

  /** Any machines may hold an output that no listing has shown. */
  private boolean mayBeHolders(Attempt saved, Set<String> machines) {
    List<Set<String>> listedHolders =
        run.listEvents(HolderReply.class).stream()
            .flatMap(listing -> listing.holders().stream())
            .filter(holders -> holders.attempt().equals(saved))
            .map(Holders::machines)
            .toList();
    return listedHolders.isEmpty() || listedHolders.stream().anyMatch(machines::containsAll);
  }

  /** Polling records one outage as a series of adjoining ones. */
  private Stream<Unavailability> streamOutages(Interval stored) {
    List<Outage> outages =
        cluster.outages().stream().filter(outage -> outage.time().overlaps(stored)).toList();
    return outages.stream()
        .map(Outage::machine)
        .distinct()
        .flatMap(
            machine ->
                Interval.mergeOverlapping(
                        outages.stream()
                            .filter(outage -> outage.machine().equals(machine))
                            .map(Outage::time)
                            .toList())
                    .stream()
                    .map(time -> new Unavailability(machine, time.intersect(stored))));
  }

  private Stream<Unavailability> streamDamage(Interval stored) {
    return Stream.concat(
            cluster.diskLosses().stream()
                .map(loss -> new Unavailability(loss.machine(), loss.time())),
            cluster.corruptions().stream()
                .map(corruption -> new Unavailability(corruption.machine(), corruption.time())))
        .filter(damage -> damage.time().overlaps(stored))
        .map(
            damage ->
                new Unavailability(
                    damage.machine(),
                    new Interval(damage.time().startMs(), stored.endMs()).intersect(stored)));
  }

  private boolean isLongEnough(Interval time) {
    List<Interval> coordinatorOutages =
        cluster.coordinatorOutages().stream().map(CoordinatorOutage::time).toList();
    return time.measureLengthMs() - time.measureCoverageMs(coordinatorOutages) >= MIN_WAIT_MS;
  }
}
