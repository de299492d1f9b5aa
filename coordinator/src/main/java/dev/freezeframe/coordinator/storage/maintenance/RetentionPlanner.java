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
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which finished runs to delete and which fenced workers to remove. Free of I/O.
 *
 * <p>The limits on count and size select a user's runs only when that user submits or finishes
 * another run. A drain, an outage, a new leader or another user therefore deletes nothing.
 */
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

  private record Share(String resourceName, String user) {}

  /**
   * The runs that exceeded a share when its user was last active.
   *
   * @param isFinal whether the measurement included the user's newest run
   */
  private record Selection(long activityNanos, Set<String> excessRuns, boolean isFinal) {}

  private final RetentionConfig config;
  private final UserActivity activity = new UserActivity();
  private final Map<Share, Selection> selections = new HashMap<>();
  private final Set<FinishedRun> runsBeyondCount = new HashSet<>();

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
    Set<FinishedRun> finishedKeys =
        finishedRuns.stream().map(FinishedRun::new).collect(Collectors.toSet());
    Set<FinishedRun> pastDownloadTime =
        new HashSet<>(downloadTimers.selectExpired(finishedKeys, nowNanos));
    Set<String> expired = selectTooOld(finishedRuns, wallTimeMs, nowNanos);
    Map<String, List<RunHeader>> runsByUser = groupRetainedRuns(finishedRuns, expired);
    for (String user : activity.detectActiveUsers(runs)) {
      selectBeyondCount(runsByUser.getOrDefault(user, List.of()), config.maxRunCount(), heldRuns)
          .forEach(run -> runsBeyondCount.add(new FinishedRun(run)));
      for (RetentionBudget budget : budgets) {
        selections.put(
            new Share(budget.resourceName(), user), new Selection(nowNanos, Set.of(), false));
      }
    }
    runsBeyondCount.retainAll(finishedKeys);
    runsBeyondCount.forEach(run -> expired.add(run.id()));
    Set<String> deletableRuns = new HashSet<>();
    for (RetentionBudget budget : budgets) {
      Map<String, List<RunHeader>> retainedByUser = groupRetainedRuns(finishedRuns, expired);
      Map<String, Long> bytesByUser =
          budget.sumBytesByUser(retainedByUser.values().stream().flatMap(List::stream).toList());
      retainedByUser.forEach(
          (user, userRuns) -> {
            List<RunHeader> candidates = listCandidates(userRuns, heldRuns);
            Set<String> selectedRuns =
                updateSelection(budget, userRuns.getLast(), candidates, runs, expired);
            for (RunHeader run : budget.selectExcessRuns(user, candidates, bytesByUser)) {
              if (pastDownloadTime.contains(new FinishedRun(run))) {
                (selectedRuns.contains(run.getId()) ? expired : deletableRuns).add(run.getId());
              }
            }
          });
    }
    Map<String, List<RunHeader>> retainedByUser = groupRetainedRuns(finishedRuns, expired);
    for (List<RunHeader> userRuns : retainedByUser.values()) {
      selectBeyondCount(userRuns, config.maxRunCount(), heldRuns)
          .forEach(run -> deletableRuns.add(run.getId()));
    }
    selections.keySet().removeIf(share -> !retainedByUser.containsKey(share.user()));
    return new Plan(
        finishedRuns.stream().filter(run -> expired.contains(run.getId())).toList(),
        budgets.stream()
            .map(budget -> budget.planRefusals(retainedByUser, deletableRuns))
            .reduce(SubmissionRefusals.NONE, SubmissionRefusals::combineRefusals));
  }

  /**
   * Returns the IDs of the {@code candidates} that the last activity of their user has put in
   * excess. Runs that were submitted after the user's last one, or finished since, do not count.
   */
  private Set<String> updateSelection(
      RetentionBudget budget,
      RunHeader newestRun,
      List<RunHeader> candidates,
      List<RunHeader> runs,
      Set<String> expired) {
    String user = newestRun.getSubmittedBy();
    var share = new Share(budget.resourceName(), user);
    Selection selection = selections.get(share);
    if (selection == null) {
      return Set.of();
    }
    if (selection.isFinal() || budget.measurementNanos().isEmpty()) {
      return selection.excessRuns();
    }
    Predicate<RunHeader> hadFinished = run -> getFinishNanos(run) - selection.activityNanos() <= 0;
    List<RunHeader> countedRuns =
        runs.reversed().stream()
            .dropWhile(run -> !run.getSubmittedBy().equals(user))
            .filter(run -> RunStates.isFinished(run) && !expired.contains(run.getId()))
            .filter(hadFinished)
            .toList();
    Set<String> excessRuns =
        budget
            .selectExcessRuns(
                user,
                candidates.stream().filter(hadFinished).toList(),
                budget.sumBytesByUser(countedRuns))
            .stream()
            .map(RunHeader::getId)
            .collect(Collectors.toSet());
    boolean isFinal = budget.measurementNanos().getAsLong() - getFinishNanos(newestRun) >= 0;
    selections.put(share, new Selection(selection.activityNanos(), excessRuns, isFinal));
    return excessRuns;
  }

  private Set<String> selectTooOld(List<RunHeader> finishedRuns, long wallTimeMs, long nowNanos) {
    Set<String> tooOld =
        finishedRuns.stream()
            .filter(
                run ->
                    wallTimeMs - RunStates.getRetentionStartTimeMs(run)
                        > config.maxAge().toMillis())
            .map(RunHeader::getId)
            .collect(Collectors.toSet());
    return new HashSet<>(tooOldTimers.selectExpired(tooOld, nowNanos));
  }

  /** Orders the runs of each user by when they finished. */
  private Map<String, List<RunHeader>> groupRetainedRuns(
      List<RunHeader> finishedRuns, Set<String> expired) {
    // After a backward step of the wall clock, the newest run would otherwise look like the oldest.
    return finishedRuns.stream()
        .filter(run -> !expired.contains(run.getId()))
        .sorted(
            Comparator.comparingLong(this::getFinishNanos)
                .thenComparingLong(RunHeader::getTransitionTimeMs))
        .collect(Collectors.groupingBy(RunHeader::getSubmittedBy));
  }

  private long getFinishNanos(RunHeader run) {
    return downloadTimers.getStartNanos(new FinishedRun(run));
  }

  /** Omits {@code heldRuns}, and the last {@code keptCount} of the other {@code userRuns}. */
  private static List<RunHeader> selectBeyondCount(
      List<RunHeader> userRuns, int keptCount, Set<String> heldRuns) {
    List<RunHeader> unheld =
        userRuns.stream().filter(run -> !heldRuns.contains(run.getId())).toList();
    return unheld.subList(0, Math.max(0, unheld.size() - keptCount));
  }

  /** Omits {@code heldRuns}, and the last of {@code userRuns}. */
  private static List<RunHeader> listCandidates(List<RunHeader> userRuns, Set<String> heldRuns) {
    return selectBeyondCount(userRuns.subList(0, userRuns.size() - 1), 0, heldRuns);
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
