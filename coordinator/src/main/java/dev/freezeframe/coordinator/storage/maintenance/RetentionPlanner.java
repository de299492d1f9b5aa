package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.control.SubmissionRefusals;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.config.RetentionConfig;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which finished runs to delete and which fenced workers to remove. Free of I/O. */
final class RetentionPlanner {
  private static final int CONFIRMATION_DIVISOR = 24;

  /** 10 minutes by default, in which a client can download the results of a run of any size. */
  private static final int DOWNLOAD_TIME_DIVISOR = 576;

  /** A restart makes a run finish again, in a later epoch. */
  private record FinishedRun(String id, Epoch epoch) {
    FinishedRun(RunHeader run) {
      this(run.getId(), new Epoch(run.getEpoch()));
    }
  }

  /** The runs to delete, and the submissions to refuse in spite of that. */
  record Plan(List<RunHeader> expiredRuns, SubmissionRefusals refusals) {}

  private final RetentionConfig config;

  /**
   * A run must look too old for a while, so that a brief jump of the wall clock deletes nothing.
   */
  private final GraceTimers<String> tooOldTimers;

  /** Each starts when this leader first sees the run finished, whatever the wall clock says. */
  private final GraceTimers<FinishedRun> downloadTimers;

  private final GraceTimers<Incarnation> fencedTimers;

  RetentionPlanner(RetentionConfig config) {
    this.config = config;
    this.tooOldTimers = new GraceTimers<>(config.maxAge().dividedBy(CONFIRMATION_DIVISOR));
    this.downloadTimers = new GraceTimers<>(config.maxAge().dividedBy(DOWNLOAD_TIME_DIVISOR));
    this.fencedTimers = new GraceTimers<>(config.maxFencedWorkerAge());
  }

  /**
   * Takes the runs in order of submission. {@code heldRuns} have a retained sandbox, and expire
   * only by age.
   */
  Plan planRetention(
      List<RunHeader> runs,
      Set<String> heldRuns,
      List<RetentionBudget> budgets,
      long wallTimeMs,
      long nowNanos) {
    List<RunHeader> finishedRuns = runs.stream().filter(RunStates::isFinished).toList();
    Set<FinishedRun> pastDownloadTime =
        new HashSet<>(
            downloadTimers.selectExpired(
                finishedRuns.stream().map(FinishedRun::new).collect(Collectors.toSet()), nowNanos));
    Set<String> expired = selectTooOld(finishedRuns, wallTimeMs, nowNanos);
    Map<String, List<RunHeader>> candidatesByUser = new HashMap<>();
    groupByUser(finishedRuns)
        .forEach(
            (user, userRuns) -> {
              listUnheldRuns(userRuns, config.maxRunCount(), heldRuns)
                  .forEach(run -> expired.add(run.getId()));
              candidatesByUser.put(
                  user,
                  listUnheldRuns(userRuns, 1, heldRuns)
                      .filter(run -> pastDownloadTime.contains(new FinishedRun(run)))
                      .toList());
            });
    budgets.forEach(budget -> budget.selectExcessRuns(finishedRuns, candidatesByUser, expired));
    Map<String, List<RunHeader>> retainedByUser =
        groupByUser(finishedRuns.stream().filter(run -> !expired.contains(run.getId())).toList());
    return new Plan(
        finishedRuns.stream().filter(run -> expired.contains(run.getId())).toList(),
        budgets.stream()
            .map(budget -> budget.planRefusals(retainedByUser))
            .reduce(SubmissionRefusals.NONE, SubmissionRefusals::combineRefusals));
  }

  private Set<String> selectTooOld(List<RunHeader> finishedRuns, long wallTimeMs, long nowNanos) {
    Set<String> tooOld =
        finishedRuns.stream()
            .filter(run -> wallTimeMs - run.getTransitionTimeMs() > config.maxAge().toMillis())
            .map(RunHeader::getId)
            .collect(Collectors.toSet());
    return new HashSet<>(tooOldTimers.selectExpired(tooOld, nowNanos));
  }

  /** Orders the runs of each user by when they finished. */
  private Map<String, List<RunHeader>> groupByUser(List<RunHeader> finishedRuns) {
    // After a backward step of the wall clock, the newest run would otherwise look like the oldest.
    return finishedRuns.stream()
        .sorted(
            Comparator.comparingLong(
                    (RunHeader run) -> downloadTimers.getStartNanos(new FinishedRun(run)))
                .thenComparingLong(RunHeader::getTransitionTimeMs))
        .collect(Collectors.groupingBy(RunHeader::getSubmittedBy));
  }

  /** Omits the last {@code keptCount} of {@code runs}. */
  private static Stream<RunHeader> listUnheldRuns(
      List<RunHeader> runs, int keptCount, Set<String> heldRuns) {
    return runs.stream()
        .limit(Math.max(0, runs.size() - keptCount))
        .filter(run -> !heldRuns.contains(run.getId()));
  }

  /** A worker that cannot be removed yet is selected again after another retention period. */
  List<Incarnation> selectExpiredWorkers(Collection<WorkerState> workers, long nowNanos) {
    List<Incarnation> expired =
        fencedTimers.selectExpired(
            workers.stream()
                .filter(WorkerState::getFenced)
                .map(worker -> worker.getRegistration().getIncarnation())
                .collect(Collectors.toCollection(LinkedHashSet::new)),
            nowNanos);
    expired.forEach(fencedTimers::restartTimer);
    return expired;
  }
}
