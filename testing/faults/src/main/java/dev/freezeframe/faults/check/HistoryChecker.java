package dev.freezeframe.faults.check;

import dev.freezeframe.api.Json;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.DiskLoss;
import dev.freezeframe.faults.history.Event.Drain;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.GdbSession;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.RunListing;
import dev.freezeframe.faults.history.History;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Runs every check on every run of a history. */
public final class HistoryChecker {
  public static final long DEFAULT_CLOCK_TOLERANCE_MS = 100;

  private HistoryChecker() {}

  /**
   * {@code clockToleranceMs} bounds the difference between the driver's anchored clock and any
   * other machine's, drift included. {@code stopToleranceMs} bounds the part of a task's stop that
   * no recorded pause or outage covers. {@link Suspensions} explains {@code suspendedMachines}.
   */
  public static Report checkHistory(
      History history, long clockToleranceMs, long stopToleranceMs, Set<String> suspendedMachines) {
    ClusterEvents cluster =
        new ClusterEvents(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    Map<String, List<Event.OfRun>> eventsByRun = new LinkedHashMap<>();
    Report report = new Report();
    for (Event event : history.events()) {
      switch (event) {
        case Outage outage -> cluster.outages().add(outage);
        case Event.Slowdown slowdown -> cluster.slowdowns().add(slowdown);
        case Event.HostLoad load -> cluster.hostLoads().add(load);
        case CoordinatorOutage outage -> cluster.coordinatorOutages().add(outage);
        case DiskLoss loss -> cluster.diskLosses().add(loss);
        case Event.BlobCorruption corruption -> cluster.corruptions().add(corruption);
        case Drain drain -> cluster.drains().add(drain);
        case RunListing listing -> cluster.runListings().add(listing);
        case Event.OfReuse reuse -> ReuseCheck.checkEvent(reuse, report);
        case Event.OfFrozenRestart restart ->
            new FrozenRestartCheck(history, clockToleranceMs, report).checkEvent(restart);
        case Event.OfRun runEvent ->
            eventsByRun.computeIfAbsent(runEvent.run(), _ -> new ArrayList<>()).add(runEvent);
      }
    }
    // The runs that other checks cover have no submission here.
    eventsByRun
        .values()
        .removeIf(events -> events.stream().allMatch(Event.ProcessLifetime.class::isInstance));
    Suspensions suspensions = new Suspensions(suspendedMachines, report);
    eventsByRun.forEach(
        (id, events) ->
            checkRun(
                new RunRecords(
                    events,
                    suspensions.removeWakeUps(
                        history.executionsByRun().getOrDefault(id, List.of()), events),
                    clockToleranceMs),
                cluster,
                stopToleranceMs,
                report));
    DrainCheck.checkStates(cluster.drains(), report);
    List<String> requiredCounts = new ArrayList<>();
    if (history.events().stream().anyMatch(Event.OfReuse.class::isInstance)) {
      requiredCounts.addAll(ReuseCheck.REQUIRED_COUNTS);
    }
    if (requiredCounts.isEmpty() || !eventsByRun.isEmpty()) {
      requiredCounts.addAll(List.of(FreezeCheck.FROZEN_COUNT, CutCheck.COMPARED_COUNT));
    }
    for (String countName : requiredCounts) {
      if (report.getCount(countName) == 0) {
        report.addViolation(Promise.PROGRESS, "all runs", "there are no %s", countName);
      }
    }
    return report;
  }

  private static void checkRun(
      RunRecords run, ClusterEvents cluster, long stopToleranceMs, Report report) {
    RerunCauses causes =
        new RerunCauses(run, cluster, new DisturbedAttempts(run, cluster, stopToleranceMs));
    List.of(
            new FreezeCheck(run, report),
            new CutCheck(run, report),
            new EpochCheck(run, report),
            new GrowthCheck(run, report),
            new DeliveryCheck(run, report),
            new DurabilityCheck(run, cluster, causes, report),
            new SupersessionCheck(run, report),
            new LateAttemptCheck(run, cluster, report),
            new ProvenanceCheck(run, report),
            new DrainCheck(run, cluster, report),
            new DeletionCheck(run, cluster.runListings(), report),
            new ProgressCheck(run, causes, report))
        .forEach(RunCheck::checkRun);
    report.addCount("runs", 1);
    report.addCount("tasks", run.getSubmission().tasks().size());
    report.addCount("attempts executed", run.listExecutions().size());
    String kind = Json.formatEnum(run.getSubmission().kind());
    report.addCount(kind + " runs", 1);
    report.addCount(
        kind + " steps", countAcceptedCommands(run, command -> command.kind() == CommandKind.STEP));
    report.addCount(
        kind + " sources replaced",
        countAcceptedCommands(run, command -> TaskSpec.isSource(command.task())));
    for (GdbSession session : run.listEvents(GdbSession.class)) {
      report.addCount(
          "gdb sessions " + (session.wasInterrupted() ? "interrupted" : "completed"), 1);
      report.addCount("gdb stops", session.stopCount());
    }
  }

  private static long countAcceptedCommands(RunRecords run, Predicate<EpochCommand> filter) {
    return run.listEvents(CommandReply.class).stream()
        .filter(CommandReply::isAccepted)
        .map(CommandReply::command)
        .filter(filter)
        .distinct()
        .count();
  }
}
