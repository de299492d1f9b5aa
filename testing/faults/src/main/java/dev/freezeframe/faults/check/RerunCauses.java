package dev.freezeframe.faults.check;

import static java.util.stream.Collectors.toSet;

import dev.freezeframe.faults.history.Activity;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.DisturbanceReport;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.FullDiskExposure;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Execution;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.TaskSpec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Bounds how often a task may run: once, plus once for each restart and each lost, moved or
 * disturbed attempt of itself or of a task with a path to it, and once for each duplicate of its
 * own. {@link LateAttemptCheck} requires a cause for each move and duplicate. A task on a cycle
 * runs once more if its own replay differs.
 */
final class RerunCauses {
  private final RunRecords run;
  private final List<Outage> outages;
  private final Map<String, Set<String>> predecessorsByTask = new HashMap<>();
  private final Map<String, Long> causeCountsByTask = new HashMap<>();
  private final Set<EpochCommand> restarts;
  private final Set<Attempt> supersededByRestart;
  private final Set<Attempt> exposedToFullDisk;
  private final Map<Attempt, Long> savedMsByAttempt;
  private final DisturbedAttempts disturbances;
  private final LostCopies lostCopies;

  RerunCauses(RunRecords run, ClusterEvents cluster, DisturbedAttempts disturbances) {
    lostCopies = new LostCopies(run, cluster);
    this.disturbances = disturbances;
    this.run = run;
    Interval lifetime =
        new Interval(
            run.getSubmission().time().startMs(),
            run.listEvents(Completion.class).stream()
                .mapToLong(end -> end.time().endMs())
                .findFirst()
                .orElse(RunRecords.END_OF_TIME_MS));
    outages =
        cluster.outages().stream().filter(outage -> outage.time().overlaps(lifetime)).toList();
    restarts = run.listAcceptedRestarts().stream().map(CommandReply::command).collect(toSet());
    supersededByRestart =
        run.listAcceptedRestarts().stream()
            .flatMap(reply -> reply.superseded().stream())
            .collect(toSet());
    exposedToFullDisk =
        run.listEvents(FullDiskExposure.class).stream()
            .flatMap(exposure -> exposure.attempts().stream())
            .collect(toSet());
    savedMsByAttempt = run.computeSavedTimes();
    for (TaskSpec task : run.getSubmission().tasks()) {
      getPredecessors(task.name()).addAll(task.producers());
      task.receivers().forEach(receiver -> getPredecessors(receiver).add(task.name()));
    }
  }

  boolean isSupersededByRestart(Attempt attempt) {
    return supersededByRestart.contains(attempt);
  }

  boolean mayHaveLostAllCopies(Attempt saved) {
    return savedMsByAttempt.containsKey(saved)
        && !isSupersededByRestart(saved)
        && lostCopies.mayHaveLostAllCopies(saved);
  }

  boolean maySupersede(CommandReply restart, Attempt attempt) {
    return isDownstream(restart, attempt.task()) || isPresumedReader(restart, attempt);
  }

  private boolean isDownstream(CommandReply restart, String task) {
    return findUpstreamTasks(task).contains(restart.command().task());
  }

  /** An edge counts as a reader of every source unless its saved depfile can be read. */
  private boolean isPresumedReader(CommandReply restart, Attempt attempt) {
    if (!run.getSubmission().ninja() || !TaskSpec.isSource(restart.command().task())) {
      return false;
    }
    Interval time = new Interval(run.findFirstRequestMs(restart.command()), restart.time().endMs());
    return !run.getTask(attempt.task()).hasDepfile()
        || savedMsByAttempt.getOrDefault(attempt, RunRecords.END_OF_TIME_MS) > time.startMs()
        || outages.stream().anyMatch(outage -> outage.time().overlaps(time));
  }

  /** Returns {@code task} and the tasks that have a path of artifacts and channels to it. */
  private Set<String> findUpstreamTasks(String task) {
    return Graphs.findReachable(List.of(task), this::getPredecessors);
  }

  /**
   * Returns whether an attempt of an upstream task may have been lost after {@code saved} had
   * ended.
   */
  boolean hasLaterLossUpstream(Attempt saved) {
    long endMs =
        run.findExecution(saved).map(execution -> execution.getLifetime().endMs()).orElse(0L);
    return findUpstreamTasks(saved.task()).stream()
        .filter(task -> !task.equals(saved.task()))
        .flatMap(task -> listPossiblyLostAttempts(task).stream())
        .flatMap(lost -> Stream.concat(Stream.of(lost), listReplacedReceivers(lost, saved)))
        .anyMatch(lost -> run.findReplacementMs(lost) + 2 * run.getClockToleranceMs() > endMs);
  }

  /**
   * Returns the receivers of {@code lost} that precede or equal {@code saved}, got nothing from its
   * replay, and were replaced without a restart. That happens only once the replay of {@code lost}
   * has differed.
   */
  private Stream<Attempt> listReplacedReceivers(Attempt lost, Attempt saved) {
    Set<String> upstreamTasks = findUpstreamTasks(saved.task());
    return run.listExecutions().stream()
        .filter(
            execution ->
                execution.listActivities(Activity.Kind.RECEIVED, lost.task()).stream()
                    .map(range -> range.peer().attempt())
                    .max(Comparator.comparingInt(Attempt::number))
                    .equals(Optional.of(lost)))
        .map(Execution::getAttempt)
        .filter(attempt -> upstreamTasks.contains(attempt.task()))
        .filter(attempt -> attempt.number() <= run.countReruns(attempt.task()))
        .filter(attempt -> !isSupersededByRestart(attempt));
  }

  private long countReplaysOnCycle(String task) {
    return Graphs.findReachable(getPredecessors(task), this::getPredecessors).contains(task)
        ? listPossiblyLostAttempts(task).size()
        : 0;
  }

  long countUnexplainedReruns(String task) {
    long rerunCount =
        listEarlierAttempts(task).filter(attempt -> !run.hasLostRace(attempt)).count();
    return rerunCount == 0
        ? 0
        : Math.max(
            0,
            rerunCount
                - countReplaysOnCycle(task)
                - findUpstreamTasks(task).stream()
                    .mapToLong(
                        upstream ->
                            causeCountsByTask.computeIfAbsent(upstream, this::countOwnCauses))
                    .sum());
  }

  private long countOwnCauses(String task) {
    return restarts.stream().filter(restart -> restart.task().equals(task)).count()
        + countPresumedReads(task)
        + listPossiblyLostAttempts(task).size();
  }

  List<DisturbanceReport> listFalseDisturbances(String task) {
    return disturbances.listFalseReports(task, listUnsavedAttempts(task));
  }

  /** The result of a disturbed attempt is lost too, and so is one without a copy. */
  private List<Attempt> listPossiblyLostAttempts(String task) {
    List<Attempt> unsaved = listUnsavedAttempts(task);
    List<Attempt> disturbed =
        disturbances.selectDisturbed(
            task, unsaved.stream().filter(attempt -> !mayHaveBeenLost(attempt)).toList());
    return Stream.concat(
            unsaved.stream()
                .filter(attempt -> disturbed.contains(attempt) || mayHaveBeenLost(attempt)),
            listEarlierAttempts(task).filter(this::mayHaveLostAllCopies))
        .toList();
  }

  private List<Attempt> listUnsavedAttempts(String task) {
    return listEarlierAttempts(task)
        .filter(attempt -> !run.hasLostRace(attempt))
        .filter(
            attempt -> !savedMsByAttempt.containsKey(attempt) && !isSupersededByRestart(attempt))
        .toList();
  }

  private Stream<Attempt> listEarlierAttempts(String task) {
    return IntStream.rangeClosed(1, run.countReruns(task))
        .mapToObj(number -> new Attempt(task, number));
  }

  private long countPresumedReads(String task) {
    return run.listAcceptedRestarts().stream()
        .filter(restart -> !isDownstream(restart, task))
        .filter(
            restart ->
                restart.superseded().stream()
                    .anyMatch(
                        attempt ->
                            attempt.task().equals(task) && isPresumedReader(restart, attempt)))
        .map(CommandReply::command)
        .distinct()
        .count();
  }

  private boolean mayHaveBeenLost(Attempt attempt) {
    // An attempt that was lost before it started leaves no record of its machine.
    return run.findExecution(attempt).map(this::isAffectedByOutage).orElse(!outages.isEmpty())
        || run.wasMoved(attempt)
        || exposedToFullDisk.contains(attempt);
  }

  private boolean isAffectedByOutage(Execution execution) {
    Interval assigned =
        new Interval(
            execution.getLifetime().startMs() - run.getClockToleranceMs(),
            run.findReplacementMs(execution.getAttempt()) + run.getClockToleranceMs());
    return outages.stream()
        .anyMatch(
            outage ->
                outage.machine().equals(execution.machine()) && outage.time().overlaps(assigned));
  }

  private Set<String> getPredecessors(String task) {
    return predecessorsByTask.computeIfAbsent(task, _ -> new HashSet<>());
  }
}
