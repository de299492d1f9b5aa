package dev.freezeframe.simulator;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ClusterSnapshot;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * What the cluster claims: the state of a replica that applies each record at the instant of its
 * commit, and has it checked.
 */
final class CommittedState {
  private final Simulation simulation;
  private final Coordinator replica;

  /** Restored before each record, which exposes state that a snapshot does not hold. */
  private final Coordinator restoredReplica;

  private final Map<String, RunSnapshot> runs = new LinkedHashMap<>();
  private final Map<String, TaskGraph> graphs = new HashMap<>();
  private final Map<String, Workload> workloadsByKey = new HashMap<>();
  private final Set<String> deletedRuns = new HashSet<>();
  private ClusterSnapshot cluster = ClusterSnapshot.getDefaultInstance();

  CommittedState(Simulation simulation) {
    this.simulation = simulation;
    replica = new SimulatedCoordinator(simulation, "observer").getCoordinator();
    restoredReplica = new SimulatedCoordinator(simulation, "restored").getCoordinator();
  }

  void applyBatch(RecordBatch batch) {
    for (LogRecord record : batch.getRecordsList()) {
      simulation.events.writeTrace("log", "commits", record);
      RecordBatch single = batch.toBuilder().clearRecords().addRecords(record).build();
      restoredReplica.restoreSnapshot(takeSnapshot());
      restoredReplica.onCommitted(single);
      replica.onCommitted(single);
      StateSnapshot snapshot = takeSnapshot();
      checkReplica(
          "a replica that was restored before " + record.getKindCase(), snapshot, restoredReplica);
      if (snapshot.cluster().getWorkersCount() < cluster.getWorkersCount()) {
        simulation.countEvent("workers removed");
      }
      cluster = snapshot.cluster();
      List<RunSnapshot> retained = getRuns(snapshot);
      retained.forEach(run -> updateRun(record, run));
      if (retained.size() + deletedRuns.size() < runs.size()) {
        recordDeletion(record);
      }
    }
  }

  static void checkReplica(String description, StateSnapshot expected, Coordinator other) {
    StateSnapshot actual = other.takeSnapshot();
    Property.REPLICAS_AGREE.check(
        actual.cluster().equals(expected.cluster()) && getRuns(actual).equals(getRuns(expected)),
        () -> description + " has a different state");
  }

  StateSnapshot takeSnapshot() {
    return replica.takeSnapshot();
  }

  void addWorkload(String idempotencyKey, Workload workload) {
    workloadsByKey.put(idempotencyKey, workload);
  }

  Workload getWorkload(String run) {
    return requireNonNull(workloadsByKey.get(getRun(run).getHeader().getIdempotencyKey()));
  }

  /** Includes deleted runs, whose last state remains readable here. */
  List<String> getRunIds() {
    return List.copyOf(runs.keySet());
  }

  List<String> getRetainedRunIds() {
    return runs.keySet().stream().filter(run -> !isDeleted(run)).toList();
  }

  boolean isDeleted(String run) {
    return deletedRuns.contains(run);
  }

  RunView createView(String id) {
    RunSnapshot run = getRun(id);
    return new RunView(run.getHeader(), getGraph(id), run.getTasksList(), run.getHistoryList());
  }

  /** Has only the workers and the drained machines. */
  ClusterView createClusterView() {
    return new ClusterView(
        cluster.getWorkersList().stream()
            .collect(
                Collectors.toMap(
                    worker -> WorkerId.of(worker.getRegistration().getAddress()),
                    worker -> worker)),
        Set.of(),
        Set.copyOf(cluster.getDrainedMachinesList().stream().map(MachineId::new).toList()),
        List.of());
  }

  RunSnapshot getRun(String run) {
    return requireNonNull(runs.get(run));
  }

  TaskGraph getGraph(String run) {
    return graphs.computeIfAbsent(run, _ -> new TaskGraph(getRun(run).getPlan()));
  }

  TaskState getTask(AttemptId attempt) {
    return getRun(attempt.getRun()).getTasks(attempt.getTask());
  }

  AttemptId getCurrentAttempt(String run, int task) {
    return Identifiers.createAttemptId(
        run, task, getRun(run).getTasks(task).getCurrent().getNumber());
  }

  boolean isCurrent(AttemptId attempt) {
    return getTask(attempt).getCurrent().getNumber() == attempt.getNumber();
  }

  boolean isCurrentOrDuplicate(AttemptId attempt) {
    return isCurrent(attempt) || getTask(attempt).getDuplicate().getNumber() == attempt.getNumber();
  }

  /** Returns whether the attempt is superseded, and a restart of it counts as acknowledged. */
  boolean isSupersessionComplete(AttemptId attempt) {
    return !isCurrentOrDuplicate(attempt)
        && getTask(attempt).getUnreaped().getNumber() != attempt.getNumber()
        && getTask(attempt).getUnreapedLoser().getNumber() != attempt.getNumber();
  }

  /** Returns whether the incarnation is its worker's newest and is not fenced. */
  boolean isLive(Incarnation incarnation) {
    return cluster.getWorkersList().stream()
        .anyMatch(
            worker ->
                !worker.getFenced()
                    && worker.getRegistration().getIncarnation().equals(incarnation));
  }

  private static List<RunSnapshot> getRuns(StateSnapshot snapshot) {
    return snapshot.runs().stream().map(Supplier::get).toList();
  }

  /** A record's clock step moves this time in every run, also if the record is refused. */
  private static RunSnapshot clearTransitionTime(RunSnapshot run) {
    return run.toBuilder()
        .setHeader(run.getHeader().toBuilder().clearTransitionTimeMs().clearRetentionStartTimeMs())
        .build();
  }

  private void recordDeletion(LogRecord record) {
    simulation.countEvent("runs deleted");
    deletedRuns.add(record.getRun());
    if (record.getRunDeleted().hasExpectedEpoch()) {
      simulation.storageChecker.checkExpiry(getRun(record.getRun()));
    }
  }

  private void updateRun(LogRecord record, RunSnapshot after) {
    RunSnapshot before = runs.put(after.getHeader().getId(), after);
    if (before != null && !before.getPlan().equals(after.getPlan())) {
      graphs.remove(after.getHeader().getId());
    }
    if (before != null && !clearTransitionTime(before).equals(clearTransitionTime(after))) {
      simulation.events.writeTrace("log", "now has", after.getHeader());
      simulation.checker.checkTransition(record, before, after);
      simulation.storageChecker.checkTransition(record, before, after);
      simulation.sources.checkTransition(record, after);
    }
  }
}
