package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.coordinator.applier.SupersessionPlan;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Proposes {@code frozen} for a paused run once every live attempt has acknowledged its epoch. No
 * timer leads there. A new leader starts without acknowledgements, and workers repeat theirs.
 */
public final class FreezeTracker implements StateListener {
  private static final class Freeze {
    final FreezeRound round;
    final Set<WorkerId> changedWorkers = new LinkedHashSet<>();
    boolean proposed;
    Optional<FreezeTiming> timing = Optional.empty();

    Freeze(FreezeRound round) {
      this.round = round;
    }
  }

  private final ClusterState cluster;
  private final Proposals proposals;
  private final ControlThread thread;
  private final CoalescedAction check;
  private final Map<Run, Freeze> freezes = new LinkedHashMap<>();

  public FreezeTracker(ClusterState cluster, Proposals proposals, ControlThread thread) {
    this.cluster = cluster;
    this.proposals = proposals;
    this.thread = thread;
    this.check = new CoalescedAction(thread, () -> freezes.forEach(this::proposeIfComplete));
  }

  @Override
  public void onRunAdded(Run run) {
    freezes.remove(run);
    if (RunStates.isPaused(run.getHeader())) {
      freezes.put(
          run,
          new Freeze(
              new FreezeRound(run, cluster, thread.getNanoTime(), proposals.getCommitLatency())));
      check.request();
    }
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    Freeze freeze = freezes.get(run);
    if (previous.getEpoch() != run.getHeader().getEpoch()) {
      onRunAdded(run);
    } else if (freeze != null && previous.getState() != run.getHeader().getState()) {
      freeze.timing =
          run.getHeader().getState() == RunHeader.State.FROZEN
              ? Optional.of(
                  freeze.round.computeTiming(thread.getNanoTime(), proposals.getCommitLatency()))
              : Optional.empty();
    }
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    Freeze freeze = freezes.get(run);
    if (freeze != null) {
      Placement.findPlacement(previous)
          .ifPresent(placement -> freeze.changedWorkers.add(placement.worker()));
      check.request();
    }
  }

  @Override
  public void onWorkerChanged(WorkerId worker) {
    freezes.values().forEach(freeze -> freeze.changedWorkers.add(worker));
    check.request();
  }

  public void onReport(Run run, EpochReport report) {
    Freeze freeze = freezes.get(run);
    if (freeze == null || !freeze.round.acceptReport(report, thread.getNanoTime())) {
      return;
    }
    if (report.getMissingList().stream()
        .anyMatch(missing -> missing.getReason() == MissingAttempt.Reason.CONTINUED_EXTERNALLY)) {
      proposals.propose(
          LogRecord.newBuilder().setRun(run.getId()).setFreezeRevokedEpoch(report.getEpoch()));
    }
    proposeIfComplete(run, freeze);
  }

  private void proposeIfComplete(Run run, Freeze freeze) {
    freeze.changedWorkers.forEach(freeze.round::checkWorker);
    freeze.changedWorkers.clear();
    if (!freeze.proposed
        && freeze.round.isComplete()
        && run.getHeader().getState() == RunHeader.State.PARTIALLY_FROZEN) {
      freeze.proposed = true;
      proposals.propose(
          LogRecord.newBuilder()
              .setRun(run.getId())
              .setFreezeCompletedEpoch(run.getHeader().getEpoch()));
    }
  }

  /** Returns whether the run is paused and some attempt on the worker has not acknowledged that. */
  public boolean isWaitingFor(Run run, WorkerId worker) {
    Freeze freeze = freezes.get(run);
    return freeze != null && freeze.round.isWaitingFor(worker);
  }

  public List<MissingTask> findMissingTasks(Run run) {
    Freeze freeze = freezes.get(run);
    return freeze != null && run.getHeader().getState() == RunHeader.State.PARTIALLY_FROZEN
        ? freeze.round.findMissingTasks()
        : List.of();
  }

  public Set<Integer> findLostTasks(Run run) {
    Freeze freeze = freezes.get(run);
    return freeze == null ? Set.of() : freeze.round.findLostTasks();
  }

  public Optional<FreezeTiming> getTiming(Run run) {
    return Optional.ofNullable(freezes.get(run)).flatMap(freeze -> freeze.timing);
  }

  /** Returns the part of the current complete cut that exempts receivers from the restart. */
  public CutEvidence collectEvidence(Run run, RestartCommand restart) {
    CutEvidence.Builder evidence = CutEvidence.newBuilder().setEpoch(run.getHeader().getEpoch());
    Freeze freeze = freezes.get(run);
    if (freeze != null && run.getGraph().hasChannels()) {
      SupersessionPlan.forRestart(
          run,
          restart,
          (sender, receiver) -> {
            boolean exempt = freeze.round.hasConsumedNothing(sender, receiver);
            if (exempt) {
              evidence.addUnconsumed(Identifiers.createChannelEnds(sender, receiver));
            }
            return exempt;
          },
          /* isBeforeVersion3= */ false);
    }
    return evidence.setSuspendsConsumers(true).build();
  }
}
