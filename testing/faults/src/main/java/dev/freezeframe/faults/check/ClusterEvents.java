package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Event.BlobCorruption;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.DiskLoss;
import dev.freezeframe.faults.history.Event.Drain;
import dev.freezeframe.faults.history.Event.HolderReply;
import dev.freezeframe.faults.history.Event.Holders;
import dev.freezeframe.faults.history.Event.HostLoad;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.RunListing;
import dev.freezeframe.faults.history.Event.Slowdown;
import dev.freezeframe.faults.history.Interval;
import java.util.List;
import java.util.stream.Stream;

/** The events of a history that belong to no single run. */
record ClusterEvents(
    List<Outage> outages,
    List<Slowdown> slowdowns,
    List<HostLoad> hostLoads,
    List<CoordinatorOutage> coordinatorOutages,
    List<DiskLoss> diskLosses,
    List<BlobCorruption> corruptions,
    List<Drain> drains,
    List<RunListing> runListings) {
  private static final long MAX_REPAIR_MS = 60_000;

  /** Returns when the worker of {@code machine} may have been stopped or throttled. */
  List<Interval> listStalls(String machine) {
    return Stream.concat(
            outages.stream()
                .filter(outage -> outage.machine().equals(machine) && !outage.isPartition())
                .map(Outage::time),
            slowdowns.stream()
                .filter(slowdown -> slowdown.machine().equals(machine))
                .map(Slowdown::time))
        .toList();
  }

  /**
   * Returns whether a machine that {@code holders} lacks lost its disk after the attempt's end, and
   * so shortly before the listing that the repair may be incomplete.
   */
  boolean mayHaveLostCopy(RunRecords run, HolderReply listing, Holders holders) {
    return run.findExecution(holders.attempt()).stream()
        .map(
            execution ->
                new Interval(
                    Math.max(
                        execution.getLifetime().endMs() - run.getClockToleranceMs(),
                        listing.time().startMs() - MAX_REPAIR_MS),
                    listing.time().endMs()))
        .anyMatch(
            saved ->
                diskLosses.stream()
                    .anyMatch(
                        loss ->
                            !holders.machines().contains(loss.machine())
                                && loss.time().overlaps(saved)));
  }
}
