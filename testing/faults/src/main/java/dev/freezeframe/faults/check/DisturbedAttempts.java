package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.DisturbanceReport;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.StatusReply;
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
 * justifies one.
 */
final class DisturbedAttempts {
  private static final long TOLERANCE_MS = 2000;

  /** A worker counts a stop from its request, which a signal follows. */
  private static final long SIGNAL_DELAY_MS = 100;

  private static final Pattern REASON = Pattern.compile("stopped for (\\d+)\\.(\\d{3}) s, and .+");

  private final RunRecords run;
  private final Map<String, List<DisturbanceReport>> reportsByTask;

  /** When the driver saw a reason for tasks to be stopped: a pause, or a lease that may lapse. */
  private final List<Interval> stopCauses;

  DisturbedAttempts(RunRecords run, List<Outage> outages) {
    this.run = run;
    reportsByTask =
        run.listEvents(DisturbanceReport.class).stream()
            .collect(groupingBy(DisturbanceReport::task));
    stopCauses =
        Stream.concat(
                outages.stream().map(Outage::time),
                run.listEvents(StatusReply.class).stream()
                    .filter(
                        status ->
                            status.state() != RunState.RUNNING && !status.state().isFinished())
                    .map(StatusReply::time))
            .toList();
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
    return listSilences(attempt).stream()
        .filter(silence -> silence.measureLengthMs() >= lengthMs - SIGNAL_DELAY_MS)
        .anyMatch(silence -> stopCauses.stream().anyMatch(silence::overlaps));
  }

  /**
   * Returns the gaps in the attempt's heartbeats. A stop can also come before the first or after
   * the last of them, where only the task's other attempts bound it.
   */
  private List<Interval> listSilences(Attempt attempt) {
    List<Interval> heartbeats = listHeartbeats(attempt);
    if (heartbeats.isEmpty()) {
      return List.of();
    }
    List<Interval> earlier = listHeartbeats(new Attempt(attempt.task(), attempt.number() - 1));
    long startMs =
        earlier.isEmpty() ? run.getSubmission().time().startMs() : earlier.getLast().endMs();
    List<Interval> silences = new ArrayList<>();
    for (Interval heartbeat : heartbeats) {
      silences.add(new Interval(startMs, heartbeat.startMs()));
      startMs = heartbeat.endMs();
    }
    silences.add(new Interval(startMs, run.findReplacementMs(attempt)));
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
