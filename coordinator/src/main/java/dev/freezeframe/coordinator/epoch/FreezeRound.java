package dev.freezeframe.coordinator.epoch;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.MissingAttempt;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The acknowledgements of one paused epoch of one run. */
final class FreezeRound {
  private static final int REPORTED_SLOWEST_WORKER_COUNT = 5;

  private record Received(
      EpochReport report, Map<Integer, Acknowledgement> acknowledgements, long arrivalNanos) {}

  private final Run run;
  private final ClusterState cluster;
  private final Epoch epoch;
  private final long startNanos;
  private final Duration pauseCommit;

  /** Each worker's newest report, in order of arrival. */
  private final SequencedMap<WorkerId, Received> reports;

  /** Every worker that has a missing attempt, and those not yet checked since a change. */
  private final Set<WorkerId> incompleteWorkers;

  /** The number of each task's attempt that has been acknowledged as lost. */
  private final Map<Integer, Integer> lostAttemptNumbers = new HashMap<>();

  FreezeRound(Run run, ClusterState cluster, long startNanos, Duration pauseCommit) {
    this.run = run;
    this.cluster = cluster;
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
    Map<Integer, Acknowledgement> acknowledgements =
        HashMap.newHashMap(report.getAcknowledgementsCount());
    report
        .getAcknowledgementsList()
        .forEach(
            acknowledgement -> acknowledgements.put(acknowledgement.getTask(), acknowledgement));
    report.getAcknowledgementsList().stream()
        .filter(Acknowledgement::getLost)
        .forEach(lost -> lostAttemptNumbers.merge(lost.getTask(), lost.getAttempt(), Math::max));
    if (previous != null && !incompleteWorkers.contains(worker)) {
      // The answer to a retransmission does not make the worker any slower.
      reports.put(worker, new Received(report, acknowledgements, previous.arrivalNanos()));
    } else {
      reports.putLast(worker, new Received(report, acknowledgements, nowNanos));
    }
    checkWorker(worker);
    return true;
  }

  void checkWorker(WorkerId worker) {
    if (findMissingTasks(worker).isEmpty()) {
      incompleteWorkers.remove(worker);
    } else {
      incompleteWorkers.add(worker);
    }
  }

  boolean isComplete() {
    return incompleteWorkers.isEmpty();
  }

  boolean isWaitingFor(WorkerId worker) {
    return incompleteWorkers.contains(worker);
  }

  /** Returns the tasks whose current attempt its own worker has reported as lost. */
  Set<Integer> findLostTasks() {
    return lostAttemptNumbers.entrySet().stream()
        .filter(
            entry ->
                run.isCurrent(
                    Identifiers.createAttemptId(run.getId(), entry.getKey(), entry.getValue()),
                    TaskState.Phase.ASSIGNED))
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Attempts that lack only their backup are stopped, and are listed only if no other is missing.
   * Their backup often waits for the same unreachable workers.
   */
  List<MissingTask> findMissingTasks() {
    List<MissingTask> missing =
        incompleteWorkers.stream().flatMap(worker -> findMissingTasks(worker).stream()).toList();
    List<MissingTask> unstopped =
        missing.stream()
            .filter(task -> task.reason() != MissingAttempt.Reason.BACKUP_PENDING)
            .toList();
    return unstopped.isEmpty() ? missing : unstopped;
  }

  private List<MissingTask> findMissingTasks(WorkerId worker) {
    Received received = reports.get(worker);
    List<MissingTask> missing = new ArrayList<>();
    run.getPlacements(worker)
        .forEach(
            (task, placement) -> {
              MissingAttempt.Reason reason = findMissingReason(task, placement, received);
              if (reason != null) {
                missing.add(
                    new MissingTask(
                        Identifiers.createAttemptId(run.getId(), task, placement.attemptNumber()),
                        worker,
                        reason));
              }
            });
    return missing;
  }

  private MissingAttempt.@Nullable Reason findMissingReason(
      int task, Placement placement, @Nullable Received received) {
    if (placement.disposition() == Assignment.Disposition.RETAIN) {
      return null;
    }
    if (!cluster.isCurrent(placement.incarnation())) {
      return MissingAttempt.Reason.WORKER_RESTARTED;
    }
    if (received == null) {
      return MissingAttempt.Reason.WORKER_UNREACHABLE;
    }
    if (placement.disposition() == Assignment.Disposition.REAP) {
      return MissingAttempt.Reason.NOT_REAPED;
    }
    Acknowledgement acknowledgement = received.acknowledgements().get(task);
    if (acknowledgement != null && acknowledgement.getAttempt() == placement.attemptNumber()) {
      return null;
    }
    return received.report().getMissingList().stream()
        .filter(missing -> missing.getTask() == task)
        .map(MissingAttempt::getReason)
        .filter(
            reason ->
                reason != MissingAttempt.Reason.BACKUP_PENDING
                    || cluster.isLive(placement.incarnation()))
        .findFirst()
        .orElse(MissingAttempt.Reason.WORKER_UNREACHABLE);
  }

  /**
   * Returns whether the receiver is live and has acknowledged consuming nothing from the sender.
   */
  boolean hasConsumedNothing(int sender, int receiver) {
    Received received = reports.get(WorkerId.of(run.getTask(receiver).getCurrent().getWorker()));
    Acknowledgement acknowledgement =
        received == null ? null : received.acknowledgements().get(receiver);
    return acknowledgement != null
        && run.isCurrent(
            Identifiers.createAttemptId(run.getId(), receiver, acknowledgement.getAttempt()),
            TaskState.Phase.ASSIGNED)
        && !acknowledgement.getExited()
        && !acknowledgement.getConsumedSendersList().contains(sender);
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
        Duration.ofNanos(nowNanos - startNanos).minus(frozenCommit),
        frozenCommit,
        slowest);
  }
}
