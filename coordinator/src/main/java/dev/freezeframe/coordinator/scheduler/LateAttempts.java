package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.applier.SpeculationManager;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LocalOutputs;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the attempts that another machine would finish sooner, and duplicates or moves them. Each
 * lease request of a worker examines that worker's attempts, so no step visits those of a whole
 * run.
 */
final class LateAttempts {
  private static final Logger LOGGER = LoggerFactory.getLogger(LateAttempts.class);

  /** A task that is late on every machine has to finish somewhere. */
  private static final int MAX_MOVE_COUNT = 2;

  /** A run's duplicates and pending moves take at most a tenth of the cluster, rounded up. */
  private static final int SLOTS_PER_EXTRA_RESERVATION = 10;

  /** Bounds the work of a pass. Those that are left out return with the next lease request. */
  private static final int MAX_LATE_ATTEMPT_COUNT = 128;

  /** A machine's present speed says nothing about a long time without lease requests. */
  private static final long MAX_SAMPLE_INTERVAL_MS = 3000;

  /** A shorter save is not compared with the median. */
  private static final long MIN_LATE_SAVE_MS = 2000;

  /** The most that an attempt in the activity RECEIVING has computed, as a share of its time. */
  private static final double MAX_RECEIVER_WORK_SHARE = 0.1;

  /** Proposes a record, and keeps {@code task} out of the scheduler until it is applied. */
  interface Proposer {
    void proposeRecord(RunSchedule schedule, int task, LogRecord.Builder record);
  }

  private record TaskKey(RunSchedule schedule, int task) {
    Run getRun() {
      return schedule.getRun();
    }

    long getPriority() {
      return getRun().getGraph().getPriority(task);
    }
  }

  private static final class LiveAttempt {
    final WorkerId worker;
    final AttemptProgress progress;
    long sampleNanos;
    long outputBytes;
    boolean isSaveRecorded;

    LiveAttempt(WorkerId worker, AttemptProgress progress, long nowNanos) {
      this.sampleNanos = nowNanos;
      this.worker = worker;
      this.progress = progress;
    }
  }

  private enum Remedy {
    NONE,
    DUPLICATE,
    MOVE
  }

  private final ClusterState cluster;
  private final WorkerPool workers;
  private final SlowMachines slowMachines;
  private final LongSupplier clockNanos;
  private final Proposer proposer;
  private final Map<WorkerId, Map<TaskKey, LiveAttempt>> attemptsByWorker = new HashMap<>();
  private final SequencedMap<TaskKey, LiveAttempt> lateAttempts = new LinkedHashMap<>();

  LateAttempts(
      ClusterState cluster,
      WorkerPool workers,
      SlowMachines slowMachines,
      LongSupplier clockNanos,
      Proposer proposer) {
    this.cluster = cluster;
    this.workers = workers;
    this.slowMachines = slowMachines;
    this.clockNanos = clockNanos;
    this.proposer = proposer;
  }

  /** Follows the task's current attempt, which must be assigned. A repetition changes nothing. */
  void addAttempt(RunSchedule schedule, int task) {
    TaskPlan plan = schedule.getRun().getGraph().getTask(task);
    AttemptState attempt = schedule.getRun().getTask(task).getCurrent();
    WorkerId worker = WorkerId.of(attempt.getWorker());
    OptionalLong estimatedMs = EstimateAccuracy.findEstimateMs(plan);
    attemptsByWorker
        .computeIfAbsent(worker, _ -> new LinkedHashMap<>())
        .computeIfAbsent(
            new TaskKey(schedule, task),
            _ -> new LiveAttempt(worker, new AttemptProgress(estimatedMs), clockNanos.getAsLong()));
  }

  void removeAttempt(RunSchedule schedule, int task, WorkerId worker) {
    TaskKey key = new TaskKey(schedule, task);
    attemptsByWorker.computeIfPresent(
        worker,
        (_, attempts) -> {
          attempts.remove(key);
          return attempts.isEmpty() ? null : attempts;
        });
    lateAttempts.remove(key);
  }

  void recordOutputs(RunSchedule schedule, LocalOutputs outputs) {
    LiveAttempt attempt = findAttempt(new TaskKey(schedule, outputs.getAttempt().getTask()));
    if (attempt != null) {
      attempt.outputBytes = InputLocality.sumFileBytes(outputs.getEntriesList());
    }
  }

  private @Nullable LiveAttempt findAttempt(TaskKey key) {
    WorkerId worker = WorkerId.of(key.getRun().getTask(key.task()).getCurrent().getWorker());
    return attemptsByWorker.getOrDefault(worker, Map.of()).get(key);
  }

  /** Returns whether {@code worker} has a late attempt. */
  boolean examineWorker(WorkerId worker) {
    Map<TaskKey, LiveAttempt> attempts = attemptsByWorker.get(worker);
    if (attempts == null) {
      return false;
    }
    SlowMachines.Speed speed = slowMachines.getSpeed(workers.getMachine(worker));
    long nowNanos = clockNanos.getAsLong();
    boolean hasLateAttempt = false;
    for (var entry : attempts.entrySet()) {
      TaskKey key = entry.getKey();
      LiveAttempt attempt = entry.getValue();
      long intervalMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - attempt.sampleNanos);
      attempt.sampleNanos = nowNanos;
      attempt.progress.addSample(
          RunStates.isRunning(key.getRun().getHeader())
              ? Math.min(intervalMs, MAX_SAMPLE_INTERVAL_MS)
              : 0,
          getMinAgeMs(key.getRun(), key.task()),
          getActivity(key),
          speed);
      if (attempt.outputBytes > 0 && attempt.progress.getSaveMs() >= MIN_LATE_SAVE_MS) {
        compareSave(attempt);
      }
      if (chooseRemedy(key, attempt) != Remedy.NONE) {
        hasLateAttempt = true;
        lateAttempts.putLast(key, attempt);
        if (lateAttempts.size() > MAX_LATE_ATTEMPT_COUNT) {
          lateAttempts.pollFirstEntry();
        }
      } else if (!lateAttempts.isEmpty()) {
        lateAttempts.remove(key);
      }
    }
    return hasLateAttempt;
  }

  /**
   * Gives free slots to the late attempts of {@code schedule} that are on a slow machine or
   * critical, and whose delay would make the run end later. Any other move only wastes CPU time.
   */
  void replaceUrgentAttempts(RunSchedule schedule) {
    if (lateAttempts.isEmpty()) {
      return;
    }
    TaskGraph graph = schedule.getRun().getGraph();
    long minPriority =
        Math.max(
            graph.getPriority(schedule.getQueues().getFirst().getFirstTask()),
            schedule.pendingWork.getTotalMs() / Math.max(1, workers.getSlotCount()));
    replaceAttempts(
        (key, attempt) ->
            key.schedule().equals(schedule)
                && (double) key.getPriority() + attempt.progress.estimateRemainingMs()
                    >= (double) minPriority
                && (graph.getTask(key.task()).getCritical()
                    || slowMachines.getReasons().containsKey(workers.getMachine(attempt.worker))));
  }

  /** Gives the slots that no ready task can use to late attempts. */
  void fillIdleSlots() {
    replaceAttempts((_, _) -> true);
  }

  private void compareSave(LiveAttempt attempt) {
    slowMachines.estimateSaveMs(attempt.outputBytes).ifPresent(attempt.progress::setMedianSaveMs);
    if (attempt.progress.isSaveOverdue() && !attempt.isSaveRecorded) {
      // If the attempt is replaced, no result ever shows that its machine is slow.
      attempt.isSaveRecorded = true;
      slowMachines.recordSave(
          workers.getMachine(attempt.worker),
          Optional.empty(),
          attempt.outputBytes,
          attempt.progress.getSaveMs());
    }
  }

  private void replaceAttempts(BiPredicate<TaskKey, LiveAttempt> filter) {
    if (lateAttempts.isEmpty() || !workers.candidates.hasFreeCapacity()) {
      return;
    }
    Set<Requirements> unmetRequirements = new HashSet<>();
    lateAttempts.entrySet().stream()
        .filter(entry -> filter.test(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted(Comparator.comparingLong(TaskKey::getPriority).reversed())
        .toList()
        .forEach(key -> replaceAttempt(key, unmetRequirements));
  }

  private void replaceAttempt(TaskKey key, Set<Requirements> unmetRequirements) {
    LiveAttempt attempt = lateAttempts.get(key);
    RunSchedule schedule = key.schedule();
    int task = key.task();
    if (attempt == null
        || !workers.candidates.hasFreeCapacity()
        || schedule.isProposed(task)
        || unmetRequirements.contains(schedule.getRequirements(task))
        || schedule.reservations.getExtraReservationCount()
            >= Math.ceilDiv(workers.getSlotCount(), SLOTS_PER_EXTRA_RESERVATION)) {
      return;
    }
    Remedy remedy = chooseRemedy(key, attempt);
    if (remedy == Remedy.NONE) {
      lateAttempts.remove(key);
      return;
    }
    MachineId machine = workers.getMachine(attempt.worker);
    Optional<WorkerId> target =
        workers.findUnimpairedWorker(
            schedule.getRequirements(task),
            other -> !other.equals(machine) && !slowMachines.isSuspected(other));
    if (target.isEmpty()) {
      // Any other machine may itself be free for the attempts of the remaining ones.
      if (slowMachines.isSuspected(machine)) {
        unmetRequirements.add(schedule.getRequirements(task));
      }
      return;
    }
    lateAttempts.remove(key);
    LOGGER
        .atInfo()
        .addKeyValue("run", key.getRun().getId())
        .addKeyValue("task", key.getRun().getGraph().getTaskName(task))
        .addKeyValue("worker", attempt.worker)
        .addKeyValue("remaining_ms", Math.round(attempt.progress.estimateRemainingMs()))
        .addKeyValue("rerun_ms", Math.round(attempt.progress.estimateRerunMs()))
        .log("{} a late attempt", remedy == Remedy.MOVE ? "moving" : "duplicating");
    schedule.reservations.reserveExtraCapacity(task, target.get());
    proposer.proposeRecord(schedule, task, createRecord(key, remedy, target.get()));
  }

  private LogRecord.Builder createRecord(TaskKey key, Remedy remedy, WorkerId target) {
    Run run = key.getRun();
    LogRecord.Builder record = LogRecord.newBuilder().setRun(run.getId());
    if (remedy == Remedy.MOVE) {
      return record.setAttemptMoved(run.getCurrentAttempt(key.task()));
    }
    int number = TaskStates.getNextAttemptNumber(run.getTask(key.task()));
    return record.setDuplicateAssigned(
        AttemptAssigned.newBuilder()
            .setAttempt(Identifiers.createAttemptId(run.getId(), key.task(), number))
            .setWorker(cluster.getRegistration(target).getIncarnation()));
  }

  private Remedy chooseRemedy(TaskKey key, LiveAttempt attempt) {
    Run run = key.getRun();
    int task = key.task();
    AttemptProgress progress = attempt.progress;
    if (!progress.isLate()
        && !(progress.hasExceededEstimate() && key.schedule().estimates.areEstimatesReliable())) {
      return Remedy.NONE;
    }
    if (SpeculationManager.canDuplicateAttempt(run, task)
        && !key.schedule().limits.isAtLimit(key.schedule().getRequirements(task))
        // Its success would discard their work, so it would cost as much as a move.
        && SpeculationManager.listEarlyConsumers(run, task).isEmpty()) {
      return Remedy.DUPLICATE;
    }
    return SpeculationManager.canReplaceAttempt(run, task)
            // A new attempt may fail as the duplicate did.
            && !run.getTask(task).getCurrent().getWasDuplicated()
            // The time of a receiver may be that of its senders.
            && run.getGraph().getSenders(task).length == 0
            && EarlierAttempts.listWorkersMovedFrom(run.getTask(task)).size() < MAX_MOVE_COUNT
            && progress.benefitsFromMove(estimateRepetitionMs(key, progress.estimateRerunMs()))
        ? Remedy.MOVE
        : Remedy.NONE;
  }

  /**
   * Returns how long it takes to repeat the task, in {@code rerunMs}, and all that a move
   * supersedes with it: its early consumers after it, and its receivers beside it.
   */
  private double estimateRepetitionMs(TaskKey key, double rerunMs) {
    double consumerMs = 0;
    for (int consumer : SpeculationManager.listEarlyConsumers(key.getRun(), key.task())) {
      TaskKey consumerKey = new TaskKey(key.schedule(), consumer);
      LiveAttempt attempt = findAttempt(consumerKey);
      if (attempt == null || SpeculationManager.isBeingDebugged(key.getRun(), consumer)) {
        return Double.POSITIVE_INFINITY;
      }
      consumerMs =
          Math.max(consumerMs, estimateRepetitionMs(consumerKey, attempt.progress.getWorkMs()));
    }
    return Math.max(rerunMs + consumerMs, estimateReceiverWorkMs(key));
  }

  /** The work of a started receiver is bounded only if it mostly waits, and has no receivers. */
  private double estimateReceiverWorkMs(TaskKey key) {
    Run run = key.getRun();
    double workMs = 0;
    for (int receiver : run.getGraph().getTask(key.task()).getReceiversList()) {
      TaskState state = run.getTask(receiver);
      if (!TaskStates.hasStarted(state)) {
        continue;
      }
      if (!key.schedule().reservations.isWaitingReceiver(receiver)
          || !SpeculationManager.canReplaceAttempt(run, receiver)
          || run.getGraph().getTask(receiver).getReceiversCount() > 0) {
        return Double.POSITIVE_INFINITY;
      }
      workMs = Math.max(workMs, MAX_RECEIVER_WORK_SHARE * (double) getMinAgeMs(run, receiver));
    }
    return workMs;
  }

  /**
   * An early start stays in SAVING_OUTPUTS until its producers have succeeded, which is no delay.
   */
  private static ActivityReport.Activity getActivity(TaskKey key) {
    ActivityReport.Activity activity = key.schedule().reservations.getActivity(key.task());
    return activity == ActivityReport.Activity.SAVING_OUTPUTS
            && key.getRun().hasUncommittedInputs(key.task())
        ? ActivityReport.Activity.WAITING_FOR_SLOT
        : activity;
  }

  /** Returns the running time from the attempt's assignment to the last applied record. */
  private long getMinAgeMs(Run run, int task) {
    return cluster.getRunningTimeMs(run)
        - run.getTask(task).getCurrent().getAssignedAtRunningTimeMs();
  }
}
