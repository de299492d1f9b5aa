package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.DisturbanceReport;
import dev.freezeframe.faults.history.Event.GdbSession;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.ProcessLifetime;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Compares the reruns that statuses attribute to stops with the tasks' own records. Virtual time
 * hides every confirmed stop from the task program, so only long delays during which its clocks ran
 * on justify one. Only a pause of the run, or an outage of the coordinators or the attempt's own
 * machine, justifies a stop. An outage of a sender's machine can also hold a call. A gdb session
 * justifies a rerun only if it was interrupted, or began in the shell, which then calls exec.
 */
final class DisturbedAttempts {
  private static final long TOLERANCE_MS = 2000;

  /** A worker counts a stop from its request, which a signal follows. */
  private static final long SIGNAL_DELAY_MS = 100;

  private static final long LONG_DELAY_MS = 1000;

  /** Any two long delays exceed {@code TOLERANCE_MS}, so no reason adds up more of them. */
  private static final int MAX_LONG_DELAY_COUNT = 2;

  private static final Pattern REASON =
      Pattern.compile("(stopped|delayed)(?: (\\d+) times)? for (\\d+)\\.(\\d{3}) s[a-z ]*, and .+");

  private static final String UNCONFIRMED_STOP = "because one of its threads did not stop";
  private static final String INTERRUPTED_CALL = "which a stop interrupts";
  private static final String TRACED_EXEC = "cannot be stopped: it has a tracer";

  private final RunRecords run;
  private final Map<String, List<DisturbanceReport>> reportsByTask;

  private final ClusterEvents cluster;
  private final long stopToleranceMs;
  private final List<Interval> pauses;
  private final Map<Attempt, Interval> lifetimesByAttempt;

  /** {@code stopToleranceMs} bounds the part of a stop that no pause or outage covers. */
  DisturbedAttempts(RunRecords run, ClusterEvents cluster, long stopToleranceMs) {
    this.run = run;
    this.cluster = cluster;
    this.stopToleranceMs = stopToleranceMs;
    reportsByTask =
        run.listEvents(DisturbanceReport.class).stream()
            .collect(groupingBy(DisturbanceReport::task));
    pauses = reportsByTask.isEmpty() ? List.of() : run.computePausedIntervals();
    lifetimesByAttempt =
        run.listEvents(ProcessLifetime.class).stream()
            .collect(
                toMap(
                    ProcessLifetime::attempt,
                    ProcessLifetime::time,
                    (first, second) ->
                        new Interval(
                            Math.min(first.startMs(), second.startMs()),
                            Math.max(first.endMs(), second.endMs()))));
  }

  /**
   * Returns those {@code unsavedAttempts} of {@code task} that were stopped for long enough, but no
   * more than the cluster has reported.
   */
  List<Attempt> selectDisturbed(String task, List<Attempt> unsavedAttempts) {
    int reportedCount =
        listReports(task).stream().mapToInt(DisturbanceReport::count).max().orElse(0);
    return unsavedAttempts.reversed().stream()
        .filter(attempt -> reportedCount > 0 && mayBeDisturbed(attempt))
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
    if (report.reason().startsWith("gdb ") || report.reason().endsWith(INTERRUPTED_CALL)) {
      return attempts.stream().anyMatch(this::hadInterruptedGdb);
    }
    if (report.reason().endsWith(TRACED_EXEC)) {
      return attempts.stream().anyMatch(this::hadGdbBeforeExec);
    }
    Matcher reason = REASON.matcher(report.reason());
    if (!reason.matches()) {
      return false;
    }
    long lengthMs = Long.parseLong(reason.group(3) + reason.group(4));
    int stopCount = reason.group(2) == null ? 1 : Integer.parseInt(reason.group(2));
    boolean isDelay = reason.group(1).equals("delayed");
    return lengthMs >= TOLERANCE_MS
        && (isDelay || report.reason().endsWith(UNCONFIRMED_STOP))
        && attempts.stream()
            .anyMatch(
                attempt ->
                    isDelay
                        ? wasDelayedFor(attempt, lengthMs)
                        : stopCount == 1
                            ? wasStoppedFor(attempt, lengthMs)
                            : wasStoppedInTotalFor(attempt, lengthMs, listStopCauses(attempt)));
  }

  private boolean hadInterruptedGdb(Attempt attempt) {
    return streamGdbSessions(attempt).anyMatch(GdbSession::wasInterrupted);
  }

  private boolean hadGdbBeforeExec(Attempt attempt) {
    long firstHeartbeatMs =
        run.findExecution(attempt)
            .map(execution -> execution.getLifetime().startMs() + run.getClockToleranceMs())
            .orElse(RunRecords.END_OF_TIME_MS);
    return streamGdbSessions(attempt)
        .anyMatch(session -> session.time().startMs() < firstHeartbeatMs);
  }

  private Stream<GdbSession> streamGdbSessions(Attempt attempt) {
    return run.listEvents(GdbSession.class).stream()
        .filter(session -> session.attempt().equals(attempt));
  }

  private boolean mayBeDisturbed(Attempt attempt) {
    return hadInterruptedGdb(attempt)
        || hadGdbBeforeExec(attempt)
        || wasStoppedFor(attempt, TOLERANCE_MS)
        || wasStoppedInTotalFor(attempt, TOLERANCE_MS, listStopCauses(attempt))
        || (mayHaveDelayReason(attempt.task()) && wasDelayedFor(attempt, TOLERANCE_MS));
  }

  /** A status has only the latest reason, so the reason for a count without a report is unknown. */
  private boolean mayHaveDelayReason(String task) {
    List<DisturbanceReport> reports = listReports(task);
    long reasonCount = reports.stream().mapToInt(DisturbanceReport::count).distinct().count();
    return reports.stream()
        .anyMatch(report -> report.reason().startsWith("delayed") || report.count() > reasonCount);
  }

  private boolean wasDelayedFor(Attempt attempt, long lengthMs) {
    List<Interval> senderOutages = listOutages(createSenderMachineFilter(attempt.task()));
    List<Interval> causes =
        Stream.concat(listStopCauses(attempt).stream(), senderOutages.stream()).toList();
    return wasStoppedInTotalFor(attempt, lengthMs, causes) || wasStalledFor(attempt, lengthMs);
  }

  /**
   * A stalled worker counts its stall even for a task that did not wait for it, so outages of the
   * attempt's machine need no silence, unless they are partitions. One stop or held call can supply
   * the rest of {@code lengthMs}.
   */
  private boolean wasStalledFor(Attempt attempt, long lengthMs) {
    Optional<Execution> execution = run.findExecution(attempt);
    if (execution.isEmpty()) {
      return false;
    }
    String machine = execution.get().machine();
    List<Interval> stalls = cluster.listStalls(machine);
    long stallMs =
        clampToLifetime(
                attempt,
                new Interval(execution.get().processStartMs(), run.findReplacementMs(attempt)))
            .measureCoverageMs(stalls);
    Predicate<String> isSenderMachine = createSenderMachineFilter(attempt.task());
    List<Interval> otherCauses = new ArrayList<>(listCauses(isSenderMachine.or(machine::equals)));
    stalls.forEach(otherCauses::remove);
    long otherDelayMs = listLongStops(attempt, lengthMs, otherCauses).max().orElse(0);
    return stallMs >= Math.max(1, lengthMs - otherDelayMs - stopToleranceMs);
  }

  /** A sender's attempt without a record can have been on any machine. */
  private Predicate<String> createSenderMachineFilter(String task) {
    List<Optional<String>> senderMachines =
        run.getSubmission().tasks().stream()
            .filter(sender -> sender.receivers().contains(task))
            .flatMap(sender -> listAttempts(sender.name()))
            .map(sender -> run.findExecution(sender).map(Execution::machine))
            .toList();
    return machine ->
        senderMachines.contains(Optional.of(machine)) || senderMachines.contains(Optional.empty());
  }

  private Stream<Attempt> listAttempts(String task) {
    return IntStream.rangeClosed(1, run.countReruns(task) + 1)
        .mapToObj(number -> new Attempt(task, number));
  }

  private boolean wasStoppedInTotalFor(Attempt attempt, long lengthMs, List<Interval> causes) {
    return listLongStops(attempt, lengthMs, causes)
            .boxed()
            .sorted(Comparator.reverseOrder())
            .limit(MAX_LONG_DELAY_COUNT)
            .mapToLong(Long::longValue)
            .sum()
        >= lengthMs;
  }

  /** Returns the length of each long silence, as far as {@code causes} justify it. */
  private LongStream listLongStops(Attempt attempt, long lengthMs, List<Interval> causes) {
    return listSilences(attempt, lengthMs, causes).stream()
        .filter(silence -> silence.measureCoverageMs(causes) > 0)
        .mapToLong(
            silence ->
                Math.min(
                    silence.measureLengthMs() + SIGNAL_DELAY_MS,
                    silence.measureCoverageMs(causes) + stopToleranceMs))
        .filter(stopMs -> stopMs >= LONG_DELAY_MS);
  }

  private boolean wasStoppedFor(Attempt attempt, long lengthMs) {
    List<Interval> causes = listStopCauses(attempt);
    return listSilences(attempt, lengthMs, causes).stream()
        .filter(silence -> silence.measureLengthMs() >= lengthMs - SIGNAL_DELAY_MS)
        .anyMatch(
            silence ->
                silence.measureCoverageMs(causes) >= Math.max(1, lengthMs - stopToleranceMs));
  }

  /**
   * Returns when the run was paused, or the machine may have lacked its lease or a resume. An
   * attempt without a record can have been on any machine.
   */
  private List<Interval> listStopCauses(Attempt attempt) {
    Optional<String> machine = run.findExecution(attempt).map(Execution::machine);
    return listCauses(name -> machine.map(name::equals).orElse(true));
  }

  /** Returns the pauses, and the outages of the coordinators and the matching machines. */
  private List<Interval> listCauses(Predicate<String> machineFilter) {
    return Stream.of(
            pauses.stream(),
            cluster.coordinatorOutages().stream().map(CoordinatorOutage::time),
            listOutages(machineFilter).stream())
        .flatMap(intervals -> intervals)
        .toList();
  }

  private List<Interval> listOutages(Predicate<String> machineFilter) {
    return cluster.outages().stream()
        .filter(outage -> machineFilter.test(outage.machine()))
        .map(Outage::time)
        .toList();
  }

  /** Returns the gaps in the attempt's heartbeats, as far as its command existed in them. */
  private List<Interval> listSilences(Attempt attempt, long lengthMs, List<Interval> causes) {
    return listHeartbeatGaps(attempt, lengthMs, causes).stream()
        .map(gap -> clampToLifetime(attempt, gap))
        .toList();
  }

  /** Only the local harness records lifetimes, and it can miss a process that is short-lived. */
  private Interval clampToLifetime(Attempt attempt, Interval time) {
    Interval lifetime = lifetimesByAttempt.getOrDefault(attempt, time);
    long startMs = Math.max(time.startMs(), lifetime.startMs());
    return new Interval(startMs, Math.max(startMs, Math.min(time.endMs(), lifetime.endMs())));
  }

  /**
   * Returns the gaps in the attempt's heartbeats, from the start of its process. If the program has
   * recorded its end, a stop of {@code lengthMs} after that must adjoin it. Otherwise it was
   * killed.
   */
  private List<Interval> listHeartbeatGaps(Attempt attempt, long lengthMs, List<Interval> causes) {
    List<Interval> heartbeats = listHeartbeats(attempt);
    List<Interval> silences = new ArrayList<>();
    if (heartbeats.isEmpty()) {
      return List.of(getUnrecordedLifetime(attempt));
    }
    for (int index = 1; index < heartbeats.size(); index++) {
      long gapStartMs = heartbeats.get(index - 1).endMs();
      long gapEndMs = heartbeats.get(index).startMs();
      silences.add(new Interval(gapStartMs, gapEndMs));
    }
    long processStartMs = run.findExecution(attempt).orElseThrow().processStartMs();
    long firstMs = heartbeats.getFirst().startMs();
    Interval lifetime = lifetimesByAttempt.get(attempt);
    if (processStartMs == firstMs && lifetime != null) {
      // The program was killed before it recorded its start, but the monitor has seen the process.
      processStartMs = lifetime.startMs();
    }
    silences.add(new Interval(Math.min(processStartMs, firstMs), firstMs));
    long lastMs = heartbeats.getLast().endMs();
    if (run.findExecution(attempt).orElseThrow().listActivities(Activity.Kind.END).isEmpty()) {
      silences.add(new Interval(lastMs, Math.max(lastMs, run.findReplacementMs(attempt))));
    } else if (causes.stream().anyMatch(new Interval(lastMs, lastMs + stopToleranceMs)::overlaps)) {
      silences.add(
          new Interval(
              lastMs,
              Math.min(run.findReplacementMs(attempt), lastMs + lengthMs + stopToleranceMs)));
    }
    return silences;
  }

  /** An attempt that is stopped before its first heartbeat is killed without a record. */
  private Interval getUnrecordedLifetime(Attempt attempt) {
    long endMs = run.findReplacementMs(attempt);
    long startMs =
        IntStream.range(1, attempt.number())
            .mapToObj(number -> run.findExecution(new Attempt(attempt.task(), number)))
            .flatMap(Optional::stream)
            .mapToLong(Execution::processStartMs)
            .max()
            .orElse(run.getSubmission().time().startMs());
    for (String producer : run.getTask(attempt.task()).producers()) {
      startMs = Math.max(startMs, findFirstProcessStartMs(producer).orElse(startMs));
    }
    return new Interval(Math.min(startMs, endMs), endMs);
  }

  /** Returns the earliest time at which a recorded process of {@code task} can have started. */
  private OptionalLong findFirstProcessStartMs(String task) {
    return listAttempts(task)
        .flatMap(attempt -> run.findExecution(attempt).stream())
        .mapToLong(execution -> execution.processStartMs() - run.getClockToleranceMs())
        .min();
  }

  private List<Interval> listHeartbeats(Attempt attempt) {
    return run.findExecution(attempt).stream()
        .flatMap(execution -> execution.listActivities(Activity.Kind.HEARTBEAT).stream())
        .map(Activity::time)
        .sorted(Comparator.comparingLong(Interval::startMs))
        .toList();
  }
}
