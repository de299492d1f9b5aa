package dev.freezeframe.coordinator.applier;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.ReleasedRule;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RecordPart;
import java.util.concurrent.Executor;

/** Routes each committed record to the manager of its subject. Every replica runs it. */
public final class StateMachine {
  private final ClusterState cluster;
  private final MembershipManager membership;
  private final RunManager runs;
  private final AttemptManager attempts;
  private final VerdictManager verdicts;
  private final RestartManager restarts;
  private final EpochManager epochs;
  private final BreakpointManager breakpoints;
  private final GrowthManager growth;

  public StateMachine(ClusterState cluster) {
    this(cluster, Runnable::run);
  }

  /**
   * {@code runEndSteps} gets the supersession of each live attempt of a run that ends. If {@link
   * RecordCosts#mayEndRunInSteps} holds, it may execute them after the record, but before any other
   * access to that run or change of a worker.
   */
  public StateMachine(ClusterState cluster, Executor runEndSteps) {
    this.cluster = cluster;
    this.breakpoints = new BreakpointManager(cluster);
    this.membership = new MembershipManager(cluster);
    this.runs = new RunManager(cluster, runEndSteps);
    this.attempts = new AttemptManager(cluster, runs);
    this.growth = new GrowthManager(cluster, runs, attempts);
    this.verdicts = new VerdictManager(cluster, attempts, runs);
    this.restarts = new RestartManager(cluster);
    this.epochs = new EpochManager(cluster, restarts, runs);
  }

  /**
   * Returns the run number, task index, epoch or breakpoint ID that the record was given, or 0.
   *
   * @throws RefusalException if the record does not apply to the current state
   */
  public long applyRecord(LogRecord record, RecordBatch batch) {
    long timeMs = batch.getTimeMs();
    cluster.beginRecord(batch);
    cluster.applyClockStep(record.getClockStepMs());
    cluster.extendRetention(record.getUnmeasuredTimeMs());
    if (record.hasRecordPart()) {
      return applyPart(record.getRecordPart(), batch);
    }
    long result = dispatchRecord(record, timeMs);
    // In format version 1, a later RUN_STOPPED_EPOCH does this. Such a log may end before it.
    if (!cluster.followsRule(ReleasedRule.RUN_STOPS_BY_SEPARATE_RECORD)) {
      if (record.hasEpochCommand()) {
        runs.stopIfStepFailed(getRun(record), timeMs);
      } else if (record.hasLeaderStarted()) {
        cluster.getActiveRuns().forEach(run -> runs.stopIfStepFailed(run, timeMs));
      }
    }
    return result;
  }

  private long applyPart(RecordPart part, RecordBatch batch) {
    cluster.appendRecordPart(part.getData());
    try {
      return part.getIsLast()
          ? applyRecord(LogRecord.parseFrom(cluster.takePartialRecord()), batch)
          : 0;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the parts of a record do not form a LogRecord", e);
    }
  }

  private long dispatchRecord(LogRecord record, long timeMs) {
    return switch (record.getKindCase()) {
      case RUN_CREATED -> runs.applyCreated(record.getRunCreated(), timeMs);
      case TASK_APPENDED -> growth.applyAppended(getRun(record), record.getTaskAppended());
      case EPOCH_COMMAND -> epochs.applyCommand(getRun(record), record.getEpochCommand(), timeMs);
      case BREAKPOINT_SET -> breakpoints.applySet(getRun(record), record.getBreakpointSet());
      case BREAKPOINT_DELETED ->
          breakpoints.applyDeleted(getRun(record), record.getBreakpointDeleted());
      default -> {
        applyRecordWithoutResult(record, timeMs);
        yield 0;
      }
    };
  }

  private void applyRecordWithoutResult(LogRecord record, long timeMs) {
    switch (record.getKindCase()) {
      case LEADER_STARTED -> {
        cluster.discardStagedPlans();
        cluster.takePartialRecord();
      }
      case WORKER_JOINED -> {
        membership.applyJoined(record.getWorkerJoined());
        epochs.endLostSteps(timeMs);
        cluster.getActiveRuns().forEach(run -> runs.finishIfDone(run, timeMs));
      }
      case WORKER_FENCED -> {
        membership.applyFenced(record.getWorkerFenced());
        epochs.endLostSteps(timeMs);
      }
      case WORKER_EXITED -> {
        membership.applyExited(record.getWorkerExited());
        epochs.endLostSteps(timeMs);
      }
      case WORKER_REMOVED -> membership.applyRemoved(record.getWorkerRemoved());
      case MACHINE_DRAINED -> {
        cluster.setDrained(record.getMachineDrained());
        SpeculationManager.discardDrainedDuplicates(cluster);
        cluster.addCommandId(record.getClusterCommandId());
      }
      case USER_SAVED -> {
        cluster.putUser(record.getUserSaved());
        cluster.addCommandId(record.getClusterCommandId());
      }
      case TASKS_STAGED -> cluster.stageTasks(record.getTasksStaged());
      case PLAN_REVISED ->
          new RevisionManager(cluster)
              .applyRevised(record.getRun(), record.getPlanRevised(), timeMs);
      case RUN_CANCELLED -> runs.applyCancelled(getRun(record), record.getRunCancelled(), timeMs);
      case RUN_CLOSED -> growth.applyClosed(getRun(record), record.getRunClosed(), timeMs);
      case RUN_DELETED -> runs.applyDeleted(getRun(record), record.getRunDeleted());
      case HOLDERS_CHANGED -> {
        runs.applyHoldersChanged(getRun(record), record.getHoldersChanged());
        runs.finishIfDone(getRun(record), timeMs);
      }
      case FREEZE_COMPLETED_EPOCH ->
          epochs.applyFreezeCompleted(
              getRun(record), new Epoch(record.getFreezeCompletedEpoch()), timeMs);
      case FREEZE_REVOKED_EPOCH ->
          epochs.applyFreezeRevoked(
              getRun(record), new Epoch(record.getFreezeRevokedEpoch()), timeMs);
      case STEP_ENDED_EPOCH ->
          epochs.applyStepEnded(getRun(record), new Epoch(record.getStepEndedEpoch()), timeMs);
      case RUN_STOPPED_EPOCH ->
          runs.applyStopped(getRun(record), new Epoch(record.getRunStoppedEpoch()), timeMs);
      case BREAKPOINT_HIT ->
          breakpoints.applyHit(getRun(record), record.getBreakpointHit(), timeMs);
      case ATTEMPT_ASSIGNED ->
          attempts.applyAssigned(getRun(record), record.getAttemptAssigned(), timeMs);
      case ATTEMPT_FINISHED -> {
        Run run = getRun(record);
        attempts.applyFinished(run, record.getAttemptFinished(), timeMs);
        int task = record.getAttemptFinished().getAttempt().getTask();
        // The step of a result that is still being checked ends with its verdict.
        if (!run.getTask(task).getRevalidation().getChecksReads()) {
          epochs.applyStepEnded(run, new Epoch(record.getAttemptFinished().getEpoch()), timeMs);
        }
      }
      case VERDICT -> {
        verdicts.applyVerdict(getRun(record), record.getVerdict(), timeMs);
        epochs.endSettledStep(getRun(record), timeMs);
      }
      case INPUTS_DISCOVERED -> {
        verdicts.applyDiscoveredInputs(getRun(record), record.getInputsDiscovered(), timeMs);
        epochs.endSettledStep(getRun(record), timeMs);
      }
      case SUSPENSION_EXPIRED ->
          Suspension.applyExpired(getRun(record), record.getSuspensionExpired(), cluster);
      case OUTPUTS_CONFIRMED_SUPERSESSION_COUNT ->
          runs.applyOutputsConfirmed(
              getRun(record), record.getOutputsConfirmedSupersessionCount(), timeMs);
      case MANIFEST_WAIT_EXPIRED_EPOCH ->
          runs.applyManifestWaitExpired(
              getRun(record), new Epoch(record.getManifestWaitExpiredEpoch()), timeMs);
      case WAIT_EXPIRED -> attempts.applyWaitExpired(getRun(record), record.getWaitExpired());
      case PREFIX_REPORTED -> Replays.applyReported(getRun(record), record.getPrefixReported());
      case PREFIX_REPEATED -> Replays.applyRepeated(getRun(record), record.getPrefixRepeated());
      case REPLAY_ABANDONED ->
          Replays.applyAbandoned(getRun(record), record.getReplayAbandoned(), cluster);
      case TASK_ABANDONED ->
          attempts.applyAbandoned(getRun(record), record.getTaskAbandoned(), timeMs);
      case DUPLICATE_ASSIGNED ->
          SpeculationManager.applyDuplicateAssigned(
              getRun(record), record.getDuplicateAssigned(), cluster);
      case ATTEMPT_MOVED ->
          SpeculationManager.applyMoved(getRun(record), record.getAttemptMoved(), cluster);
      case ATTEMPT_DEBUGGED ->
          SpeculationManager.applyDebugged(getRun(record), record.getAttemptDebugged());
      case ATTEMPT_REAPED -> restarts.applyReaped(getRun(record), record.getAttemptReaped());
      case ARTIFACTS_LOST -> restarts.applyArtifactsLost(getRun(record), record.getArtifactsLost());
      default -> throw new IllegalStateException("record of unknown kind: " + record);
    }
  }

  private Run getRun(LogRecord record) {
    return cluster.activateRun(record.getRun());
  }
}
