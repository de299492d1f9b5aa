package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.MissingAttempt;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The acknowledgements of one paused epoch of one run. It is complete when every attempt has
 * acknowledged that epoch or is known to be dead.
 */
final class FreezeRound {
  private static final int REPORTED_SLOWEST_WORKER_COUNT = 5;

  /** A connected worker that has not answered for this long counts as unreachable. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(500);

  private record Received(EpochReport report, long arrivalNanos) {}

  private final Run run;
  private final ClusterState cluster;
  private final Acknowledgements acknowledgements;
  private final LostTasks lostTasks;
  private final Epoch epoch;
  private final long startNanos;
  private final Duration pauseCommit;

  /** Each worker's newest report, in order of arrival. */
  private final SequencedMap<WorkerId, Received> reports;

  /** Every worker that has a missing attempt, and those not yet checked since a change. */
  private final Set<WorkerId> incompleteWorkers;

  /** The checked workers that have an attempt whose share of the cut has less than two copies. */
  private final Set<WorkerId> unreplicatedWorkers = new HashSet<>();

  /** The checked workers that have a stopped attempt with a blocked call. */
  private final Set<WorkerId> workersWithBlockedCalls = new LinkedHashSet<>();

  FreezeRound(
      Run run,
      ClusterState cluster,
      Acknowledgements acknowledgements,
      LostTasks lostTasks,
      long startNanos,
      Duration pauseCommit) {
    this.run = run;
    this.cluster = cluster;
    this.acknowledgements = acknowledgements;
    this.lostTasks = lostTasks;
    this.epoch = run.getEpoch();
    this.startNanos = startNanos;
    this.pauseCommit = pauseCommit;
    this.incompleteWorkers = new LinkedHashSet<>(run.getWorkers());
    this.reports = LinkedHashMap.newLinkedHashMap(incompleteWorkers.size());
  }

  /**
   * Returns false for a report of another epoch or incarnation, or one older than the stored
   * report.
   */
  boolean acceptReport(EpochReport report, long nowNanos) {
    if (report.getEpoch() != epoch.value() || !cluster.isCurrent(report.getWorker())) {
      return false;
    }
    WorkerId worker = WorkerId.of(report.getWorker());
    Received previous = reports.get(worker);
    if (previous != null
        && previous.report().getWorker().equals(report.getWorker())
        && previous.report().getRevision() >= report.getRevision()) {
      return false;
    }
    acknowledgements.addReport(report);
    if (previous != null && !incompleteWorkers.contains(worker)) {
      // The answer to a retransmission does not make the worker any slower.
      reports.put(worker, new Received(report, previous.arrivalNanos()));
    } else {
      reports.putLast(worker, new Received(report, nowNanos));
    }
    checkWorker(worker);
    return true;
  }

  void checkWorker(WorkerId worker) {
    boolean isComplete = true;
    boolean isReplicated = true;
    boolean hasBlockedCall = false;
    for (var placed : run.getPlacements(worker).entrySet()) {
      Placement placement = placed.getValue();
      Acknowledgement acknowledgement = findAcknowledgement(placed.getKey(), placement);
      isComplete &= acknowledgement != null || !mayExecute(placed.getKey(), placement);
      hasBlockedCall |= acknowledgement != null && acknowledgement.getBlockedCallsCount() > 0;
      isReplicated &=
          placement.disposition() != Assignment.Disposition.EXECUTE
              || TaskStates.isDuplicate(run.getTask(placed.getKey()), placement.attemptNumber())
              || (acknowledgement != null
                  && !acknowledgement.getCopyPending()
                  && cluster.isLive(placement.incarnation()));
    }
    setMembership(incompleteWorkers, worker, !isComplete);
    setMembership(unreplicatedWorkers, worker, !isReplicated);
    setMembership(workersWithBlockedCalls, worker, hasBlockedCall);
  }

  List<FreezeStatus.BlockedCall> listBlockedCalls() {
    List<FreezeStatus.BlockedCall> calls = new ArrayList<>();
    for (WorkerId worker : workersWithBlockedCalls) {
      for (var placed : run.getPlacements(worker).entrySet()) {
        int task = placed.getKey();
        Acknowledgement acknowledgement = findAcknowledgement(task, placed.getValue());
        if (acknowledgement != null && !lostTasks.isLost(task, placed.getValue())) {
          for (String description : acknowledgement.getBlockedCallsList()) {
            calls.add(
                new FreezeStatus.BlockedCall(
                    task, acknowledgement.getAttempt(), worker, description));
          }
        }
      }
    }
    return calls;
  }

  boolean isComplete() {
    return incompleteWorkers.isEmpty();
  }

  boolean isCutReplicated() {
    return isComplete() && unreplicatedWorkers.isEmpty();
  }

  /** Returns whether a part of the cut that {@code worker} has acknowledged has no other copy. */
  boolean hasPendingCopy(WorkerId worker) {
    return run.getPlacements(worker).entrySet().stream()
        .map(placed -> findAcknowledgement(placed.getKey(), placed.getValue()))
        .anyMatch(acknowledgement -> acknowledgement != null && acknowledgement.getCopyPending());
  }

  boolean isWaitingFor(WorkerId worker) {
    return incompleteWorkers.contains(worker);
  }

  /** Returns whether no attempt is missing other than those of {@code tasks}. */
  boolean lacksOnly(Set<Integer> tasks) {
    return incompleteWorkers.size() <= tasks.size()
        && incompleteWorkers.stream()
            .flatMap(this::listMissingPlacements)
            .allMatch(placed -> tasks.contains(placed.getKey()));
  }

  List<MissingTask> findMissingTasks(Predicate<WorkerId> isReachable, long nowNanos) {
    boolean isOverdue = nowNanos - startNanos >= ANSWER_TIMEOUT.toNanos();
    List<MissingTask> missing = new ArrayList<>();
    for (WorkerId worker : incompleteWorkers) {
      Map<Integer, MissingAttempt.Reason> reportedReasons = new HashMap<>();
      Received received = reports.get(worker);
      if (received != null) {
        received
            .report()
            .getMissingList()
            .forEach(attempt -> reportedReasons.put(attempt.getTask(), attempt.getReason()));
      }
      boolean isSilent = !isReachable.test(worker) || (received == null && isOverdue);
      listMissingPlacements(worker)
          .forEach(
              placed -> {
                MissingAttempt.Reason reason =
                    reportedReasons.getOrDefault(
                        placed.getKey(), MissingAttempt.Reason.NOT_YET_ACKNOWLEDGED);
                if (isSilent) {
                  reason = MissingAttempt.Reason.WORKER_UNREACHABLE;
                } else if (placed.getValue().disposition() == Assignment.Disposition.REAP) {
                  reason = MissingAttempt.Reason.NOT_REAPED;
                }
                missing.add(
                    new MissingTask(
                        Identifiers.createAttemptId(
                            run.getId(), placed.getKey(), placed.getValue().attemptNumber()),
                        worker,
                        reason));
              });
    }
    return missing;
  }

  /** Returns whether an attempt of the task may be executing. */
  boolean isMissing(int task) {
    return Placement.listPlacements(run.getTask(task)).stream()
        .anyMatch(placement -> isMissing(task, placement));
  }

  /**
   * Returns whether the receiver is live and has acknowledged consuming nothing from the sender.
   */
  boolean hasConsumedNothing(int sender, int receiver) {
    return Placement.findPlacement(run.getTask(receiver))
        .map(placement -> findAcknowledgement(receiver, placement))
        .filter(acknowledgement -> !acknowledgement.getExited())
        .filter(acknowledgement -> !acknowledgement.getConsumedSendersList().contains(sender))
        .isPresent();
  }

  FreezeTiming computeTiming(long nowNanos, Duration frozenCommit) {
    List<FreezeTiming.WorkerTiming> slowest =
        reports.reversed().entrySet().stream()
            .limit(REPORTED_SLOWEST_WORKER_COUNT)
            .map(
                entry ->
                    new FreezeTiming.WorkerTiming(
                        entry.getKey(),
                        Duration.ofNanos(entry.getValue().arrivalNanos() - startNanos),
                        entry.getValue().report().getSlowest()))
            .toList();
    return new FreezeTiming(
        pauseCommit,
        findArrival(0.5),
        findArrival(0.9),
        Duration.ofNanos(nowNanos - startNanos).minus(frozenCommit),
        frozenCommit,
        slowest);
  }

  /** Returns the time until {@code fraction} of the workers had acknowledged, by nearest rank. */
  private Duration findArrival(double fraction) {
    return reports.values().stream()
        .skip(Math.max(0, (long) Math.ceil(fraction * reports.size()) - 1))
        .findFirst()
        .map(received -> Duration.ofNanos(received.arrivalNanos() - startNanos))
        .orElse(Duration.ZERO);
  }

  private Stream<Map.Entry<Integer, Placement>> listMissingPlacements(WorkerId worker) {
    return run.getPlacements(worker).entrySet().stream()
        .filter(placed -> isMissing(placed.getKey(), placed.getValue()));
  }

  private boolean isMissing(int task, Placement placement) {
    return findAcknowledgement(task, placement) == null && mayExecute(task, placement);
  }

  private boolean mayExecute(int task, Placement placement) {
    return switch (placement.disposition()) {
      case EXECUTE -> !lostTasks.isLost(task, placement);
      case REAP -> cluster.isCurrent(placement.incarnation());
      case RETAIN, UNRECOGNIZED -> false;
    };
  }

  /** Only the worker's newest report counts, since it can retract an acknowledgement. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Acknowledgement findAcknowledgement(int task, Placement placement) {
    Acknowledgements.Entry entry = acknowledgements.findEntry(task, placement.attemptNumber());
    Received received = entry == null ? null : reports.get(placement.worker());
    return entry != null
            && received != null
            && entry.report() == received.report()
            && placement.disposition() == Assignment.Disposition.EXECUTE
        ? entry.acknowledgement()
        : null;
  }

  private static void setMembership(Set<WorkerId> workers, WorkerId worker, boolean isMember) {
    if (isMember) {
      workers.add(worker);
    } else {
      workers.remove(worker);
    }
  }
}
