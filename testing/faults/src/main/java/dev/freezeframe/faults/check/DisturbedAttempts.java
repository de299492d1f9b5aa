package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.DisturbanceReport;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Compares the reruns that statuses attribute to stops with the tasks' own records. The task
 * program only reads clocks, so nothing but one stop that exceeds the documented tolerance
 * justifies one. Only a pause of the run, or an outage of the coordinators or the attempt's own
 * machine, justifies such a stop.
 */
final class DisturbedAttempts {
  private static final long TOLERANCE_MS = 2000;

  /** A worker counts a stop from its request, which a signal follows. */
  private static final long SIGNAL_DELAY_MS = 100;

  private static final Pattern REASON = Pattern.compile("stopped for (\\d+)\\.(\\d{3}) s, and .+");

  private final RunRecords run;
  private final Map<String, List<DisturbanceReport>> reportsByTask;

  private final ClusterEvents cluster;
  private final long stopToleranceMs;
  private final List<Interval> pauses;

  /** {@code stopToleranceMs} bounds the part of a stop that no pause or outage covers. */
  DisturbedAttempts(RunRecords run, ClusterEvents cluster, long stopToleranceMs) {
    this.run = run;
    this.cluster = cluster;
    this.stopToleranceMs = stopToleranceMs;
    reportsByTask =
        run.listEvents(DisturbanceReport.class).stream()
            .collect(groupingBy(DisturbanceReport::task));
    pauses = reportsByTask.isEmpty() ? List.of() : run.computePausedIntervals();
  }

  /**
   * Returns those {@code unsavedAttempts} of {@code task} that were stopped for long enough, but no
   * more than the cluster has reported.
   */
  List<Attempt> selectDisturbed(String task, List<Attempt> unsavedAttempts) {
    int reportedCount =
        listReports(task).stream().mapToInt(DisturbanceReport::count).max().orElse(0);
    return unsavedAttempts.reversed().stream()
        .filter(attempt -> reportedCount > 0 && wasStoppedFor(attempt, TOLERANCE_MS))
        .limit(reportedCount)
        .toList();
  }

  /** Returns the reports on {@code task} that its {@code unsavedAttempts} do not bear out. */
  List<DisturbanceReport> listFalseReports(String task, List<Attempt> unsavedAttempts) {
    List<Attempt> disturbed = selectDisturbed(task, unsavedAttempts);
    return listReports(task).stream()
        .filter(
            report -> report.count() > disturbed.size() || !namesRealStop(report, unsavedAttempts))
        .toList();
  }

  private List<DisturbanceReport> listReports(String task) {
    return reportsByTask.getOrDefault(task, List.of());
  }

  private boolean namesRealStop(DisturbanceReport report, List<Attempt> attempts) {
    Matcher reason = REASON.matcher(report.reason());
    long lengthMs = reason.matches() ? Long.parseLong(reason.group(1) + reason.group(2)) : 0;
    return lengthMs >= TOLERANCE_MS
        && attempts.stream().anyMatch(attempt -> wasStoppedFor(attempt, lengthMs));
  }

  private boolean wasStoppedFor(Attempt attempt, long lengthMs) {
    List<Interval> causes = run.findExecution(attempt).map(this::listStopCauses).orElse(List.of());
    return listSilences(attempt, lengthMs, causes).stream()
        .filter(silence -> silence.measureLengthMs() >= lengthMs - SIGNAL_DELAY_MS)
        .anyMatch(
            silence ->
                silence.measureCoverageMs(causes) >= Math.max(1, lengthMs - stopToleranceMs));
  }

  /** Returns when the run was paused, or the machine may have lacked its lease or a resume. */
  private List<Interval> listStopCauses(Execution execution) {
    return Stream.of(
            pauses.stream(),
            cluster.coordinatorOutages().stream().map(CoordinatorOutage::time),
            cluster.outages().stream()
                .filter(outage -> outage.machine().equals(execution.machine()))
                .map(Outage::time))
        .flatMap(intervals -> intervals)
        .toList();
  }

  /**
   * Returns the gaps in the attempt's heartbeats, from the start of its process. The program's last
   * action is a heartbeat, so a stop of {@code lengthMs} after it must adjoin it.
   */
  private List<Interval> listSilences(Attempt attempt, long lengthMs, List<Interval> causes) {
    List<Interval> heartbeats = listHeartbeats(attempt);
    List<Interval> silences = new ArrayList<>();
    if (heartbeats.isEmpty()) {
      return silences;
    }
    for (int index = 1; index < heartbeats.size(); index++) {
      long gapStartMs = heartbeats.get(index - 1).endMs();
      long gapEndMs = heartbeats.get(index).startMs();
      silences.add(new Interval(gapStartMs, gapEndMs));
    }
    long processStartMs = run.findExecution(attempt).orElseThrow().processStartMs();
    long firstMs = heartbeats.getFirst().startMs();
    silences.add(new Interval(Math.min(processStartMs, firstMs), firstMs));
    long lastMs = heartbeats.getLast().endMs();
    if (causes.stream().anyMatch(new Interval(lastMs, lastMs + stopToleranceMs)::overlaps)) {
      silences.add(
          new Interval(
              lastMs,
              Math.min(run.findReplacementMs(attempt), lastMs + lengthMs + stopToleranceMs)));
    }
    return silences;
  }

  private List<Interval> listHeartbeats(Attempt attempt) {
    return run.findExecution(attempt).stream()
        .flatMap(execution -> execution.listActivities(Activity.Kind.HEARTBEAT).stream())
        .map(Activity::time)
        .sorted(Comparator.comparingLong(Interval::startMs))
        .toList();
  }
}
