package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.coordinator.applier.SupersessionPlan;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CutEvidence;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MissingAttempt;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Proposes {@code frozen} for a paused run once every attempt has acknowledged its epoch or is
 * known to be dead. No timer leads there. A new leader starts without acknowledgements, and workers
 * repeat theirs.
 */
public final class FreezeTracker implements StateListener {
  /** One run from its pause until its resume, through any restarts and steps. */
  private static final class Pause {
    final Acknowledgements acknowledgements;
    final LostTasks lostTasks;
    final Set<WorkerId> changedWorkers = new LinkedHashSet<>();

    /** Absent during a step. */
    Optional<FreezeRound> round = Optional.empty();

    List<MissingTask> missingBeforeStep = List.of();
    boolean isFrozenProposed;
    Optional<FreezeTiming> timing = Optional.empty();

    Pause(Run run, ClusterState cluster) {
      acknowledgements =
          new Acknowledgements(run.getTaskCounts().getOrDefault(TaskState.Phase.ASSIGNED, 0));
      lostTasks = new LostTasks(run, cluster, acknowledgements);
    }

    void checkChangedWorkers() {
      for (WorkerId worker : changedWorkers) {
        lostTasks.checkWorker(worker);
        round.ifPresent(current -> current.checkWorker(worker));
      }
      changedWorkers.clear();
    }
  }

  private final ClusterState cluster;
  private final Proposals proposals;
  private final ControlThread thread;
  private final Predicate<WorkerId> isReachable;
  private final CoalescedAction check;
  private final Map<Run, Pause> pauses = new LinkedHashMap<>();

  public FreezeTracker(
      ClusterState cluster,
      Proposals proposals,
      ControlThread thread,
      Predicate<WorkerId> isReachable) {
    this.cluster = cluster;
    this.proposals = proposals;
    this.thread = thread;
    this.isReachable = isReachable;
    this.check = new CoalescedAction(thread, () -> pauses.forEach(this::proposeIfComplete));
  }

  @Override
  public void onRunAdded(Run run) {
    // A running run has no lost tasks, so only a pause that is already under way needs this.
    beginEpoch(run, /* wasFrozen= */ true)
        .ifPresent(pause -> pause.changedWorkers.addAll(run.getWorkers()));
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    Pause pause = pauses.get(run);
    if (previous.getEpoch() != run.getHeader().getEpoch()) {
      var _ = beginEpoch(run, previous.getState() == RunHeader.State.FROZEN);
    } else if (pause != null && previous.getState() != run.getHeader().getState()) {
      pause.timing =
          pause
              .round
              .filter(_ -> run.getHeader().getState() == RunHeader.State.FROZEN)
              .map(
                  round -> round.computeTiming(thread.getNanoTime(), proposals.getCommitLatency()));
    }
  }

  private Optional<Pause> beginEpoch(Run run, boolean wasFrozen) {
    if (RunStates.isRunning(run.getHeader()) || RunStates.isFinished(run.getHeader())) {
      pauses.remove(run);
      return Optional.empty();
    }
    Pause pause = pauses.computeIfAbsent(run, _ -> new Pause(run, cluster));
    pause.isFrozenProposed = false;
    pause.timing = Optional.empty();
    if (RunStates.isPaused(run.getHeader())) {
      pause.missingBeforeStep = List.of();
      pause.round =
          Optional.of(
              new FreezeRound(
                  run,
                  cluster,
                  pause.acknowledgements,
                  pause.lostTasks,
                  thread.getNanoTime(),
                  proposals.getCommitLatency()));
      // A worker whose tasks are all dead sends no report.
      pause.changedWorkers.addAll(pause.lostTasks.listWorkers());
    } else {
      pause.missingBeforeStep = wasFrozen ? List.of() : findMissingTasks(pause);
      pause.round = Optional.empty();
    }
    check.request();
    return Optional.of(pause);
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    Pause pause = pauses.get(run);
    if (pause != null) {
      Placement.listPlacements(previous)
          .forEach(placement -> pause.changedWorkers.add(placement.worker()));
      check.request();
    }
  }

  @Override
  public void onWorkerChanged(WorkerId worker) {
    pauses.values().forEach(pause -> pause.changedWorkers.add(worker));
    check.request();
  }

  public void onReport(Run run, EpochReport report) {
    Pause pause = pauses.get(run);
    if (pause == null
        || pause.round.isEmpty()
        || !pause.round.get().acceptReport(report, thread.getNanoTime())) {
      return;
    }
    if (report.getAcknowledgementsList().stream().anyMatch(Acknowledgement::getLost)) {
      pause.changedWorkers.add(WorkerId.of(report.getWorker()));
    }
    if (report.getMissingList().stream()
        .anyMatch(missing -> missing.getReason() == MissingAttempt.Reason.CONTINUED_EXTERNALLY)) {
      proposals.propose(
          LogRecord.newBuilder().setRun(run.getId()).setFreezeRevokedEpoch(report.getEpoch()));
    }
    proposeIfComplete(run, pause);
  }

  private void proposeIfComplete(Run run, Pause pause) {
    pause.checkChangedWorkers();
    if (!pause.isFrozenProposed
        && pause.round.filter(FreezeRound::isComplete).isPresent()
        && run.getHeader().getState() == RunHeader.State.PARTIALLY_FROZEN) {
      pause.isFrozenProposed = true;
      proposals.propose(
          LogRecord.newBuilder()
              .setRun(run.getId())
              .setFreezeCompletedEpoch(run.getHeader().getEpoch()));
    }
  }

  /** Returns whether the run is paused and some attempt on the worker has not acknowledged that. */
  public boolean isWaitingFor(Run run, WorkerId worker) {
    return findRound(run).filter(round -> round.isWaitingFor(worker)).isPresent();
  }

  /** Returns whether the run is paused and no attempt is missing but those of {@code tasks}. */
  public boolean lacksOnly(Run run, Set<Integer> tasks) {
    return findRound(run).filter(round -> round.lacksOnly(tasks)).isPresent();
  }

  /**
   * Returns the tasks that have not acknowledged the current epoch to this leader, or have
   * retracted that. A frozen run can have some, since a revocation takes time to commit.
   */
  public Set<Integer> findMissingTasks(Run run) {
    Pause pause = pauses.get(run);
    return pause == null
        ? Set.of()
        : findMissingTasks(pause).stream()
            .map(missing -> missing.attempt().getTask())
            .collect(Collectors.toCollection(TreeSet::new));
  }

  public FreezeStatus createStatus(Run run) {
    Pause pause = pauses.get(run);
    if (pause == null) {
      return FreezeStatus.NONE;
    }
    pause.checkChangedWorkers();
    Set<Integer> lostTasks = new HashSet<>(pause.lostTasks.getTasks());
    List<FreezeStatus.UnreachableWorker> unreachableWorkers =
        findUnreachableWorkers(run, lostTasks);
    List<MissingTask> missingTasks =
        run.getHeader().getState() == RunHeader.State.PARTIALLY_FROZEN
            ? findMissingTasks(pause)
            : pause.missingBeforeStep.stream()
                .filter(
                    missing ->
                        !lostTasks.contains(missing.attempt().getTask())
                            || !run.isCurrent(missing.attempt(), TaskState.Phase.ASSIGNED))
                .toList();
    // A task whose duplicate may be executing is missing, even if its current attempt is dead.
    missingTasks.forEach(missing -> lostTasks.remove(missing.attempt().getTask()));
    return new FreezeStatus(
        missingTasks,
        Set.copyOf(lostTasks),
        unreachableWorkers,
        pause.round.map(FreezeRound::listBlockedCalls).orElse(List.of()),
        unreachableWorkers.isEmpty()
            && pause.round.filter(FreezeRound::isCutReplicated).isPresent(),
        pause.timing,
        pause.acknowledgements);
  }

  /** Returns the part of the current cut that exempts receivers from the restart. */
  public CutEvidence collectEvidence(Run run, RestartCommand restart) {
    CutEvidence.Builder evidence = CutEvidence.newBuilder().setEpoch(run.getHeader().getEpoch());
    Optional<FreezeRound> round = findRound(run);
    if (round.isPresent()) {
      evidence.getMissingBuilder().addAllTasks(findMissingTasks(run));
    }
    if (round.isPresent() && run.getGraph().hasChannels()) {
      SupersessionPlan.forRestart(
          run,
          restart,
          (sender, receiver) -> {
            boolean exempt = round.get().hasConsumedNothing(sender, receiver);
            if (exempt) {
              evidence.addUnconsumed(Identifiers.createChannelEnds(sender, receiver));
            }
            return exempt;
          },
          /* isBeforeVersion3= */ false);
    }
    return evidence.setSuspendsConsumers(true).build();
  }

  /** Returns whether the run is paused and no attempt of {@code task} may be executing. */
  public boolean isStopped(Run run, int task) {
    return findRound(run).filter(round -> !round.isMissing(task)).isPresent();
  }

  private List<MissingTask> findMissingTasks(Pause pause) {
    return pause
        .round
        .map(round -> round.findMissingTasks(isReachable, thread.getNanoTime()))
        .orElse(List.of());
  }

  private List<FreezeStatus.UnreachableWorker> findUnreachableWorkers(
      Run run, Set<Integer> lostTasks) {
    List<FreezeStatus.UnreachableWorker> unreachable = new ArrayList<>();
    for (WorkerId worker : run.getWorkers()) {
      if (!isReachable.test(worker)) {
        int taskCount =
            (int)
                run.getPlacements(worker).entrySet().stream()
                    .filter(
                        placed -> placed.getValue().disposition() == Assignment.Disposition.EXECUTE)
                    .filter(placed -> !lostTasks.contains(placed.getKey()))
                    .count();
        if (taskCount > 0) {
          boolean isFenced = cluster.findWorker(worker).filter(WorkerState::getFenced).isPresent();
          unreachable.add(new FreezeStatus.UnreachableWorker(worker, taskCount, isFenced));
        }
      }
    }
    return unreachable;
  }

  /** Returns whether {@code worker} has an attempt of a paused run with channels. */
  public boolean hasFrozenChannels(WorkerId worker) {
    return pauses.keySet().stream()
        .anyMatch(run -> run.getGraph().hasChannels() && run.getWorkers().contains(worker));
  }

  /** Returns whether {@code worker} has the only copy of a part of any cut. */
  public boolean hasPendingCopy(WorkerId worker) {
    return pauses.values().stream()
        .flatMap(pause -> pause.round.stream())
        .anyMatch(round -> round.hasPendingCopy(worker));
  }

  private Optional<FreezeRound> findRound(Run run) {
    return Optional.ofNullable(pauses.get(run)).flatMap(pause -> pause.round);
  }
}
